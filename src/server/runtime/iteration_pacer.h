// Limits the rate of a thread's iterations, so that under load it takes its inputs in batches.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tideline {

// A token bucket with one token per period. A lightly loaded thread always has a token and reacts at once. A
// busy one has none, and sleeps on a timer, which spares its producers the cost of waking it.
class IterationPacer {
 public:
  void record_iteration(Time start, Duration period) {
    next_start_ = std::clamp(next_start_, start - kBurst * period, start + period) + period;
  }

  // Returns when the next token is available.
  Time get_next_start() const { return next_start_; }

 private:
  // Enough for the iterations that one transaction causes in quick succession.
  static constexpr int kBurst = 6;

  Time next_start_;
};

}  // namespace tideline
