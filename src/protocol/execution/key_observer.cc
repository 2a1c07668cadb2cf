#include "protocol/execution/key_observer.h"

namespace tideline {

using Status = Evaluation::Status;

Evaluation& KeyObserver::begin_evaluation(const PieceContent& content, const LockPlan& lock_plan) {
  limits_backlog_ = options_.scheduling.lag_isolation &&
                    write_sets_.get_unresolved_bytes() > options_.get_max_stalled_bytes() &&
                    content.has_writes();
  // A piece that waited with locks on other shards would spread the stall through those.
  avoids_overdue_writes_ = options_.scheduling.lag_isolation && !lock_plan.holds_locks_elsewhere;
  evaluation_.status = Status::kExecuted;
  evaluation_.verdict = {.outcome = Outcome::kCommitted};
  evaluation_.dependencies.clear();
  evaluation_.amounts.clear();
  evaluation_.fits_reservations = true;
  evaluation_.has_conclusive_conflict = false;
  evaluation_.has_blocked_writes = false;
  evaluation_.key_deferral.reset();
  evaluation_.waits_only_for_readers = false;
  evaluation_.finding = Finding::kNone;
  evaluation_.has_empty_id_partition = false;
  read_locked_key_ = nullptr;
  return evaluation_;
}

bool KeyObserver::check_range_locks(const Key& key) {
  Key* range_key = key.partition->range_key;
  if (range_key == nullptr || range_key->locks == nullptr) return true;
  const RangeIndex& ranges = range_key->locks->get_locked_ranges();
  const bool is_locked = key.space == KeySpace::kPrefix ? ranges.overlaps_prefix(key.get_item())
                                                        : ranges.contains_item(key.get_item());
  return !is_locked || record_readers(*range_key, LockMode::kWrite);
}

bool KeyObserver::record_readers(Key& key, LockMode mode) {
  if (read_locked_key_ == nullptr) std::tie(read_locked_key_, read_locked_mode_) = std::pair(&key, mode);
  return true;
}

bool KeyObserver::check_readers() {
  if (read_locked_key_ == nullptr) return true;
  evaluation_.waits_only_for_readers = true;
  return block_piece(Status::kLocked, *read_locked_key_, read_locked_mode_);
}

bool KeyObserver::observe_exact_write(Key& key) {
  const KeyVersion* write = key.versions.get_last_exact_write();
  if (is_planted(PlantedBug::drop_dependency)) return true;
  if (write == nullptr) return true;
  evaluation_.dependencies.merge_vector(write->source->dependencies);
  return check_punctuality(key, *write);
}

bool KeyObserver::observe_deltas(Key& key) {
  const KeyVersion* oldest_delta = key.versions.get_first_trailing_delta();
  if (is_planted(PlantedBug::drop_dependency)) return true;
  if (oldest_delta == nullptr) return true;
  if (!check_punctuality(key, *oldest_delta)) return false;
  key.versions.merge_trailing_dependencies(tracker_, evaluation_.dependencies);
  return true;
}

bool KeyObserver::check_earlier_writes(Key& key) {
  const VersionChain::VersionList& writes = key.versions.get_unresolved_writes();
  return writes.empty() || check_punctuality(key, writes.front());
}

bool KeyObserver::check_punctuality(Key& key, const KeyVersion& write) {
  const Duration expected_delay = cluster_view_.get_max_normal_round_trip() + options_.heartbeat_interval;
  const bool is_old = clock_.now - write.source->installed_at > expected_delay;
  if (!limits_backlog_ && !(avoids_overdue_writes_ && is_old)) return true;
  // A chain of recent writes can lead back to an overdue one, which only the state of its shard shows.
  return std::ranges::none_of(
             write.source->dependencies,
             [&](const Position& position) {
               return position.shard != shard_ &&
                      tracker_.classify_position(position) != Durability::kDurable &&
                      (is_old || clock_.now - tracker_.get_last_progress(position.shard) > expected_delay);
             }) ||
         block_piece(Status::kUnconfirmed, key);
}

bool KeyObserver::block_piece(Status status, Key& key, LockMode mode) {
  evaluation_.status = status;
  evaluation_.blocker = &key;
  evaluation_.blocked_mode = mode;
  return false;
}

bool KeyObserver::reject_piece(RejectReason reason, uint16_t operation_index) {
  evaluation_.verdict = {
      .outcome = Outcome::kRejected, .reject_reason = reason, .failed_operation = operation_index};
  return false;
}

}  // namespace tideline
