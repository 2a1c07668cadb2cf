// The data directory of one node: its identity, its node record, its log and the stores of its replicas.
//
// Methods are thread-safe unless stated. A Log and the stores of one worker belong to that worker's thread.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/shard_workers.h"
#include "ports/log.h"
#include "ports/shard_store.h"
#include "storage/io/storage_error.h"

namespace tideline {

class FileSystem;
class ReplicaExporter;

// Names a data directory and its owner. The directory records the cluster id, the node's name and a
// fingerprint of the topology's routes and placement.
struct StorageLocation {
  std::filesystem::path directory;
  std::string cluster_id;
  // Used only during the call that receives it.
  const Topology* topology = nullptr;
  NodeId node = 0;
  // Returns true if a node record shows that the node has run. Without it, no record does.
  std::function<bool(std::string_view record)> has_started;
};

struct StorageOptions {
  // Write buffers, caches, filters and log buffers together. Memory is allocated as it is needed.
  size_t memory_budget_bytes = size_t{4} << 30;
  // The write buffers grow beyond their share of the budget for up to this many replicas.
  size_t max_buffered_replica_count = SIZE_MAX;
  // The log keeps this much for slow followers, and more only while a checkpoint is outstanding or a follower
  // catches up.
  size_t log_retention_bytes = size_t{2} << 30;
  // A served snapshot keeps its files, and the log the epochs that a follower needs next, until they have not
  // been requested for this long.
  std::chrono::milliseconds snapshot_timeout = std::chrono::seconds(30);
  // The pause before each pass that verifies all files on the disk, and the rate at which the pass reads.
  std::chrono::milliseconds scrub_interval = std::chrono::minutes(10);
  size_t scrub_bytes_per_second = size_t{16} << 20;
  // These replace MemoryBudget::small_merge and CompactionPacer::kBytesPerSecond, so that a simulation has
  // long merges of all sizes.
  std::optional<size_t> max_small_merge_bytes;
  std::optional<size_t> compaction_bytes_per_second;
};

struct StorageConfig {
  StorageLocation location;
  StorageOptions options;
  // Topology::assign_workers maps the shards to this many workers.
  uint16_t worker_count = 1;
  // Called from storage threads when a worker's Log or one of its stores has an event, or a backlog has
  // ended. It must not block. It is not called before some worker has used its Log or a store.
  std::function<void(uint16_t worker_index)> wake_worker;
  // Called once, from any thread, after a failed disk operation, on corruption, or when a file was removed.
  // Nothing is reported as synced afterwards. If it is empty, the process logs the cause and exits with
  // status 1.
  std::function<void(const absl::Status& cause)> on_failure;
  // Null selects the operating system. Tests pass one that injects faults.
  FileSystem* file_system = nullptr;
  // Names the node's LocalWitness. If it is empty, every start has a new incarnation.
  std::string local_witness_name;
  // Called, from any thread, when a file of one store is corrupt. That store then completes no more work, and
  // the host must call rebuild_store. If it is empty, on_failure is called instead. It must not block.
  std::function<void(ShardId shard, const StorageError& damage)> on_damaged_store;
  // Called from a storage thread after a replica was created or deleted. It may be empty, and must not block.
  std::function<void(size_t replica_count)> on_replica_count;
  // Called from a storage thread when a ShardStore::fork_store has its tables. The worker of `child` must
  // delete its replica if that is empty, and then call finish_fork. It must not block.
  std::function<void(ShardId child)> on_fork;
  // Returns the active cluster version, which determines the optional files. Any thread may call it.
  std::function<ClusterVersion()> get_cluster_version = [] { return kNewestClusterVersion; };
  // Replaces Topology::assign_workers.
  std::optional<ShardWorkers> shard_workers;
};

// The recovered state of one replica.
struct StoredReplica {
  ShardId shard = 0;
  // Owned by the NodeStorage.
  ShardStore* store = nullptr;
  Checkpoint checkpoint;
  RecoveredLog log;
};

struct StorageStatistic {
  // A Prometheus metric name without the product's prefix. A counter's name ends in "_total".
  std::string name;
  std::string description;
  double value = 0;
};

class NodeStorage {
 public:
  // Initializes the directory of a node of a new cluster with the node record `record`.
  // Fails if the directory exists and is not empty.
  static absl::Status create_storage(const StorageLocation& location, std::string_view record);
  // Accepts that the directory, or the subdirectories that it lacks, are lost, and creates them empty. The
  // replicas that depended on them will recover. Fails if nothing is missing.
  static absl::Status declare_loss(const StorageLocation& location);
  // Saves `waiver` for get_waiver of the next open_storage only. `local_witness_name` is as in
  // StorageConfig.
  static absl::Status waive_sites(const StorageLocation& location, const std::string& local_witness_name,
                                  const SiteWaiver& waiver);
  // Locks and recovers the directory. Fails, and loses nothing, if another process holds it, if it or a file
  // in it belongs to another cluster, node, shard or topology, if it has another format version, or if it or
  // a subdirectory is missing or empty. The VoteState of a replica that has lost data to damage tells so.
  static absl::StatusOr<std::unique_ptr<NodeStorage>> open_storage(StorageConfig config);
  // Stops the storage threads. The workers must have stopped.
  virtual ~NodeStorage() = default;

