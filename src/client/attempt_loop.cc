#include "client/attempt_loop.h"

#include <stdexcept>
#include <utility>

namespace tideline::client {
namespace {

// Whether the request failed because of its contents, which may derive from inconsistent reads.
bool is_rejected_or_invalid(const Result& result) {
  return result.outcome == Outcome::kRejected || result.outcome == Outcome::kInvalid;
}

}  // namespace

AttemptLoop::AttemptLoop(Dispatcher& dispatcher, const RequestOptions& options, Callbacks callbacks)
    : dispatcher_(dispatcher),
      commit_submission_(dispatcher.make_submission(RequestKind::kInteractiveCommit, options)),
      callbacks_(std::move(callbacks)) {
  if (!options.request_id.empty()) {
    throw std::invalid_argument(
        "an interactive transaction takes no request_id: each attempt needs a new one");
  }
}

InteractiveTransaction& AttemptLoop::begin_attempt() {
  Submission read_submission = commit_submission_;
  read_submission.kind = RequestKind::kProvisionalRead;
  if (counts_.attempt_count > 0) read_submission.delay = draw_backoff(counts_.attempt_count);
  ++counts_.attempt_count;
  return transaction_.emplace(
      attempt_.emplace(dispatcher_, read_submission, std::exchange(reused_values_, {})));
}

void AttemptLoop::end_attempt(const std::exception_ptr& exception, std::function<void()> on_end) {
  on_end_ = std::move(on_end);
  if (const std::optional<Result>& failure = attempt_->get_failure()) {
    if (is_rejected_or_invalid(*failure)) return validate_reads(*failure, nullptr);
    // An empty commit sends nothing, and continues on the dispatcher's thread.
    dispatcher_.submit_request({}, commit_submission_, {.on_final = [this, cause = *failure](const Result&) {
                                 end_without_effect(cause);
                               }});
  } else if (exception) {
    validate_reads({.outcome = Outcome::kAborted}, exception);
  } else {
    commit_attempt();
  }
}

void AttemptLoop::commit_attempt() {
  Transaction commit = attempt_->get_checks();
  const size_t check_count = commit.get_operation_count();
  commit.extend(attempt_->get_writes());
  Callbacks callbacks{
      .on_final = [this, check_count](const Result& result) { handle_commit_result(result, check_count); }};
  if (callbacks_.on_provisional || callbacks_.on_rollback) {
    // A provisional rejection is not reported, because it usually leads to another attempt.
    callbacks.on_provisional = [this](const Result& result) {
      has_provisional_answer_ = result.is_committed();
      if (has_provisional_answer_ && callbacks_.on_provisional) callbacks_.on_provisional(result);
    };
    callbacks.on_rollback = [this] {
      if (!std::exchange(has_provisional_answer_, false)) return;
      ++counts_.rollback_count;
      if (callbacks_.on_rollback) callbacks_.on_rollback();
    };
  }
  dispatcher_.submit_request(commit, commit_submission_, std::move(callbacks));
}

void AttemptLoop::handle_commit_result(Result result, size_t check_count) {
  counts_.send_count += result.counts.send_count;
  counts_.abort_count += result.counts.abort_count;
  counts_.refusal_count += result.counts.refusal_count;
  if (result.outcome == Outcome::kRejected) {
    if (result.failed_operation < check_count) return handle_conflict(result.failed_operation);
    result.failed_operation -= check_count;
  }
  // A rejection is ordered where its shard failed, so the checks on other shards may not have run.
  if (is_rejected_or_invalid(result)) return validate_reads(std::move(result), nullptr);
  if (!result.is_committed() && !attempt_->get_writes().has_writes()) return end_without_effect(result);
  end_loop(std::move(result));
}

void AttemptLoop::validate_reads(Result result, const std::exception_ptr& exception) {
  auto handle_validation = [this, result = std::move(result), exception](const Result& validation) {
    if (validation.outcome == Outcome::kRejected) return handle_conflict(validation.failed_operation);
    if (validation.outcome == Outcome::kInvalid) return end_loop(validation);
    if (!validation.is_committed()) return end_without_effect(validation);
    exception_ = exception;
    end_loop(result);
  };
  dispatcher_.submit_request(attempt_->get_checks(), commit_submission_,
                             {.on_final = std::move(handle_validation)});
}

void AttemptLoop::handle_conflict(size_t check_index) {
  // A key that conflicts twice in a row is read alone. Its value then does not age while a more distant one
  // is fetched. A conflict on any other key makes the next attempt read everything.
  const std::optional<Attempt::Key> key = attempt_->find_checked_key(check_index);
  if (key && key == conflict_key_) {
    reused_values_ = attempt_->take_observed_values();
    reused_values_.erase(*key);
  }
  conflict_key_ = key;
  if (commit_submission_.allow_resend && Clock::now() < commit_submission_.deadline) return notify_end();
  end_without_effect(
      {.abort_reason = AbortReason::kConflict, .message = "the values that the body read have changed"});
}

void AttemptLoop::end_without_effect(const Result& cause) {
  const bool had_conflict = cause.abort_reason == AbortReason::kNone && counts_.attempt_count > 1;
  end_loop({.outcome = Outcome::kAborted,
            .abort_reason = had_conflict ? AbortReason::kConflict : cause.abort_reason,
            .message = cause.message,
            .retry_after = cause.retry_after});
}

void AttemptLoop::end_loop(Result result) {
  result.counts = counts_;
  result_ = std::move(result);
  notify_end();
}

void AttemptLoop::notify_end() {
  // The callback may destroy this object.
  std::exchange(on_end_, {})();
}

}  // namespace tideline::client
