// Limits the rate of a thread's iterations, so that under load it takes its inputs in batches.
#pragma once

#include <algorithm>
#include <thread>

#include "base/clock.h"

namespace tideline {

// A token bucket with one token per period. A lightly loaded thread always has a token and reacts at once. A
// busy one has none, and sleeps on a timer, which spares its producers the cost of waking it.
class IterationPacer {
 public:
  explicit IterationPacer(Duration period) : period_(period) {}

  void record_iteration(Time start) {
    next_start_ = std::max(next_start_, start - kBurst * period_) + period_;
  }

  // Returns when the next token is available.
  Time get_next_start() const { return next_start_; }

  // Returns false if a token was available without sleeping.
  bool sleep_until_next_iteration() const {
    if (read_monotonic_clock() >= next_start_) return false;
    std::this_thread::sleep_until(next_start_);
    return true;
  }

 private:
  // Enough for the iterations that one transaction causes in quick succession.
  static constexpr int kBurst = 6;

  Duration period_;
  Time next_start_;
};

}  // namespace tideline