  // The values at the time of open_storage.
  virtual const std::optional<std::string>& get_recovered_record() const = 0;
  virtual LogSequence get_recovered_sequence() const = 0;
  virtual const IncarnationList& get_incarnations() const = 0;
  virtual const SiteWaiver& get_waiver() const = 0;
  // Returns the replicas that `worker_index` owns, in shard order. Call it once per worker, before that
  // worker creates or deletes one.
  virtual std::vector<StoredReplica> take_replicas(uint16_t worker_index) = 0;
  virtual Log& get_log(uint16_t worker_index) = 0;
  // Discards the store and the epochs of `shard` as a start would, and passes the empty replica to `on_ready`
  // from a storage thread. The shard's worker calls it, once it has submitted its batch and no longer uses
  // the store. If the replica cannot continue in this incarnation, `damage` goes to on_failure.
  virtual void rebuild_store(ShardId shard, const StorageError& damage,
                             std::function<void(StoredReplica)> on_ready) = 0;
  // See WorkerHost for these two, which the shard's worker calls. The first passes a new replica to
  // `on_ready` from a storage thread, without its vote state.
  virtual void create_replica(ShardId shard, std::function<void(StoredReplica)> on_ready) = 0;
  virtual void delete_replica(ShardId shard) = 0;
  // Announces a split. If the node has a replica of `parent`, it starts the steps of a fork that need not
  // wait for the SplitRecord, which shortens the pause of the child's partitions.
  virtual void prepare_fork(ShardId parent, ShardId child) = 0;
  // Follows StorageConfig::on_fork. It is like create_replica, but the replica has the fork's checkpoint.
  virtual void finish_fork(ShardId child, std::function<void(StoredReplica)> on_ready) = 0;
  // Returns those of which the node has a replica now, in ascending order.
  virtual std::vector<ShardId> list_shards() const = 0;
  // True if the log still has epochs of a deleted replica.
  virtual bool has_deleted_epochs() const = 0;
  // Returns the size of the tables of each open store.
  virtual std::map<ShardId, uint64_t> get_store_sizes() const = 0;

  // Starts to replace the node record atomically and durably, then calls `on_saved` from a storage thread.
  virtual void save_record(std::string record, std::function<void()> on_saved) = 0;
  virtual LogSequence get_synced_sequence() const = 0;
  // See NodeLog::request_sync.
  virtual void request_log_sync(std::chrono::steady_clock::time_point next_deadline) = 0;
  // Makes a checkpoint due in every store that has buffered rows. Returns the memory of all write buffers.
  virtual size_t request_checkpoints() = 0;
  // Returns the disk space that the log, checkpoints and compactions may take without any new rows.
  virtual uint64_t get_working_disk_bytes() const = 0;
  virtual uint64_t get_largest_store_bytes() const = 0;
  // True if a checkpoint, or a compaction that fits on its volume, is queued or running.
  virtual bool is_writing_tables() const = 0;
  // Returns what the write buffers, and the compactions and snapshot transfers on `device`, have yet to
  // write.
  virtual uint64_t get_pending_disk_bytes(uint64_t device) const = 0;
  // Sets the free space below which writes are refused. Pins keep their distance from it.
  virtual void set_disk_reserve(uint64_t byte_count) = 0;
  // While the volumes are short of space, busy stores free their garbage as early as idle ones.
  virtual void set_disk_space_low(bool is_low) = 0;
  virtual ReplicaExporter& get_replica_exporter() = 0;
  // Always returns the same names in the same order.
  virtual std::vector<StorageStatistic> get_statistics() const = 0;
};

}  // namespace tideline
