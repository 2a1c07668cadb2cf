// Continuous backup.
#pragma once

#include <deque>

#include "archive/backup/shard_archiver.h"
#include "archive/tasks.h"

namespace tideline::archive {

// Archives and prunes on its own threads until it is destroyed. It logs failures and retries. It keeps the
// topology of `client` current, and a change affects only the shards that it moves or adds.
class Archiver {
 public:
  // The destructor cancels the calls of `client`, and stops `store_stop_source`, which must end the requests
  // of `archive`.
  Archiver(ArchiverOptions options, ReplicaClient& client, Archive& archive, Spool& spool,
           std::stop_source store_stop_source);
  ~Archiver();

  // Archives every transaction that is confirmed by now, for as long as that makes progress. Throws unless
  // the archive can then restore them, as far as this archiver's shards go. No other call may follow.
  void drain_logs();

 private:
  // Starts the shards that have come to this archiver's nodes, or that have objects in the spool.
  void add_shards();
  void extend_loops();
  ShardArchiver& get_shard(size_t index);
  // Returns null if the archiver has never had `shard`.
  const ShardArchiver* find_shard(ShardId shard);
  std::vector<ShardArchiver*> list_shards();
  Duration follow_topology();
  Duration report_spooled_epochs(NodeId node);
  Duration prune_objects(const std::stop_token& stop_token);

  struct DrainState {
    // The shards that must be restorable at the clock of the drain.
    std::vector<const ShardArchiver*> needed_shards;
    // Empty once their epochs have passed through the spool.
    std::string obstacle;
    uint64_t progress = 0;
  };
  DrainState review_drain(uint64_t clock);
  // Throws unless the archive restores each of `shards` at `clock` or later.
  void check_restorable(const std::vector<const ShardArchiver*>& shards, uint64_t clock);

  const ArchiverOptions options_;
  ReplicaClient& client_;
  Archive& archive_;
  Spool& spool_;
  std::stop_source store_stop_source_;
  std::mutex mutex_;
  // Guarded by mutex_. It only grows, and its index is that of the loops' tasks.
  std::deque<ShardArchiver> shards_;
  // add_shards has seen a topology with this many shards.
  std::atomic<size_t> reviewed_shard_count_ = 0;
  std::optional<TaskLoop> spool_loop_;
  std::optional<TaskLoop> upload_loop_;
  std::optional<TaskLoop> base_loop_;
  std::optional<TaskLoop> prune_loop_;
  std::optional<TaskLoop> report_loop_;
  // It extends the other loops, so it ends first.
  std::optional<TaskLoop> topology_loop_;
};

}  // namespace tideline::archive
