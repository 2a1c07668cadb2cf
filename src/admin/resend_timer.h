// Says when to repeat a request that may have been lost. The interval doubles, so that slow work completes.
#pragma once

#include "base/clock.h"

namespace tideline {

class ResendTimer {
 public:
  bool is_due() const { return read_monotonic_clock() >= next_time_; }
  void record_send() {
    next_time_ = read_monotonic_clock() + interval_;
    interval_ *= 2;
  }

 private:
  Time next_time_;
  Duration interval_ = std::chrono::seconds(1);
};

}  // namespace tideline
