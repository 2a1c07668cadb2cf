// The write-ahead log of one running process. It throws Violation if a worker breaks the contract of Log.
#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "ports/log.h"
#include "sim/devices/disk.h"

namespace tideline::sim {

struct LogBatch {
  std::vector<std::pair<ShardId, Epoch>> epochs;
  std::vector<std::pair<ShardId, VoteState>> vote_states;
  // Called once the batch is synced.
  Task wake_worker;
};

// The part that a node's workers share: it syncs their batches in order, several at a time.
class NodeLog {
 public:
  explicit NodeLog(const StorageContext& context);

  RecoveredLog recover_shard(ShardId shard) const;
  VoteState get_recovered_vote_state(ShardId shard) const {
    const auto entry = recovered_vote_states_.find(shard);
    return entry == recovered_vote_states_.end() ? VoteState() : entry->second;
  }
  // Records an epoch of an open batch.
  void record_append(ShardId shard, const Epoch& epoch);
  LogSequence submit_batch(LogBatch batch);
  // Moves a random prefix of the unsynced batches to the disk, as a crash may.
  void persist_unsynced_prefix();

  // Drops the store and the epochs of `shard`. Returns false, and does nothing, while it has unsynced
  // records.
  bool discard_shard(ShardId shard);

  // Reports to the monitor that the replica has applied its epochs through `index`.
  void record_applied(ShardId shard, EpochIndex index);
  void record_snapshot(ShardId shard, EpochIndex index);
  // True if the shard has epochs, synced or not, past those that were reported as applied.
  bool has_unreported_epochs(ShardId shard) const;

  // A follower will need the shard's epochs from `first_index` on.
  void retain_epochs(ShardId shard, EpochIndex first_index);
  void set_catch_up_index(ShardId shard, EpochIndex first_index) { catch_up_indexes_[shard] = first_index; }
  // Removes the epochs through `index` from the disk, except those that are retained.
  void truncate_epochs(ShardId shard, EpochIndex index);

 private:
  // A shard's log as its replica sees it, with the unsynced epochs.
  struct ShardTail {
    EpochRun epochs;
    EpochIndex applied_index = 0;
    // The time of the last retain_epochs with each index.
    std::map<EpochIndex, Time> retention_times = {};
  };

  void start_sync();
  void persist_batches(size_t batch_count);

  const StorageContext& context_;
  std::map<ShardId, ShardTail> tails_;
  std::map<ShardId, EpochIndex> catch_up_indexes_;
  std::map<ShardId, VoteState> recovered_vote_states_;
  std::deque<LogBatch> unsynced_batches_;
};

// One worker's handle on the log.
class SimulatedLog final : public Log {
 public:
  SimulatedLog(const StorageContext& context, NodeLog& node_log, Task wake_worker)
      : context_(context), node_log_(node_log), wake_worker_(std::move(wake_worker)) {}

  void append_epoch(ShardId shard, const Epoch& epoch) override;
  void append_vote_state(ShardId shard, const VoteState& vote_state) override;
  VoteState get_recovered_vote_state(ShardId shard) const override {
    return node_log_.get_recovered_vote_state(shard);
  }
  LogSequence submit_batch() override;
  LogSequence get_synced_sequence() const override { return context_.disk.log_sequence; }
  Duration get_sync_latency() const override { return context_.profile.max_sync_time * 3 / 4; }
  void start_read(ShardId shard, EpochIndex first_index, size_t max_bytes) override {
    schedule_read(shard, first_index, max_bytes, /*is_tail_read=*/false);
  }
  void start_tail_read(ShardId shard, EpochIndex first_index, size_t max_bytes) override {
    schedule_read(shard, first_index, max_bytes, /*is_tail_read=*/true);
  }
  void set_catch_up_index(ShardId shard, EpochIndex first_index) override {
    node_log_.set_catch_up_index(shard, first_index);
  }
  std::vector<LogRead> take_completed_reads() override { return std::exchange(completed_reads_, {}); }

 private:
  void schedule_read(ShardId shard, EpochIndex first_index, size_t max_bytes, bool is_tail_read);

  const StorageContext& context_;
  NodeLog& node_log_;
  Task wake_worker_;
  LogBatch open_batch_;
  std::vector<LogRead> completed_reads_;
};

}  // namespace tideline::sim
