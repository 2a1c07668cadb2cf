// Opens, creates, empties and deletes the replicas of a node. Each change keeps the list of replicas, the log
// and the stores consistent at every point of a crash. Changes run on one thread, in the order of the calls.
#pragma once

#include <deque>
#include <map>

#include "storage/data_directory.h"
#include "storage/log/worker_log.h"
#include "storage/removal_detector.h"
#include "storage/replica_exporter.h"
#include "storage/store_set.h"

namespace tideline {

class ReplicaManager {
 public:
  using ReadyHandler = std::function<void(StoredReplica)>;
  // The parts of the node's storage. The log exists once the stores are open.
  struct Parts {
    const StorageConfig& config;
    DataDirectory& directory;
    StoreContext& context;
    StoreSet& stores;
    const std::unique_ptr<NodeLog>& log;
    std::deque<WorkerLog>& worker_logs;
    ReplicaExporter& exporter;
    std::function<void(uint16_t worker_index)> wake_worker;
  };

  explicit ReplicaManager(Parts parts);
  void stop_threads();

  // These four are for the start, and throw StorageError. The first returns false if the store is damaged.
  bool try_open_store(ShardId shard);
  // The log must have recorded the loss, and have none of the replica's epochs.
  void discard_store(ShardId shard, std::string_view reason);
  // The same, and counts the damage.
  void discard_damaged_store(ShardId shard);
  // Watches the files of the node, and resumes the interrupted deletions.
  void finish_start();

  uint16_t get_worker_index(ShardId shard) const { return shard_workers_[shard]; }
  StoredReplica describe_replica(ShardId shard, RecoveredLog log) const;
  uint64_t get_rebuild_count() const { return rebuild_count_; }

  // See NodeStorage.
  void create_replica(ShardId shard, ReadyHandler on_ready);
  void delete_replica(ShardId shard);
  void prepare_fork(ShardId parent, ShardId child);
  void finish_fork(ShardId child, ReadyHandler on_ready);
  void rebuild_store(ShardId shard, const StorageError& damage, ReadyHandler on_ready);

 private:
  // Runs `change` once the records that the calling worker has appended for `shard` are synced.
  void post_change(ShardId shard, std::function<void()> change);
  // Appends `records` of one shard, and waits for their sync.
  void write_records(std::vector<LogRecord> records);
  // Does nothing if the node has the replica. The arguments are as in DataDirectory and create_replica.
  void add_replica(ShardId shard, absl::FunctionRef<bool()> fill_directory, const ReadyHandler& on_ready);
  bool has_checkpoint(ShardId shard) const;
  void open_store(ShardId shard);
  void close_store(ShardId shard);
  StoreHooks make_store_hooks(ShardId shard);
  void watch_store(ShardId shard);
  void remove_obsolete_files();
  void update_write_buffer_budget();
  void report_replica_count();

  const Parts parts_;
  const ShardWorkers shard_workers_;
  // By shard: the log records that this class has appended. After the start, only pool_ uses it.
  std::map<ShardId, uint64_t> own_record_counts_;
  // By child: the forks that wait for finish_fork. Only pool_ uses it.
  std::map<ShardId, std::shared_ptr<const StoreFork>> forks_;
  std::atomic<uint64_t> rebuild_count_ = 0;
  std::unique_ptr<RemovalDetector> removal_detector_;
  ThreadPool pool_;
};

}  // namespace tideline
