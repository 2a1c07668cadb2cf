// How late a worker's heartbeats run, which is high if it lacks CPU time. Leaders compare it with that of
// their followers.
#pragma once

#include "base/time.h"

namespace tideline {

class HeartbeatDelay {
 public:
  // A leader leaves a worker with this delay, and returns once it is a quarter as high.
  static constexpr Duration kSlowDelay = std::chrono::milliseconds(40);

  // True if `delay` exceeds `min_delay` and is far above `other_delay`. A handover gains nothing if both
  // workers are slow, as in an overload of the whole cluster.
  static bool is_much_slower(Duration delay, Duration other_delay, Duration min_delay = kSlowDelay) {
    return delay > min_delay && delay > 8 * other_delay;
  }

  void add_sample(Duration delay) { average_ += (delay - average_) / kAverageLength; }
  Duration get_average() const { return average_; }

 private:
  static constexpr int kAverageLength = 16;

  Duration average_{0};
};

}  // namespace tideline
