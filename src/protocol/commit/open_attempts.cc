#include "protocol/commit/open_attempts.h"

namespace tideline {
namespace {

// A conflict that outlasts its estimate is retried after 1 ms, 2 ms and so on, up to this power of two.
constexpr int kMaxBackoffExponent = 7;

}  // namespace

AttemptId OpenAttempts::open_attempt(std::string_view fields, SendProgress progress) {
  ++progress.attempt_count;
  attempts_.push_back({ArenaBytes<SendProgress>(fields), std::move(progress)});
  charge_.set_bytes(byte_count_ += fields.size());
  return {shard_, term_, first_sequence_ + attempts_.size() - 1};
}

std::optional<OpenAttempts::Retry> OpenAttempts::close_attempt(const AttemptId& id) {
  const uint64_t index = id.sequence - first_sequence_;
  if (id.origin_term != term_ || index >= attempts_.size() || attempts_[index].fields.get_view().empty())
    return std::nullopt;
  Retry attempt = std::move(attempts_[index]);
  charge_.set_bytes(byte_count_ -= attempt.fields.get_view().size());
  for (; !attempts_.empty() && attempts_.front().fields.get_view().empty(); ++first_sequence_)
    attempts_.pop_front();
  return attempt;
}

void OpenAttempts::report_answer(const Attempt& attempt, const Answer& answer,
                                 const DependencyVector& dependencies) {
  close_attempt(attempt.id);
  context_.outbox.send_report(attempt.send, answer, dependencies);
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
  queue_retry(std::move(*retry));
}

}  // namespace tideline
