#include "server/frontend/resend_schedule.h"

#include <algorithm>

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kMaxBackoffExponent = 8;
constexpr Duration kMaxClientJitter = 25ms;
// Faster aborts lengthen the delay of the clients' resends, by up to kMaxClientBackoff.
constexpr Duration kClientResendInterval = 50us;
constexpr Duration kMaxClientBackoff = 200ms;

// An overload is not among these, because a waiting send keeps its memory. For the other causes, another node
// may do better.
bool is_resolved_by_resend(Cause cause) {
  const AbortReason reason = get_abort_reason(cause);
  return reason == AbortReason::kConflict || reason == AbortReason::kRolledBack ||
         cause == Cause::kLeaderChanged;
}

}  // namespace

bool ResendSchedule::try_schedule(const Resend& resend, uint32_t abort_count, Time deadline, Time now) {
  if (!is_resolved_by_resend(resend.cause)) return false;
  const Duration max_backoff = 1ms * (1 << std::min(abort_count, kMaxBackoffExponent));
  const Time time = now + draw_duration(max_backoff / 4, max_backoff);
  if (time >= deadline) return false;
  resends_.emplace(time, resend);
  return true;
}

std::optional<ResendSchedule::Resend> ResendSchedule::take_due_resend(Time time) {
  if (resends_.empty() || get_next_time() > time) return std::nullopt;
  return resends_.extract(resends_.begin()).mapped();
}

uint32_t ResendSchedule::draw_retry_after_ms(Cause cause, Time now) {
  client_resend_time_ = std::clamp(client_resend_time_ + kClientResendInterval, now, now + kMaxClientBackoff);
  const Duration backoff = client_resend_time_ - now + draw_duration(1ms, kMaxClientJitter);
  return get_retry_after_ms(cause) + static_cast<uint32_t>(backoff / 1ms);
}

Duration ResendSchedule::draw_duration(Duration min, Duration max) {
  return Duration(std::uniform_int_distribution(min.count(), max.count())(generator_));
}

}  // namespace tideline
