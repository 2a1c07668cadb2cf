// Paces the resends of refused requests by the cluster's confirmations, so that a backlog uses only spare
// capacity. journal/decisions/backlog-in-clients.md has the reasons. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstddef>

#include "client/clock.h"

namespace tideline::client {

class ResendPacer {
 public:
  // So few requests are no backlog.
  static constexpr size_t kMaxExemptRequestCount = 256;

  // A later resend would probably execute but time out, which turns a certain failure into an unknown
  // outcome.
  static Clock::time_point get_last_resend_time(Clock::time_point start_time, Clock::time_point deadline) {
    return deadline - std::min<Clock::duration>(std::chrono::seconds(1), (deadline - start_time) / 4);
  }

  void record_confirmation() { credit_ = std::min(credit_ + 1, kMaxCredit); }
  void record_refusal() { credit_ = std::max(credit_ - kRefusalCost, -kMaxCredit); }

  // Returns whether a refused request may be resent now, beside `in_flight_count` requests.
  bool permit_resend(size_t in_flight_count) {
    if (credit_ <= 0) return in_flight_count < kMaxExemptRequestCount;
    --credit_;
    return true;
  }

 private:
  static constexpr int kMaxCredit = 1024;
  // Resends pause while more than about 3% of the sends are refused.
  static constexpr int kRefusalCost = 32;

  int credit_ = kMaxCredit;
};

}  // namespace tideline::client
