#include "client/attempt_loop.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "client/body_exception.h"
#include "client/denial.h"
#include "client/id_rejection.h"
#include "client/operation_encoder.h"
#include "client/rejected_write.h"
#include "model/limits.h"

namespace tideline::client {
namespace {

// Most conflicts are accidents that a second attempt escapes, so it delays no other writer.
constexpr uint32_t kAttemptsWithoutIntents = 2;

// Whether the request failed because of its contents, which may derive from inconsistent reads.
bool is_rejected_or_invalid(const Result& result) {
  return result.outcome == Outcome::kRejected || result.outcome == Outcome::kInvalid;
}

}  // namespace

AttemptLoop::AttemptLoop(Dispatcher& dispatcher, const RequestOptions& options, Callbacks callbacks)
    : dispatcher_(dispatcher),
      commit_submission_(dispatcher.make_submission(RequestKind::kInteractiveCommit,
                                                    {.timeout = options.timeout,
                                                     .allow_resend = options.allow_resend,
                                                     .id_scope = options.id_scope,
                                                     .request_time = options.request_time})),
      request_id_(options.request_id),
      id_partition_(options.id_partition),
      token_(std::make_unique<std::string>(options.token)),
      callbacks_(std::move(callbacks)) {
  commit_submission_.token = *token_;
  if (has_request_id() && id_partition_.empty()) {
    throw std::invalid_argument(
        "an interactive transaction with a request_id needs an id_partition, because each run of its body "
        "may use other partitions");
  }
}

std::string AttemptLoop::get_guard_item() const { return std::string(kGuardItemPrefix) + request_id_; }

Submission AttemptLoop::make_write_submission(bool discards_rejection) const {
  Submission submission = commit_submission_;
  submission.request_id = request_id_;
  submission.id_partition = id_partition_;
  submission.discards_rejection = discards_rejection;
  return submission;
}

InteractiveTransaction& AttemptLoop::begin_attempt() {
  const bool intends_to_write = counts_.attempt_count >= kAttemptsWithoutIntents;
  if (intends_to_write)
    commit_submission_.age = start_time_.time_since_epoch() / std::chrono::microseconds(1);
  Submission read_submission = commit_submission_;
  read_submission.intends_to_write = intends_to_write;
  read_submission.kind = RequestKind::kProvisionalRead;
  if (counts_.attempt_count > 0) read_submission.delay = draw_backoff(counts_.attempt_count);
  ++counts_.attempt_count;
  Attempt& attempt = attempt_.emplace(dispatcher_, read_submission, std::exchange(reused_values_, {}));
  if (id_conflict_) attempt.replay_reads(id_conflict_->stored_result->reads);
  // The first operation's partition stores the id too. Any other than id_partition could hold the same id of
  // an unrelated request.
  if (has_request_id()) attempt.get_checks().check_absent(id_partition_, get_guard_item());
  return transaction_.emplace(attempt);
}

void AttemptLoop::end_attempt(const std::exception_ptr& exception, std::function<void()> on_end) {
  on_end_ = std::move(on_end);
  std::optional<Result> failure = attempt_->get_failure();
  body_error_ = has_request_id() && !failure && exception && !is_decline(exception) ? exception : nullptr;
  // The reads of a replay need no validation.
  if (id_conflict_ && body_error_) failure.emplace();
  if (id_conflict_ && !body_error_) {
    end_replay(exception || failure);
  } else if (failure) {
    if (failure->outcome == Outcome::kRejected && attempt_->has_reads()) return validate_rejected_read();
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

Transaction AttemptLoop::make_commit() {
  Transaction commit = attempt_->get_checks();
  if (has_request_id()) commit.extend(attempt_->get_recording_reads());
  first_write_index_ = static_cast<uint32_t>(commit.get_operation_count());
  commit.extend(attempt_->get_writes());
  // A node checks and stores the id only of a transaction that writes.
  if (has_request_id() && !commit.has_writes()) commit.remove(id_partition_, get_guard_item());
  return commit;
}

void AttemptLoop::commit_attempt(const Result* confirmed_rejection) {
  const bool stores_rejection = confirmed_rejection != nullptr;
  Submission submission = make_write_submission(has_request_id() && !stores_rejection);
  if (stores_rejection) {
    submission.reject_reason = confirmed_rejection->reject_reason;
    submission.failed_operation = first_write_index_ + confirmed_rejection->failed_operation;
  }
  Callbacks callbacks{.on_final = [this, stores_rejection](const Result& result) {
    handle_commit_result(result, stores_rejection);
  }};
  if (callbacks_.on_provisional || callbacks_.on_rollback) {
    // A provisional rejection is not reported, because it usually leads to another attempt.
    callbacks.on_provisional = [this](Result result) {
      result.reads.clear();
      has_provisional_answer_ = result.is_committed();
      if (has_provisional_answer_ && callbacks_.on_provisional) callbacks_.on_provisional(result);
    };
    callbacks.on_rollback = [this] {
      if (!std::exchange(has_provisional_answer_, false)) return;
      ++counts_.rollback_count;
      if (callbacks_.on_rollback) callbacks_.on_rollback();
    };
  }
  dispatcher_.submit_request(make_commit(), submission, std::move(callbacks));
}

void AttemptLoop::handle_commit_result(Result result, bool stores_rejection) {
  counts_.send_count += result.counts.send_count;
  counts_.abort_count += result.counts.abort_count;
  counts_.refusal_count += result.counts.refusal_count;
  if (has_request_id() && result.outcome == Outcome::kIdConflict) return handle_id_conflict(result);
  if (result.outcome == Outcome::kRejected) {
    const bool is_stored = stores_rejection || (has_request_id() && result.is_duplicate);
    if (result.failed_operation < first_write_index_ && !is_stored)
      return handle_conflict(result.failed_operation);
    result.failed_operation -= std::min(first_write_index_, result.failed_operation);
    if (is_stored) return end_loop(std::move(result));
  }
  // A rejection is ordered where its shard failed, so the checks on other shards may not have run.
  if (is_rejected_or_invalid(result)) return validate_reads(std::move(result), nullptr);
  if (result.outcome == Outcome::kExpired) return end_loop(std::move(result));
  if (!result.is_committed() && !attempt_->get_writes().has_writes()) return end_without_effect(result);
  end_loop(std::move(result));
}

void AttemptLoop::validate_reads(Result result, const std::exception_ptr& exception) {
  const bool is_rejected_commit = result.outcome == Outcome::kRejected && !attempt_->get_failure();
  Transaction checks = attempt_->get_checks();
  const size_t check_count = checks.get_operation_count();
  // The checks may have been false when the write failed. So it must also fail at the point where they hold.
  std::optional<RejectedWrite> write;
  if (is_rejected_commit && attempt_->has_reads())
    write = RejectedWrite::find_write(attempt_->get_writes(), result);
  if (write) checks.get(write->get_operation().partition(), write->get_operation().item());
  auto handle_validation = [=, this, result = std::move(result)](const Result& validation) {
    if (validation.outcome == Outcome::kRejected) return handle_conflict(validation.failed_operation);
    if (validation.outcome == Outcome::kInvalid) return end_with_failure(validation, nullptr);
    if (!validation.is_committed()) return end_without_effect(validation);
    if (write && (validation.reads.empty() || !write->fails_on(validation.reads.back().value)))
      return handle_conflict(check_count);
    // With the commit's operations, a repeat of the call finds the rejection as its duplicate.
    if (has_request_id() && is_rejected_commit && commit_submission_.allow_resend)
      return commit_attempt(&result);
    end_with_failure(result, exception);
  };
  dispatcher_.submit_request(checks, commit_submission_, {.on_final = std::move(handle_validation)});
}

// A strict rejection says nothing about the checks on other shards. A snapshot evaluates all at one point,
// and names the first operation that fails.
void AttemptLoop::validate_rejected_read() {
  Transaction operations = attempt_->get_checks();
  const size_t check_count = operations.get_operation_count();
  operations.extend(attempt_->get_failed_read());
  Submission submission = commit_submission_;
  submission.read_mode = v1::ReadOptions::FRESH;
  auto handle_validation = [this, check_count](const Result& validation) {
    if (validation.is_snapshot()) return handle_conflict(check_count);
    if (validation.outcome == Outcome::kInvalid) return end_with_failure(validation, nullptr);
    if (validation.outcome != Outcome::kRejected) return end_without_effect(validation);
    if (validation.failed_operation < check_count) return handle_conflict(validation.failed_operation);
    end_with_failure(attempt_->get_failure().value(), nullptr);
  };
  dispatcher_.submit_request(operations, submission, {.on_final = std::move(handle_validation)});
}

void AttemptLoop::end_with_failure(Result result, const std::exception_ptr& exception) {
  if (body_error_) return look_up_outcome();
  if (!has_request_id()) {
    exception_ = exception;
    return end_loop(std::move(result));
  }
  // The request may commit once the caller has the grant.
  if (is_denial(result)) return end_without_effect(result);
  reject_request_id(result, exception, /*stores_where_read=*/true);
}

void AttemptLoop::reject_request_id(const Result& result, const std::exception_ptr& exception,
                                    bool stores_where_read) {
  const RejectReason own_reason =
      result.outcome == Outcome::kRejected ? result.reject_reason : RejectReason::kCheckFailed;
  auto handle_rejection = [=, this](Result rejection) {
    // The caller may have only a read grant for a partition.
    if (stores_where_read && is_denial(rejection)) return reject_request_id(result, exception, false);
    if (rejection.outcome == Outcome::kIdConflict) return handle_id_conflict(rejection);
    if (rejection.outcome != Outcome::kRejected) return end_loop(rejection);
    rejection.is_from_other_run = rejection.reject_reason != own_reason;
    if (!rejection.is_from_other_run) exception_ = exception;
    end_loop(exception || rejection.is_from_other_run ? rejection : result);
  };
  Submission submission = make_write_submission(/*discards_rejection=*/false);
  submission.reject_reason = own_reason;
  dispatcher_.submit_request(make_id_rejection(id_partition_, *attempt_, stores_where_read), submission,
                             {.on_final = std::move(handle_rejection)});
}

void AttemptLoop::look_up_outcome() {
  auto handle_outcome = [this](const Result& stored) {
    if (!stored.is_committed() && stored.outcome != Outcome::kRejected) return end_without_effect({});
    handle_id_conflict({.outcome = Outcome::kIdConflict,
                        .id_partition = id_partition_,
                        .message = kIdConflictMessage,
                        .stored_result = std::make_shared<Result>(stored),
                        .token = stored.token});
  };
  Submission submission = commit_submission_;
  submission.kind = RequestKind::kLookUp;
  submission.request_id = request_id_;
  dispatcher_.submit_request(make_look_up(id_partition_, request_id_), submission,
                             {.on_final = std::move(handle_outcome)});
}

void AttemptLoop::end_replay(bool has_body_failed) {
  auto handle_comparison = [this, has_body_failed](Result result) {
    if (has_body_failed || (!result.is_committed() && result.outcome != Outcome::kUnknown))
      return end_loop(*id_conflict_);
    result.is_from_other_run = result.is_committed();
    end_loop(std::move(result));
  };
  // The id is taken, so the commit has no effect. An empty one only continues on the dispatcher's thread.
  dispatcher_.submit_request(has_body_failed ? Transaction() : make_commit(),
                             make_write_submission(/*discards_rejection=*/true),
                             {.on_final = std::move(handle_comparison)});
}

void AttemptLoop::handle_id_conflict(const Result& conflict) {
  // An outcome that id_partition does not store may be that of another payer.
  if (!conflict.stored_result || conflict.id_partition != id_partition_) return end_loop(conflict);
  if (conflict.stored_result->is_committed()) {
    id_conflict_ = conflict;
    return notify_end();
  }
  Result result = *conflict.stored_result;
  result.is_from_other_run = true;
  result.failed_operation = 0;
  end_loop(std::move(result));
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
  const bool had_conflict =
      !body_error_ && cause.abort_reason == AbortReason::kNone && counts_.attempt_count > 1;
  // Another call with the caller's request id may have committed.
  end_loop({.outcome = has_request_id() ? Outcome::kUnknown : Outcome::kAborted,
            .abort_reason = had_conflict ? AbortReason::kConflict : cause.abort_reason,
            .cause = cause.cause,
            .message = body_error_ ? describe_exception(body_error_) : cause.message,
            .retry_after = cause.retry_after,
            .exception = body_error_});
}

void AttemptLoop::end_loop(Result result) {
  result.counts = counts_;
  result.reads.clear();
  if (has_request_id()) {
    result.request_id = request_id_;
    if (result.outcome != Outcome::kIdConflict) result.id_partition = id_partition_;
  }
  result_ = std::move(result);
  notify_end();
}

void AttemptLoop::notify_end() {
  // The callback may destroy this object.
  std::exchange(on_end_, {})();
}

}  // namespace tideline::client
