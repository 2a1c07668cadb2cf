#pragma once

#include <algorithm>

#include "base/time.h"

namespace tideline::net {

// A token bucket that holds `burst_count` events, and regains one in each `interval`.
class RateLimiter {
 public:
  explicit RateLimiter(Duration interval, int burst_count = 1)
      : interval_(interval), burst_duration_((burst_count - 1) * interval) {}

  bool admit_event(Time now) {
    if (now < next_time_) return false;
    next_time_ = std::max(next_time_, now - burst_duration_) + interval_;
    return true;
  }

  // Counts the event that was just admitted as `duration`, if that is more than the interval.
  void extend_last_event(Duration duration) { next_time_ += std::max(duration - interval_, Duration(0)); }

 private:
  Duration interval_;
  Duration burst_duration_;
  Time next_time_ = Time::min();
};

// Limits a log message that datagrams can cause.
struct LogThrottle : RateLimiter {
  LogThrottle() : RateLimiter(std::chrono::seconds(10)) {}
};

}  // namespace tideline::net
