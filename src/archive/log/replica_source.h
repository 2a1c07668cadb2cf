#pragma once

#include "archive/log/log_cursor.h"
#include "archive/log/replica_client.h"

namespace tideline::archive {

// Reads one shard's epochs from whichever of its replicas has them. Methods throw UnavailableError if none
// answers.
class ReplicaSource final : public EpochSource {
 public:
  // It follows the shard's moves, and asks the replicas of `is_preferred` first.
  ReplicaSource(ReplicaClient& client, ShardId shard, NodeFilter is_preferred = {})
      : client_(client), shard_(shard), is_preferred_(std::move(is_preferred)) {}

  ShardId get_shard() const { return shard_; }
  size_t get_shard_count() const { return client_.get_shard_count(); }
  // Returns the last epoch that any replica has reported as applied.
  EpochIndex get_applied_index() const { return applied_index_; }
  // Returns a cursor at the last applied epoch.
  LogCursor read_current_state();
  // Returns the state of the first replica that answers, which may be behind.
  LogCursor read_nearest_state();
  // Returns the state at the last checkpoint of a replica, if its logged clock is at most `clock`. That pins
  // the checkpoint's tables for a while.
  std::optional<LogCursor> find_checkpoint_state(uint64_t clock);
  // Returns none unless the shard is the child of a split.
  std::optional<ShardId> find_parent() const;
  // Returns a cursor before the first epoch of a child, without its inherited horizons, or none for a bucket.
  std::optional<LogCursor> read_first_state();
  std::vector<Epoch> read_epochs(const EpochIdentity& after) override;

 private:
  std::vector<NodeId> list_nodes() const {
    return client_.put_unresponsive_last(client_.list_replicas(shard_, is_preferred_));
  }
  [[noreturn]] void throw_unavailable(const std::vector<std::string>& causes) const;

  ReplicaClient& client_;
  const ShardId shard_;
  const NodeFilter is_preferred_;
  EpochIndex applied_index_ = 0;
};

}  // namespace tideline::archive
