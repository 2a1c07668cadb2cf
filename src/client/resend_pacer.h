// Decides whether and when a refused request is resent. The backlog of a burst waits, and is resent at the
// pace of the cluster's confirmations. A backlog that keeps growing is the surplus of an overload, and ends.
// journal/decisions/backlog-in-clients.md has the reasons. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstddef>

#include "client/clock.h"

namespace tideline::client {

class ResendPacer {
 public:
  // So few requests are no backlog.
  static constexpr size_t kMaxExemptRequestCount = 256;

  explicit ResendPacer(size_t resend_budget) : resend_budget_(resend_budget) {}

  void record_confirmation() {
    credit_ = std::min(credit_ + 1, kMaxCredit);
    ++confirmation_count_;
    ++window_growth_;
  }

  // `waiting_count` of the client's `unfinished_count` requests wait for a resend, or for their first send.
  void record_refusal(size_t waiting_count, size_t unfinished_count, Clock::time_point now) {
    credit_ = std::max(credit_ - kRefusalCost, -kMaxCredit);
    window_growth_ = 0;
    const bool has_backlog = waiting_count > kMaxExemptRequestCount;
    if (is_overloaded(now)) {
      renewal_end_ = now + kRenewalTime;
    } else if (!has_backlog || now >= hold_end_) {
      peak_count_ = confirmation_count_ = 0;
      has_long_wait_ = now < renewal_end_;
      growth_count_ = has_long_wait_ ? kMaxGrowthCount - 2 * kLargeGrowthWeight : 0;
    }
    hold_end_ = now + kOverloadHoldTime;
    // Without any confirmation, it is an outage, whose backlog waits.
    if (!has_backlog || confirmation_count_ == 0 || resend_budget_ >= kMinUnlimitedBudget) return;
    // A caller that bounds its unfinished requests sets no new peak, which hides growth near the budget.
    if (unfinished_count <= peak_count_ && waiting_count < resend_budget_ / 2) return;
    peak_count_ = unfinished_count;
    if (now < next_growth_time_) return;
    next_growth_time_ = now + kGrowthInterval;
    // The backlog of one slow shard or node is small beside the confirmations, and waits longer.
    growth_count_ +=
        2 * waiting_count >= std::min(confirmation_count_, resend_budget_) ? kLargeGrowthWeight : 1;
  }

  // These return whether a refused request without effect must end: the first for one that waits already, and
  // the second for a further one.
  bool check_lateness(Clock::time_point start_time, Clock::time_point deadline, Clock::time_point now) {
    has_long_wait_ |= now - start_time >= kLongWait;
    // A later resend would probably execute but time out, which turns a certain failure into an unknown
    // outcome.
    return is_overloaded(now) ||
           deadline - now < std::min<Clock::duration>(std::chrono::seconds(1), (deadline - start_time) / 4);
  }
  bool exceeds_budget(size_t waiting_count, size_t unfinished_count, Clock::time_point now) const {
    return (waiting_count >= resend_budget_ || is_overloaded(now)) &&
           unfinished_count > kMaxExemptRequestCount;
  }
  // The same for a request without effect that waits for its stream. It needs has_recent_refusal.
  bool check_queue_lateness(Clock::time_point start_time, Clock::time_point now) {
    has_long_wait_ |= now - start_time >= kLongWait;
    return is_overloaded(now) && now - start_time >= kMaxOverloadQueueDelay;
  }
  // Returns whether new sends must wait for a stream whose unanswered writes span `unread_duration`. In its
  // buffers, a backlog could neither be counted nor ended.
  bool should_pause_stream(Clock::duration unread_duration, size_t unfinished_count,
                           Clock::time_point now) const {
    return has_recent_refusal(now) && unfinished_count > kMaxExemptRequestCount &&
           resend_budget_ < kMinUnlimitedBudget &&
           unread_duration > (is_overloaded(now) ? kMaxOverloadUnreadDuration : kMaxUnreadDuration);
  }
  bool has_recent_refusal(Clock::time_point now) const { return now < hold_end_; }
  bool is_overloaded(Clock::time_point now) const {
    return growth_count_ > kMaxGrowthCount && has_long_wait_ && has_recent_refusal(now);
  }

  // Returns whether a refused request may be resent now, beside `in_flight_count` requests.
  bool permit_resend(size_t in_flight_count) {
    if (credit_ <= 0) return in_flight_count < kMaxExemptRequestCount + window_growth_;
    --credit_;
    return true;
  }

 private:
  static constexpr int kMaxCredit = 1024;
  // Resends pause while more than a fifth of the sends are refused.
  static constexpr int kRefusalCost = 4;
  // An interval in which the backlog grows counts 1, or kLargeGrowthWeight if the backlog is large. An
  // overload begins once the count exceeds kMaxGrowthCount, which takes 3 to 12 s, and a request has waited
  // for kLongWait. It ends after kOverloadHoldTime without a refusal.
  static constexpr Clock::duration kGrowthInterval = std::chrono::milliseconds(250);
  static constexpr size_t kLargeGrowthWeight = 4;
  static constexpr size_t kMaxGrowthCount = 48;
  static constexpr Clock::duration kLongWait = std::chrono::seconds(2);
  static constexpr Clock::duration kOverloadHoldTime = std::chrono::milliseconds(500);
  // A shorter wait for the stream is normal between two writes.
  static constexpr Clock::duration kMaxOverloadQueueDelay = std::chrono::milliseconds(50);
  // The first exceeds the time of a first answer from any site. In an overload, refusals answer sooner.
  static constexpr Clock::duration kMaxUnreadDuration = std::chrono::milliseconds(500);
  static constexpr Clock::duration kMaxOverloadUnreadDuration = std::chrono::milliseconds(100);
  // A pause of the refusals may not have been its end, so for this long after an overload, growth for 0.5 s
  // renews it.
  static constexpr Clock::duration kRenewalTime = std::chrono::seconds(3);
  // With such a budget, the caller prefers to wait in an overload too.
  static constexpr size_t kMinUnlimitedBudget = 1'000'000;

  const size_t resend_budget_;
  int credit_ = kMaxCredit;
  // Confirmations since the last refusal. Each permits one more request in flight without credit. Credit
  // alone only replaces a request, so without new arrivals a backlog would drain at a constant rate.
  size_t window_growth_ = 0;
  // Since the backlog began: the most unfinished requests, the confirmations, and the count of growth.
  size_t peak_count_ = 0;
  size_t confirmation_count_ = 0;
  size_t growth_count_ = 0;
  bool has_long_wait_ = false;
  Clock::time_point next_growth_time_;
  Clock::time_point hold_end_;
  Clock::time_point renewal_end_;
};

}  // namespace tideline::client
