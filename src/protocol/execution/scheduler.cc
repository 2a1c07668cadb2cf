#include "protocol/execution/scheduler.h"

namespace tideline {
namespace {

using Status = Evaluation::Status;

// How much later than expected a decision arrives without any fault or lock wait.
constexpr Duration kDecisionSlack = std::chrono::milliseconds(100);
// Another worker may release the overdraft permit, and does not wake this one.
constexpr Duration kPermitPollInterval = std::chrono::milliseconds(1);
constexpr Duration kScopePollInterval = std::chrono::milliseconds(5);

WaitCause get_wait_cause(Cause timeout_cause) {
  if (timeout_cause == Cause::kReadTimeout) return WaitCause::kDiskRead;
  if (timeout_cause == Cause::kResultMemory) return WaitCause::kMemory;
  return timeout_cause == Cause::kDependencyTimeout ? WaitCause::kDependency : WaitCause::kLock;
}

// Returns an empty name if the piece has several partitions, and waits for no key.
std::string_view find_awaited_partition(const WaitState& state) {
  if (state.blocker.get() != nullptr) return state.blocker->partition->get_name();
  const auto& operations = state.piece.content.operations;
  const bool has_one_partition =
      !operations.empty() &&
      std::ranges::adjacent_find(operations, std::not_equal_to(), &Operation::partition) == operations.end();
  return has_one_partition ? operations[0].partition : "";
}

}  // namespace

Scheduler::~Scheduler() { pieces_.clear_and_dispose(std::default_delete<Piece>()); }

void Scheduler::submit_piece(std::unique_ptr<Piece> piece, Time start_time, Time deadline) {
  piece->start_time_ = start_time;
  piece->deadline_ = deadline;
  // Further pieces may be admitted before this one has created its keys.
  piece->memory_bytes_ = sizeof(Piece) + piece->get_fields().size() +
                         piece->content.operations.size() * (sizeof(PieceOperation) + sizeof(Key)) +
                         piece->content.request_rows.size() * (sizeof(RequestRow) + sizeof(Key));
  ++piece_count_;
  piece_bytes_ += piece->memory_bytes_;
  arrived_.push_back(*piece);
  pieces_.push_back(*piece.release());
}

void Scheduler::run_pieces() {
  while (has_work()) {
    overlay_.take_waiters(woken_);
    if (!woken_.empty()) {
      run_woken_pieces();
      continue;
    }
    while (!arrived_.empty()) {
      auto& piece = static_cast<Piece&>(arrived_.front());
      arrived_.pop_front();
      if (!arrived_.empty()) loader_.prefetch_users(static_cast<const Piece&>(arrived_.front()).content);
      run_piece(piece);
    }
  }
  grant_overdraft();
  evaluator_.release_large_buffers();
  if (!timers_.empty()) clock_.request_wakeup(timers_.begin()->wakeup_time);
}

// Pieces that take no locks delay nobody, so they go first. The others go oldest first.
void Scheduler::run_woken_pieces() {
  WaiterList batch;
  batch.swap(woken_);
  for (auto next = batch.begin(); next != batch.end();) {
    auto& piece = static_cast<Piece&>(*next++);
    const WaitState& state = *piece.wait_state_;
    if ((state.has_waited_for_holders || state.follow_start.has_value()) && !piece.renew_lock_plan())
      abort_on_conflict(piece, clock_.now);
  }
  const auto get_order = [](const Waiter& waiter) {
    const LockPlan& plan = static_cast<const Piece&>(waiter).lock_plan;
    return std::pair(plan.takes_locks, plan.priority.start_timestamp);
  };
  const auto is_earlier = [&](const Waiter& left, const Waiter& right) {
    return get_order(left) < get_order(right);
  };
  if (!std::is_sorted(batch.begin(), batch.end(), is_earlier)) batch.sort(is_earlier);
  while (!batch.empty()) {
    auto& piece = static_cast<Piece&>(batch.front());
    batch.pop_front();
    piece.wait_state_->unlink();
    end_wait(*piece.wait_state_);
    run_piece(piece);
  }
}

void Scheduler::run_piece(Piece& piece) {
  if (Evaluation* evaluation = clock_.now < piece.start_time_
                                   ? nullptr
                                   : evaluator_.try_evaluate_without_keys(piece.content, piece.lock_plan)) {
    piece.on_evaluated(*evaluation);
    return destroy_piece(piece);
  }
  const bool has_permit = &piece == overdraft_piece_;
  load_budget_.begin_evaluation(piece.content.operations.size(), has_permit);
  Evaluation& evaluation = evaluator_.evaluate_piece(piece.content, piece.lock_plan);
  load_budget_.end_evaluation();
  if (piece.lock_plan.intends_to_write || !claims_.is_empty())
    claims_.renew_claims(piece, clock_.now, get_claim_lifetime());
  const bool is_loading = evaluation.status == Status::kLoading;
  if (is_loading && load_budget_.has_refused_load()) {
    begin_wait(piece, Cause::kResultMemory, Time::max());
    overdraft_waiters_.push_back(piece);
  } else if (evaluation.is_blocked()) {
    wait_for_key(piece, evaluation);
  } else if (!postpone_piece(piece, evaluation)) {
    // A commit needs its intents until it has locks or a decision.
    const bool keeps_intents =
        piece.lock_plan.is_preliminary && !piece.lock_plan.intends_to_write && evaluation.has_passed();
    if (!keeps_intents) intents_.record_piece(piece, clock_.now + get_grace_period());
    // The output is about to be copied several times. Only a stored outcome points into a loaded value.
    if (has_permit && evaluation.status == Status::kExecuted) loader_.release_overdraft(piece.content);
    piece.on_evaluated(evaluation);
    destroy_piece(piece);
  }
  // The holder of a lock may need the permit before it releases that lock.
  if (has_permit && !is_loading) release_overdraft();
}

void Scheduler::grant_overdraft() {
  if (overdraft_piece_ != nullptr) return;
  if (overdraft_waiters_.empty()) return load_budget_.release_permit();
  if (!load_budget_.poll_permit()) return clock_.request_wakeup(clock_.now + kPermitPollInterval);
  // In the order of arrival, each piece of a long queue would get the permit when it is about to expire.
  const auto oldest = std::ranges::min_element(overdraft_waiters_, {}, [](const Waiter& waiter) {
    return static_cast<const Piece&>(waiter).lock_plan.priority.start_timestamp;
  });
  overdraft_piece_ = &static_cast<Piece&>(*oldest);
  overdraft_waiters_.erase(oldest);
  woken_.push_back(*overdraft_piece_);
}

void Scheduler::release_overdraft() {
  if (overdraft_piece_ == nullptr) return;
  loader_.release_overdraft(std::exchange(overdraft_piece_, nullptr)->content);
  load_budget_.release_permit();
}

bool Scheduler::postpone_piece(Piece& piece, Evaluation& evaluation) {
  if (clock_.now < piece.start_time_) {
    begin_wait(piece, Cause::kLockTimeout, piece.start_time_).queue_entry.leave_queues(woken_);
    piece.on_postponed(evaluation);
    if (piece.start_time_ - clock_.now > kDecisionSlack) release_scanned_rows(piece.content);
    return true;
  }
  if (!evaluation.has_passed()) return false;
  if (!claims_.is_empty() && wait_for_claim(piece, evaluation)) return true;
  if (!intents_.is_empty() && wait_for_intent(piece, evaluation)) return true;
  const LockPlan& plan = piece.lock_plan;
  if (!plan.takes_locks) return false;
  QueueEntry* predecessor = find_older_request(
      piece, clock_.now, piece.wait_state_ == nullptr ? std::nullopt : piece.wait_state_->follow_start);
  if (predecessor == nullptr) return false;

  const Time predecessor_start = std::max(clock_.now, predecessor->get_expected_start());
  const LockPlan& predecessor_plan = predecessor->get_lock_plan();
  if (predecessor_plan.is_cross_shard_read) record_delay_by_reader(piece);
  if (plan.holds_locks_elsewhere && predecessor_plan.takes_locks) {
    // The predecessor would become a holder that outranks this piece.
    abort_on_conflict(piece, predecessor_start + predecessor_plan.lock_duration);
    return true;
  }
  // The predecessor may be waiting, through its holders, for a lock that this piece's transaction holds.
  const Time abort_time = plan.holds_locks_elsewhere ? predecessor_start + kDecisionSlack : Time::max();
  WaitState& state = begin_wait(piece, Cause::kLockTimeout, abort_time);
  state.abort_time = abort_time;
  state.follow_start = state.follow_start.value_or(clock_.now);
  state.queue_entry.join_queues();
  state.queue_entry.estimate_start(predecessor_start);
  predecessor->add_follower(piece);
  ++counters_.postponed_pieces;
  piece.on_postponed(evaluation);
  return true;
}

Duration Scheduler::get_grace_period() const {
  return 2 * cluster_view_.get_max_normal_round_trip() + kDecisionSlack;
}

bool Scheduler::wait_for_intent(Piece& piece, const Evaluation& evaluation) {
  // The timestamp also covers the earlier attempts of a cross-shard transaction.
  const uint64_t age_us =
      clock_.wall_clock - std::min(clock_.wall_clock, piece.lock_plan.priority.start_timestamp);
  const Duration grace_period = get_grace_period();
  const Time deadline = clock_.now + grace_period - std::min(Duration(age_us), grace_period);
  const WriteIntents::Intent* intent = intents_.find_older_intent(piece, deadline, clock_.now);
  if (intent == nullptr) return false;
  wait_for_reader(piece, evaluation, *intent->key,
                  std::max(intent->get_wait_end(deadline), clock_.now + kDecisionSlack));
  return true;
}

bool Scheduler::wait_for_claim(Piece& piece, const Evaluation& evaluation) {
  const auto blocker = claims_.find_blocker(piece, clock_.now, get_claim_lifetime());
  // Each evaluation renews the piece's own claims, so the next one must precede their expiry.
  if (blocker.has_value())
    wait_for_reader(piece, evaluation, *blocker->key,
                    std::min(blocker->expiry, clock_.now + get_grace_period()));
  return blocker.has_value();
}

void Scheduler::wait_for_reader(Piece& piece, const Evaluation& evaluation, Key& key, Time wakeup_time) {
  // The older transaction may need the locks that this one holds elsewhere.
  if (piece.lock_plan.holds_locks_elsewhere) return abort_on_conflict(piece, clock_.now);
  WaitState& state = begin_wait(piece, Cause::kLockTimeout, wakeup_time);
  state.queue_entry.leave_queues(woken_);
  state.blocker = KeyRef(key);
  key.find_or_create_locks().wait_for_change(piece);
  piece.on_postponed(evaluation);
}

void Scheduler::wait_for_key(Piece& piece, const Evaluation& evaluation) {
  const Status status = evaluation.status;
  if (status == Status::kLocked || status == Status::kUndecided) return wait_for_holders(piece, evaluation);
  if (status == Status::kTimeUnknown) {
    piece.on_aborted({Cause::kTimeUnknown});
    return destroy_piece(piece);
  }
  if (status == Status::kAwaitingScope) {
    if (!admit_stalled_piece(piece, Cause::kDependencyTimeout)) return;
    return begin_wait(piece, Cause::kDependencyTimeout, clock_.now + kScopePollInterval)
        .queue_entry.leave_queues(woken_);
  }
  if (status == Status::kUnconfirmed) {
    // Its wait would spread the stall through its transaction's locks, so the origin waits instead.
    if (piece.lock_plan.holds_locks_elsewhere)
      return abort_on_conflict(piece, clock_.now + get_grace_period());
    if (!admit_stalled_piece(piece, Cause::kDependencyTimeout)) return;
  }
  WaitState& state = begin_wait(
      piece, status == Status::kLoading ? Cause::kReadTimeout : Cause::kDependencyTimeout, Time::max());
  if (status == Status::kUnconfirmed) state.queue_entry.leave_queues(woken_);
  state.blocker = KeyRef(*evaluation.blocker);
  state.blocker->find_or_create_locks().wait_for_change(piece);
}

bool Scheduler::admit_stalled_piece(Piece& piece, Cause timeout_cause) {
  if (piece_bytes_ - piece.memory_bytes_ > options_.get_max_stalled_bytes()) {
    piece.on_aborted({timeout_cause});
    destroy_piece(piece);
    return false;
  }
  // While a scan keeps its rows, no applied write of the shard leaves the overlay.
  if (!piece.content.scan_buffers.empty()) release_scanned_rows(piece.content);
  return true;
}

Time Scheduler::get_overdue_time(const KeyLocks& locks, LockMode mode) const {
  const Time release_time = locks.get_first_expected_release(mode);
  return release_time == Time::max() ? release_time : release_time + get_grace_period();
}

void Scheduler::wait_for_holders(Piece& piece, const Evaluation& evaluation) {
  Key& key = *evaluation.blocker;
  KeyLocks& locks = *key.locks;
  const LockMode mode = evaluation.blocked_mode;
  const LockPlan& plan = piece.lock_plan;
  if (!locks.get_holders(LockMode::kRead).empty()) record_delay_by_reader(piece);
  const Time overdue_time = get_overdue_time(locks, mode);
  const bool is_overdue = overdue_time <= clock_.now;
  const Time release_time = locks.get_last_expected_release(mode);
  if (plan.holds_locks_elsewhere && (is_overdue || !locks.outranks_holders(plan.priority, mode)))
    return abort_on_conflict(piece, release_time);
  if (is_overdue && !admit_stalled_piece(piece, Cause::kLockTimeout)) return;

  WaitState& state =
      begin_wait(piece, Cause::kLockTimeout, is_overdue ? clock_.now + kDecisionSlack : overdue_time);
  if (is_overdue && !piece.content.scan_buffers.empty()) state.overdue_mode = mode;
  if (evaluation.waits_only_for_readers) piece.on_postponed(evaluation);
  if (!std::exchange(state.has_waited_for_holders, true)) ++counters_.lock_waits;
  state.blocker = KeyRef(key);
  // A bound or a range can become free while other holders remain. Wait-die must test a piece again after
  // every release, because a holder that outranks it may have joined.
  const bool needs_all_holders_gone = evaluation.status == Status::kLocked && key.space != KeySpace::kRanges;
  if (needs_all_holders_gone && !plan.holds_locks_elsewhere) {
    locks.wait_for_release(piece, mode);
  } else {
    locks.wait_for_change(piece);
  }
  // A resend that waits for its own first send will not execute, so nothing should wait for it.
  const bool is_request_key = key.space == KeySpace::kRequest;
  if (is_overdue || (is_request_key && key.is_locked_against(LockMode::kRead)) ||
      !options_.scheduling.drain || clock_.now < piece.start_time_) {
    return state.queue_entry.leave_queues(woken_);
  }
  state.queue_entry.join_queues();
  if (!needs_all_holders_gone || is_request_key) state.queue_entry.request_exclusion(key);
  state.queue_entry.estimate_start(release_time);
  state.queue_entry.record_wait_for_holders(clock_.now);
}

void Scheduler::record_delay_by_reader(Piece& piece) {
  if (std::exchange(piece.is_delayed_by_reader_, true)) return;
  uint64_t counted_hash = 0;
  for (const PieceOperation& operation : piece.content.operations) {
    const uint64_t hash = operation.partition_name.stored_hash;
    if (operation.is_write() && std::exchange(counted_hash, hash) != hash)
      hot_partitions_.record_delayed_writer(hash);
  }
}

WaitState& Scheduler::begin_wait(Piece& piece, Cause timeout_cause, Time wakeup_time) {
  if (piece.wait_state_ == nullptr) {
    piece.wait_state_ = std::make_unique<WaitState>(piece);
    piece.on_first_wait();
  }
  WaitState& state = *piece.wait_state_;
  state.timeout_cause = timeout_cause;
  state.wait_start = clock_.now;
  const WaitCause cause =
      clock_.now < piece.start_time_ ? WaitCause::kSchedule : get_wait_cause(timeout_cause);
  if (std::exchange(state.wait_cause, cause) != cause) state.unreported_duration = {};
  state.abort_time = Time::max();
  state.overdue_mode.reset();
  state.wakeup_time = std::min(wakeup_time, piece.deadline_);
  timers_.insert(timers_.end(), state);
  return state;
}

void Scheduler::end_wait(WaitState& state) {
  state.unreported_duration += clock_.now - state.wait_start;
  if (state.unreported_duration < options_.get_min_reported_wait()) return;
  const uint64_t duration_us = std::exchange(state.unreported_duration, {}).count();
  state.piece.on_long_wait({.cause = state.wait_cause,
                            .duration_us = duration_us,
                            .partition = std::string(find_awaited_partition(state))});
}

void Scheduler::abort_on_conflict(Piece& piece, Time conflict_end) {
  piece.on_aborted({Cause::kLockConflict, std::max(conflict_end, clock_.now) - clock_.now});
  destroy_piece(piece);
}

void Scheduler::run_timers() {
  intents_.remove_expired_intents(clock_.now);
  claims_.remove_expired_claims(clock_.now);
  while (!timers_.empty() && timers_.begin()->wakeup_time <= clock_.now) {
    WaitState& state = *timers_.begin();
    Piece& piece = state.piece;
    if (piece.deadline_ <= clock_.now) {
      end_wait(state);
      piece.on_aborted({state.timeout_cause});
      destroy_piece(piece);
    } else if (state.abort_time <= clock_.now) {
      end_wait(state);
      abort_on_conflict(piece, clock_.now);
    } else if (state.overdue_mode.has_value() &&
               get_overdue_time(*state.blocker->locks, *state.overdue_mode) <= clock_.now) {
      state.unlink();
      state.wakeup_time = std::min(clock_.now + kDecisionSlack, piece.deadline_);
      timers_.insert(timers_.end(), state);
    } else {
      state.unlink();
      piece.Waiter::unlink();
      woken_.push_back(piece);
    }
  }
}

void Scheduler::destroy_piece(Piece& piece) {
  if (&piece == overdraft_piece_) release_overdraft();
  piece.Waiter::unlink();
  if (piece.wait_state_ != nullptr) piece.wait_state_->queue_entry.leave_queues(woken_);
  --piece_count_;
  piece_bytes_ -= piece.memory_bytes_;
  delete &piece;
}

void Scheduler::remove_pieces(absl::FunctionRef<bool(Piece&)> take_piece) {
  for (auto next = pieces_.begin(); next != pieces_.end();) {
    Piece& piece = *next++;
    if (take_piece(piece)) destroy_piece(piece);
  }
}

}  // namespace tideline
