// Gives the checkpoints and the stored epochs of a node's replicas to readers outside the cluster.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <deque>
#include <future>
#include <map>
#include <mutex>

#include "model/horizons.h"
#include "ports/log.h"
#include "storage/archiver_positions.h"

namespace tideline {

class DiskShardStore;
class NodeLog;
class StoreSet;
class Table;
struct StoreContext;

// Thread-safe. Workers must not call it, since it uses the disk.
class ReplicaExporter {
 public:
  ReplicaExporter(StoreContext& context, const StoreSet& stores, const std::unique_ptr<NodeLog>& log)
      : context_(context), stores_(stores), log_(log) {}

  // See Log::start_read.
  std::future<LogRead> start_log_read(ShardId shard, EpochIndex first_index, size_t max_bytes);
  // Returns the encoded manifest of the last checkpoint, and pins its tables. If that is before `min_index`,
  // it requests a checkpoint and returns an empty string.
  absl::StatusOr<std::string> open_checkpoint(ShardId shard, EpochIndex min_index);
  // Returns the last purge that the replica has completed.
  PurgeScope get_purged_scope(ShardId shard) const;
  ArchiverPositions& get_archiver_positions() { return archiver_positions_; }
  // Fails with NotFound unless the table is pinned.
  absl::StatusOr<std::string> read_table(ShardId shard, uint64_t table_id, uint64_t offset, size_t max_bytes);
  // Releases the checkpoints that have not been read for `timeout`. If the disk is short of space, it also
  // releases the tables that take space only because they are pinned.
  void release_checkpoints(std::chrono::milliseconds timeout);
  // Releases those of a store that has been closed.
  void release_shard(ShardId shard);

 private:
  struct Pin {
    // By table_id.
    std::map<uint64_t, std::shared_ptr<Table>> tables;
    Time last_read_time;
  };

  absl::StatusOr<std::string> pin_checkpoint(ShardId shard, DiskShardStore& store, EpochIndex min_index);
  void release_obsolete_tables();
  std::shared_ptr<Table> find_table(ShardId shard, uint64_t table_id);

  StoreContext& context_;
  const StoreSet& stores_;
  const std::unique_ptr<NodeLog>& log_;
  ArchiverPositions archiver_positions_;
  std::mutex mutex_;
  // Oldest first.
  std::map<ShardId, std::deque<Pin>> pins_;
};

}  // namespace tideline
