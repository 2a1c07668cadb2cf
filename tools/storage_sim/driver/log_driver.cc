#include "storage_sim/driver/log_driver.h"

namespace tideline::storage_sim {

LogDriver::LogDriver(ReplicaState& replica, Log& log, LogModel::Batch& open_batch,
                     const RecoveredLog& recovered)
    : replica_(replica),
      log_(log),
      open_batch_(open_batch),
      vote_state_(recovered.vote_state),
      matched_index_(replica.checkpoint_index),
      last_index_(replica.checkpoint_index + recovered.epochs.size()) {
  for (const Epoch& epoch : recovered.epochs) {
    if (!replica.history.is_committed(epoch)) break;
    ++matched_index_;
  }
  synced_index_ = matched_index_;
}

void LogDriver::append_committed_epoch() { append_epoch(replica_.history.get_epoch(++matched_index_).epoch); }

void LogDriver::append_uncommitted_epoch() {
  const EpochIndex index = matched_index_ + 1 + replica_.random.draw_index(last_index_ - matched_index_ + 1);
  append_epoch(replica_.history.make_uncommitted_epoch(index));
}

void LogDriver::append_epoch(const Epoch& epoch) {
  replica_.record_event("appends epoch {} of term {} with {} bytes", epoch.index, epoch.term,
                        epoch.payload->size());
  replica_.context.coverage.replaced_epochs += epoch.index <= last_index_;
  last_index_ = epoch.index;
  open_batch_.push_back({replica_.shard, epoch});
  log_.append_epoch(replica_.shard, epoch);
}

void LogDriver::append_vote_state() {
  vote_state_ = {vote_state_.term + 1, replica_.random.draw_element<NodeId>({0, 1, 2, kNoNode}),
                 replica_.random.draw_index(1000)};
  open_batch_.push_back({replica_.shard, vote_state_});
  log_.append_vote_state(replica_.shard, vote_state_);
}

void LogDriver::start_random_read() {
  if (synced_index_ == 0) return;
  Random& random = replica_.random;
  const EpochIndex first_index =
      synced_index_ -
      random.draw_index(std::min(synced_index_, random.draw_element<EpochIndex>({20, UINT64_MAX})));
  if (random.draw_index(4) == 0) return log_.set_catch_up_index(replica_.shard, first_index);
  const size_t max_bytes = random.draw_element<size_t>({0, 10'000, 200'000});
  if (reads_.emplace(first_index, PendingRead{max_bytes, synced_index_}).second) {
    log_.start_read(replica_.shard, first_index, max_bytes);
  }
}

void LogDriver::handle_submitted_batch(LogSequence sequence) { unsynced_indexes_[sequence] = matched_index_; }

void LogDriver::handle_synced_sequence(LogSequence sequence) {
  while (!unsynced_indexes_.empty() && unsynced_indexes_.begin()->first <= sequence) {
    synced_index_ = std::max(synced_index_, unsynced_indexes_.begin()->second);
    unsynced_indexes_.erase(unsynced_indexes_.begin());
  }
}

void LogDriver::handle_installed_snapshot() {
  for (EpochIndex* index : {&matched_index_, &synced_index_, &last_index_}) {
    *index = std::max(*index, replica_.checkpoint_index);
  }
}

void LogDriver::check_read(const LogRead& read, EpochIndex unreliable_index) {
  const auto entry = reads_.extract(read.first_index);
  replica_.require_condition(!entry.empty(), "the log read at epoch {} is not pending", read.first_index);
  replica_.record_event("the log read at epoch {} returned {} epochs", read.first_index, read.epochs.size());
  replica_.require_condition(!read.epochs.empty() || read.first_index <= replica_.checkpoint_index,
                             "the log has lost epoch {}, which no checkpoint covers", read.first_index);
  size_t total_size = 0;
  EpochIndex index = read.first_index;
  for (const Epoch& epoch : read.epochs) {
    const bool is_valid = index > unreliable_index && index <= entry.mapped().synced_index
                              ? replica_.history.is_committed(epoch)
                              : replica_.history.is_known(epoch);
    replica_.require_condition(is_valid && epoch.index == index,
                               "the log returned epoch {} of term {}, which is not its epoch {}", epoch.index,
                               epoch.term, index);
    total_size += epoch.payload->size();
    ++index;
  }
  replica_.require_condition(read.epochs.size() <= 1 || total_size <= entry.mapped().max_bytes,
                             "the log returned {} bytes for max_bytes {}", total_size,
                             entry.mapped().max_bytes);
  ++(read.epochs.empty() ? replica_.context.coverage.truncated_log_reads
                         : replica_.context.coverage.log_reads);
}

}  // namespace tideline::storage_sim
