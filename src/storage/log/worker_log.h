#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/log/node_log.h"

namespace tideline {

// One worker's handle on the node's log.
class WorkerLog final : public Log {
 public:
  WorkerLog(NodeLog& log, uint16_t worker_index, std::function<void()> wake_worker)
      : log_(log), worker_index_(worker_index), wake_worker_(std::move(wake_worker)) {}

  void append_epoch(ShardId shard, const Epoch& epoch) override {
    batch_.payloads.push_back(epoch.payload);
    append_record({LogRecordKind::kEpoch, shard, epoch.index, epoch.term, *epoch.payload});
  }
  void append_vote_state(ShardId shard, const VoteState& vote_state) override {
    append_record({.kind = LogRecordKind::kVoteState, .shard = shard, .vote_state = vote_state});
  }
  VoteState get_recovered_vote_state(ShardId shard) const override {
    return log_.get_recovered_vote_state(shard);
  }
  LogSequence submit_batch() override {
    batch_.worker_index = worker_index_;
    return log_.submit_batch(std::exchange(batch_, {}));
  }
  LogSequence get_synced_sequence() const override { return log_.get_synced_sequence(); }
  Duration get_sync_latency() const override { return log_.get_sync_latency(); }

  void start_read(ShardId shard, EpochIndex first_index, size_t max_bytes) override {
    log_.start_read(shard, first_index, max_bytes, [this](LogRead read) { complete_read(std::move(read)); });
  }
  void start_tail_read(ShardId shard, EpochIndex first_index, size_t max_bytes) override {
    log_.start_tail_read(shard, first_index, max_bytes,
                         [this](LogRead read) { complete_read(std::move(read)); });
  }
  std::vector<LogRead> take_completed_reads() override {
    const std::lock_guard lock(mutex_);
    return std::exchange(completed_reads_, {});
  }
  void set_catch_up_index(ShardId shard, EpochIndex first_index) override {
    log_.set_catch_up_index(shard, first_index);
  }

  // The argument of NodeLog::wait_until_synced that covers the records appended so far.
  uint64_t get_record_count(ShardId shard) { return record_counts_[shard]; }

 private:
  void complete_read(LogRead read) {
    std::unique_lock lock(mutex_);
    completed_reads_.push_back(std::move(read));
    lock.unlock();
    wake_worker_();
  }

  void append_record(const LogRecord& record) {
    batch_.encoded_size += get_encoded_size(record);
    batch_.records.push_back(record);
    ++record_counts_[record.shard];
  }

  NodeLog& log_;
  const uint16_t worker_index_;
  const std::function<void()> wake_worker_;
  LogBatch batch_;
  absl::flat_hash_map<ShardId, uint64_t> record_counts_;
  std::mutex mutex_;
  std::vector<LogRead> completed_reads_;
};

}  // namespace tideline
