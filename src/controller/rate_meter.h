// A moving average of the rate at which a counter grows.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace tideline {

class RateMeter {
 public:
  // A counter that has decreased was reset, and that interval is skipped.
  void record_sample(uint64_t count, Time now) {
    if (last_time_ && count >= last_count_) {
      const std::chrono::duration<double> interval = now - *last_time_;
      const double decay = std::exp(-interval / kTimeConstant);
      weighted_count_ = weighted_count_ * decay + static_cast<double>(count - last_count_);
      weighted_seconds_ = weighted_seconds_ * decay + interval.count();
    }
    last_count_ = count;
    last_time_ = now;
  }

  // Per second.
  uint64_t get_rate() const {
    return weighted_seconds_ > 0 ? static_cast<uint64_t>(weighted_count_ / weighted_seconds_) : 0;
  }

 private:
  static constexpr Duration kTimeConstant = std::chrono::minutes(2);

  uint64_t last_count_ = 0;
  std::optional<Time> last_time_;
  double weighted_count_ = 0;
  double weighted_seconds_ = 0;
};

}  // namespace tideline
