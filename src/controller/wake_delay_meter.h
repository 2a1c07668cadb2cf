// A moving average of how late a sleeping thread wakes. That is high on a machine that lacks CPU time,
// whether through steal time, a quota or other programs. Unlike a worker's delay, it does not follow a busy
// shard.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tideline {

class WakeDelayMeter {
 public:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(20);

  void record_sample(Duration delay) {
    average_ += (std::clamp(delay, Duration(0), kMaxSample) - average_) / kAverageLength;
  }
  Duration get_average() const { return std::chrono::duration_cast<Duration>(average_); }

 private:
  // One long pause is no sign of a slow machine.
  static constexpr Duration kMaxSample = std::chrono::milliseconds(100);
  static constexpr int kAverageLength = 64;

  std::chrono::duration<double, Duration::period> average_{0};
};

}  // namespace tideline
