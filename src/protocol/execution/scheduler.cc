#include "protocol/execution/scheduler.h"

#include "protocol/execution/lock_set.h"

namespace tideline {
namespace {

using Status = Evaluation::Status;

// A holder that is later than this is overdue, and draining for it would only delay others.
constexpr Duration kDecisionSlack = std::chrono::milliseconds(100);

Cause get_timeout_cause(Status status) {
  if (status == Status::kLoading) return Cause::kReadTimeout;
  return status == Status::kUnconfirmed ? Cause::kDependencyTimeout : Cause::kLockTimeout;
}

size_t get_memory_size(const Piece& piece) {
  return sizeof piece + piece.get_fields().size() + piece.operations.size() * sizeof(PieceOperation);
}

bool is_older_than_holders(const Piece& piece, const Key& key, LockMode mode) {
  const auto& holders = key.lock_state->holders;
  return std::all_of(holders.begin(), holders.end(), [&](const Lock& holder) {
    return (holder.mode == mode && mode != LockMode::kWrite) || piece.age < holder.set->get_age();
  });
}

}  // namespace

Scheduler::~Scheduler() { pieces_.clear_and_dispose(std::default_delete<Piece>()); }

void Scheduler::submit_piece(std::unique_ptr<Piece> piece) {
  uint64_t counted_hash = 0;
  for (const PieceOperation& operation : piece->operations) {
    overlay_.prefetch_key({RowKind::kItem, operation.partition, operation.item, operation.partition_hash},
                          operation.reads_item());
    if (!operation.is_exact() || operation.partition_hash == counted_hash) continue;
    counted_hash = operation.partition_hash;
    hot_partitions_.record_exact_access(counted_hash);
  }
  if (!piece->request_id.empty()) {
    const PieceOperation& first = piece->operations.front();
    overlay_.prefetch_key({RowKind::kRequest, first.partition, piece->request_id, first.partition_hash},
                          true);
  }
  piece->deadline = context_.now + context_.options.lock_timeout;
  ++piece_count_;
  piece_bytes_ += get_memory_size(*piece);
  ready_.push_back(*piece);
  pieces_.push_back(*piece.release());
}

void Scheduler::run_pieces() {
  while (has_work()) {
    if (overlay_.has_notified_keys()) {
      WaiterList woken;
      for (const KeyRef& key : overlay_.take_notified_keys()) wake_waiters(*key, woken);
      ready_.splice(ready_.begin(), woken);
    }
    while (!ready_.empty()) {
      auto& piece = static_cast<Piece&>(ready_.front());
      ready_.pop_front();
      run_piece(piece);
    }
    evaluator_.release_large_buffers();
  }
}

void Scheduler::wake_waiters(Key& key, WaiterList& woken) {
  LockState& state = *key.lock_state;
  if (!key.is_locked_against(LockMode::kRead)) {
    woken.splice(woken.end(), state.exact_waiters);
  } else if (!state.exact_waiters.empty()) {
    renew_drain(key);
  }
  woken.splice(woken.end(), state.waiters);
}

void Scheduler::run_piece(Piece& piece) {
  Evaluation& evaluation = evaluator_.evaluate_piece(piece);
  if (evaluation.status == Status::kExecuted || evaluation.status == Status::kStored) {
    if (postpone_piece(piece, evaluation)) return;
    piece.on_evaluated(evaluation);
    destroy_piece(piece);
    return;
  }
  const bool waits_for_holders =
      evaluation.status == Status::kLocked || evaluation.status == Status::kUndecided;
  if (waits_for_holders && piece.holds_locks_elsewhere &&
      !is_older_than_holders(piece, *evaluation.blocker, evaluation.blocked_mode)) {
    piece.on_aborted(Cause::kLockConflict);
    destroy_piece(piece);
    return;
  }
  if (waits_for_holders && !std::exchange(piece.has_waited, true)) ++context_.counters.lock_waits;
  wait_for_key(piece, evaluation);
}

void Scheduler::wait_for_key(Piece& piece, const Evaluation& evaluation) {
  Key& key = *evaluation.blocker;
  piece.blocker = KeyRef(key);
  piece.timeout_cause = get_timeout_cause(evaluation.status);
  LockState& state = key.get_lock_state();
  // Wait-die must test a piece again after every release, because an older holder may have joined.
  const bool needs_all_releases = evaluation.status == Status::kLocked && !piece.holds_locks_elsewhere &&
                                  evaluation.blocked_mode != LockMode::kDelta &&
                                  key.is_locked_against(LockMode::kRead);
  (needs_all_releases ? state.exact_waiters : state.waiters).push_back(piece);
  if (evaluation.status == Status::kLoading || key.space == KeySpace::kRequest) return;
  if (evaluation.status == Status::kUnconfirmed &&
      context_.options.dependency_mode != DependencyMode::kNoSpeculation) {
    leave_drains(piece);
  } else if (context_.options.scheduling.drain) {
    join_drain(piece, key);
  }
}

void Scheduler::join_drain(Piece& piece, Key& blocker) {
  Drain& drain = blocker.partition->drain;
  renew_drain(blocker);
  for (const KeyRef& key : piece.drained_keys) {
    if (key->partition == blocker.partition) return;
  }
  ++drain.waiter_count;
  piece.drained_keys.emplace_back(blocker);
}

void Scheduler::renew_drain(Key& key) {
  Drain& drain = key.partition->drain;
  if (is_active(drain)) return;
  release_postponed_pieces(drain);
  Time expected_end = context_.now;
  for (const Lock& holder : key.lock_state->holders) {
    if (holder.set->get_expected_release() + kDecisionSlack < context_.now) return;
    expected_end = std::max(expected_end, holder.set->get_expected_release());
  }
  if (context_.options.dependency_mode == DependencyMode::kNoSpeculation) {
    // The waiters also need the holders' writes to be durable.
    expected_end += context_.directory.get_max_normal_round_trip();
  }
  drain.expected_end = expected_end;
}

bool Scheduler::is_active(const Drain& drain) const {
  return drain.waiter_count > 0 && context_.now < drain.expected_end + kDecisionSlack;
}

void Scheduler::leave_drains(Piece& piece) {
  for (const KeyRef& key : piece.drained_keys) {
    Drain& drain = key->partition->drain;
    if (--drain.waiter_count == 0) release_postponed_pieces(drain);
  }
  piece.drained_keys.clear();
}

void Scheduler::release_postponed_pieces(Drain& drain) { ready_.splice(ready_.end(), drain.postponed); }

bool Scheduler::postpone_piece(Piece& piece, Evaluation& evaluation) {
  // Without speculation, a write excludes readers until it is durable, as a lock would.
  const bool is_speculative = context_.options.dependency_mode != DependencyMode::kNoSpeculation;
  const bool blocks_waiters = is_speculative ? piece.takes_locks : evaluation.effects.count > 0;
  if (!blocks_waiters || piece.was_postponed || !piece.drained_keys.empty() ||
      evaluation.status != Status::kExecuted || evaluation.verdict.outcome != Outcome::kCommitted) {
    return false;
  }
  for (const PieceOperation& operation : piece.operations) {
    Drain& drain = operation.key->partition->drain;
    // A piece that will be decided within the drain does not prolong it.
    if (!is_active(drain) || (is_speculative && context_.now + piece.lock_duration <= drain.expected_end))
      continue;
    if (drain.postponed.empty()) postponing_keys_.emplace_back(*operation.key);
    drain.postponed.push_back(piece);
    piece.was_postponed = true;
    piece.timeout_cause = Cause::kLockTimeout;
    ++context_.counters.postponed_pieces;
    piece.on_postponed(evaluation);
    return true;
  }
  return false;
}

void Scheduler::run_timers() {
  while (!pieces_.empty() && pieces_.front().deadline <= context_.now) {
    pieces_.front().on_aborted(pieces_.front().timeout_cause);
    destroy_piece(pieces_.front());
  }
  std::erase_if(postponing_keys_, [&](const KeyRef& key) {
    Drain& drain = key->partition->drain;
    if (!is_active(drain) || context_.is_due(drain.expected_end + kDecisionSlack))
      release_postponed_pieces(drain);
    return drain.postponed.empty();
  });
}

void Scheduler::cancel_pieces(absl::FunctionRef<bool(const SendAddress&)> is_cancelled) {
  for (auto next = pieces_.begin(); next != pieces_.end();) {
    Piece& piece = *next++;
    if (!is_cancelled(piece.send)) continue;
    piece.on_aborted(Cause::kCancelled);
    destroy_piece(piece);
  }
}

void Scheduler::destroy_piece(Piece& piece) {
  leave_drains(piece);
  --piece_count_;
  piece_bytes_ -= get_memory_size(piece);
  piece.Waiter::unlink();
  delete &piece;
}

void Scheduler::forward_pieces() {
  for (const Piece& piece : pieces_) context_.router.forward_message(piece.envelope, piece.get_fields());
}

}  // namespace tideline
