#include "sim/devices/simulated_log.h"

#include <algorithm>

#include "sim/devices/replication_monitor.h"

namespace tideline::sim {

NodeLog::NodeLog(const StorageContext& context) : context_(context) {
  for (const auto& [shard, disk] : context.disk.shards) {
    tails_[shard] = {disk.epochs, disk.checkpoint.index};
    recovered_vote_states_[shard] = disk.vote_state;
  }
}

RecoveredLog NodeLog::recover_shard(ShardId shard) const {
  const ShardDisk& disk = context_.disk.shards[shard];
  RecoveredLog recovered{disk.vote_state, {}};
  for (EpochIndex index = disk.checkpoint.index + 1; index <= disk.epochs.get_last_index(); ++index) {
    const Epoch* epoch = disk.epochs.find_epoch(index);
    require_condition(epoch != nullptr, "node {} shard {}: neither the checkpoint nor the log has index {}",
                      context_.node, shard, index);
    recovered.epochs.push_back(*epoch);
  }
  return recovered;
}

void NodeLog::record_append(ShardId shard, const Epoch& epoch) {
  ShardTail& tail = tails_[shard];
  const EpochIndex last_index = std::max(tail.epochs.get_last_index(), tail.applied_index);
  require_condition(
      epoch.payload != nullptr && epoch.index > tail.applied_index && epoch.index <= last_index + 1,
      "node {} shard {}: append_epoch with index {}; the applied index is {} and the last index is {}",
      context_.node, shard, epoch.index, tail.applied_index, last_index);
  tail.epochs.append_epoch(epoch);
}

LogSequence NodeLog::submit_batch(LogBatch batch) {
  unsynced_batches_.push_back(std::move(batch));
  if (unsynced_batches_.size() == 1) start_sync();
  return context_.disk.log_sequence + unsynced_batches_.size();
}

void NodeLog::persist_unsynced_prefix() {
  persist_batches(context_.environment.random.draw_index(unsynced_batches_.size() + 1));
}

bool NodeLog::discard_shard(ShardId shard) {
  const auto is_of_shard = [&](const auto& record) { return record.first == shard; };
  for (const LogBatch& batch : unsynced_batches_) {
    if (std::ranges::any_of(batch.epochs, is_of_shard) || std::ranges::any_of(batch.vote_states, is_of_shard))
      return false;
  }
  context_.disk.shards[shard].discard_store();
  tails_[shard] = {};
  return true;
}

void NodeLog::record_applied(ShardId shard, EpochIndex index) {
  ShardTail& tail = tails_[shard];
  require_condition(index >= tail.applied_index, "node {} shard {}: the applied index went from {} to {}",
                    context_.node, shard, tail.applied_index, index);
  while (tail.applied_index < index) {
    const Epoch* epoch = tail.epochs.find_epoch(++tail.applied_index);
    require_condition(epoch != nullptr, "node {} shard {}: applied index {} is not in the log", context_.node,
                      shard, tail.applied_index);
    context_.monitor.record_applied_epoch(context_.node, shard, *epoch);
  }
  tail.epochs.truncate_through(index);
}

void NodeLog::record_snapshot(ShardId shard, EpochIndex index) { tails_[shard].applied_index = index; }

bool NodeLog::has_unreported_epochs(ShardId shard) const {
  const auto tail = tails_.find(shard);
  return tail != tails_.end() && tail->second.epochs.get_last_index() > tail->second.applied_index;
}

void NodeLog::retain_epochs(ShardId shard, EpochIndex first_index) {
  tails_[shard].retention_times[first_index] = context_.environment.get_time();
}

void NodeLog::truncate_epochs(ShardId shard, EpochIndex index) {
  std::map<EpochIndex, Time>& retention_times = tails_[shard].retention_times;
  std::erase_if(retention_times, [&](const auto& entry) {
    return context_.environment.get_time() - entry.second >= context_.profile.catch_up_timeout;
  });
  if (!retention_times.empty()) index = std::min(index, retention_times.begin()->first - 1);
  if (const auto entry = catch_up_indexes_.find(shard);
      entry != catch_up_indexes_.end() && context_.profile.catch_up_timeout > Duration(0))
    index = std::min(index, entry->second - 1);
  context_.disk.shards[shard].epochs.truncate_through(index);
}

void NodeLog::start_sync() {
  context_.schedule_write(context_.profile.max_sync_time, [this, batch_count = unsynced_batches_.size()] {
    persist_batches(batch_count);
    if (!unsynced_batches_.empty()) start_sync();
  });
}

void NodeLog::persist_batches(size_t batch_count) {
  for (; batch_count > 0; --batch_count, unsynced_batches_.pop_front()) {
    const LogBatch& batch = unsynced_batches_.front();
    for (const auto& [shard, epoch] : batch.epochs) {
      ShardDisk& disk = context_.disk.shards[shard];
      disk.epochs.append_epoch(epoch);
      disk.log_end = {epoch.term, epoch.index};
      if (disk.log_end >= disk.discarded_epochs.get_end()) disk.discarded_epochs = {};
      context_.monitor.record_synced_epoch(context_.node, shard, epoch);
    }
    for (const auto& [shard, vote_state] : batch.vote_states) {
      VoteState& stored = context_.disk.shards[shard].vote_state;
      require_condition(vote_state.term >= stored.term,
                        "node {} shard {}: the stored term went from {} to {}", context_.node, shard,
                        stored.term, vote_state.term);
      if (vote_state.admitted_incarnation != stored.admitted_incarnation)
        context_.disk.shards[shard].discarded_epochs = {};
      stored = vote_state;
      context_.monitor.record_synced_vote({context_.node, context_.disk.incarnations.get_current()}, shard,
                                          vote_state);
    }
    ++context_.disk.log_sequence;
    context_.disk.last_sync_time = context_.environment.get_time();
    batch.wake_worker();
  }
}

void SimulatedLog::append_epoch(ShardId shard, const Epoch& epoch) {
  node_log_.record_append(shard, epoch);
  open_batch_.epochs.emplace_back(shard, epoch);
}

void SimulatedLog::append_vote_state(ShardId shard, const VoteState& vote_state) {
  open_batch_.vote_states.emplace_back(shard, vote_state);
}

LogSequence SimulatedLog::submit_batch() {
  require_condition(!open_batch_.epochs.empty() || !open_batch_.vote_states.empty(),
                    "node {}: submit_batch with an empty batch", context_.node);
  open_batch_.wake_worker = wake_worker_;
  return node_log_.submit_batch(std::exchange(open_batch_, {}));
}

void SimulatedLog::schedule_read(ShardId shard, EpochIndex first_index, size_t max_bytes, bool is_tail_read) {
  context_.schedule_read([this, shard, first_index, max_bytes, is_tail_read] {
    node_log_.retain_epochs(shard, first_index);
    LogRead& read = completed_reads_.emplace_back(LogRead{shard, first_index, {}});
    const ShardDisk& disk = context_.disk.shards[shard];
    const EpochRun& epochs = is_tail_read && disk.discarded_epochs.find_epoch(first_index) != nullptr
                                 ? disk.discarded_epochs
                                 : disk.epochs;
    size_t byte_count = 0;
    while (const Epoch* epoch = epochs.find_epoch(first_index + read.epochs.size())) {
      byte_count += epoch->payload->size();
      if (!read.epochs.empty() && byte_count > max_bytes) break;
      read.epochs.push_back(*epoch);
    }
    wake_worker_();
  });
}

}  // namespace tideline::sim
