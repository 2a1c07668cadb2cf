// How late a worker's timers run at worst between two heartbeats, which is high if it lacks CPU time. Leaders
// compare it with that of their followers.
#pragma once

#include <algorithm>
#include <utility>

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

  // The same for a leader that is already late. Its lower limits keep a delay near the first ones from ending
  // the impairment before the handover starts.
  static bool is_still_slower(Duration delay, Duration other_delay) {
    return delay > kSlowDelay / 2 && delay > 4 * other_delay;
  }

  // True if a leader with `other_delay` must not return to a home with `delay`. The limits are below those of
  // is_still_slower, or the leader would soon leave again.
  static bool prevents_return(Duration delay, Duration other_delay) {
    return is_much_slower(delay, other_delay, kSlowDelay / 4) ||
           (delay > kSlowDelay / 2 && delay > 2 * other_delay);
  }

  // The heartbeats alone would miss pauses with their own period, such as those of a cgroup's CPU quota.
  void record_iteration(Time now) {
    if (now > deadline_) max_delay_ = std::max(max_delay_, now - deadline_);
  }
  void set_deadline(Time deadline) { deadline_ = deadline; }
  // The limit of one `interval` keeps one long pause from counting as a slow worker.
  void finish_interval(Duration interval) {
    average_ += (std::min(std::exchange(max_delay_, Duration(0)), interval) - average_) / kAverageLength;
  }
  Duration get_average() const { return average_; }

 private:
  static constexpr int kAverageLength = 16;

  Time deadline_ = Time::max();
  Duration max_delay_{0};
  Duration average_{0};
};

}  // namespace tideline
