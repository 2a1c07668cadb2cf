// How late a worker's heartbeats run, which is high if it lacks CPU time. Leaders compare it with that of
// their followers.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tideline {

class HeartbeatDelay {
 public:
  // A leader leaves a worker with this delay, and returns once it is a quarter as high.
  static constexpr Duration kSlowDelay = std::chrono::milliseconds(40);

  void add_sample(Duration delay) { average_ += (delay - average_) / kAverageLength; }
  Duration get_average() const { return average_; }

  // A worker may be fast only because its leaders have left. So it reports kSlowDelay for a while after a
  // handover, and for twice as long each time that it is slow again soon.
  void record_slow_handover(Time now) {
    if (now < penalty_end_) return;
    const bool is_repeated = now < penalty_end_ + kMaxPenalty;
    penalty_ = is_repeated ? std::min(2 * penalty_, kMaxPenalty) : kMinPenalty;
    penalty_end_ = now + penalty_;
  }
  Duration get_reported_delay(Time now) const {
    return now < penalty_end_ ? std::max(average_, kSlowDelay) : average_;
  }

 private:
  static constexpr int kAverageLength = 16;
  static constexpr Duration kMinPenalty = std::chrono::seconds(4);
  static constexpr Duration kMaxPenalty = std::chrono::seconds(64);

  Duration average_{0};
  Duration penalty_{0};
  Time penalty_end_ = Time::min();
};

}  // namespace tideline
