#include "protocol/commit/open_attempts.h"

#include "base/check.h"

namespace tideline {
namespace {

// A conflict that outlasts its estimate is retried after 1 ms, 2 ms and so on, up to this power of two.
constexpr int kMaxBackoffExponent = 7;

}  // namespace

AttemptId OpenAttempts::open_attempt(std::string_view fields, SendProgress progress) {
  ++progress.attempt_count;
  attempts_.insert_record(++last_sequence_, {ArenaBytes<SendProgress>(fields), std::move(progress)});
  charge_.set_bytes(byte_count_ += fields.size());
  return {shard_, term_, last_sequence_};
}

std::optional<OpenAttempts::Retry> OpenAttempts::close_attempt(const AttemptId& id) {
  Retry* open_attempt = find_attempt(id);
  if (open_attempt == nullptr) return std::nullopt;
  Retry attempt = std::move(*open_attempt);
  erase_attempt(id, attempt.fields.get_view().size());
  return attempt;
}

void OpenAttempts::erase_attempt(const AttemptId& id, size_t field_bytes) {
  attempts_.erase_record(id.sequence);
  charge_.set_bytes(byte_count_ -= field_bytes);
}

void OpenAttempts::return_send(std::string_view fields, const SendProgress& progress) {
  Submit submit;
  TIDELINE_CHECK(decode(fields, submit));
  const std::string verdict =
      progress.has_provisional_answer ? encode(progress.get_provisional_verdict()) : "";
  submit.provisional_verdict = verdict;
  context_.outbox.send_to_gateway(submit.send, ReturnedSubmit{submit});
}

void OpenAttempts::return_open_sends() {
  attempts_.visit_all([&](uint64_t /*sequence*/, const Retry& attempt) {
    return_send(attempt.fields.get_view(), attempt.progress);
  });
}

size_t OpenAttempts::get_attempt_bytes(const AttemptId& id) {
  const Retry* attempt = find_attempt(id);
  return attempt == nullptr ? 0 : attempt->fields.get_view().size();
}

void OpenAttempts::report_answer(const Attempt& attempt, const Answer& answer,
                                 const DependencyVector& dependencies, uint16_t proof_count) {
  if (const Retry* open_attempt = find_attempt(attempt.id))
    erase_attempt(attempt.id, open_attempt->fields.get_view().size());
  context_.reporter.send_report(attempt.send,
                                {attempt.send.id, answer, dependencies, {proof_count, attempt.id}});
}

void OpenAttempts::report_abort(const Attempt& attempt, const PieceAbort& abort) {
  std::optional<Retry> retry = close_attempt(attempt.id);
  if (!retry.has_value() || abort.cause != Cause::kLockConflict)
    return context_.outbox.report_abort(attempt.send, abort.cause);
  const Duration backoff =
      std::chrono::milliseconds(1 << std::min(retry->progress.attempt_count - 1, kMaxBackoffExponent));
  retry->start_time = context_.clock.now + std::max(abort.conflict_duration, backoff);
  if (retry->start_time >= retry->progress.deadline)
    return context_.outbox.report_abort(attempt.send, abort.cause);
  ++context_.counters.retried_attempts;
  const Time arrival_time = retry->progress.deadline - context_.options.lock_timeout;
  if (const Duration delay = retry->start_time - arrival_time;
      delay >= context_.options.get_min_reported_wait()) {
    context_.reporter.report_wait(attempt.send, shard_,
                                  {.cause = WaitCause::kRetry,
                                   .duration_us = static_cast<uint64_t>(delay.count()),
                                   .repeat_count = retry->progress.attempt_count});
  }
  queue_retry(std::move(*retry));
}

}  // namespace tideline
