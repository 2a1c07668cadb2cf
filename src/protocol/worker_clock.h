// A worker's time during one iteration, and the time at which it needs the next one.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tideline {

struct WorkerClock {
  // Asks for an iteration at `deadline` or earlier. A request lasts for one iteration.
  void request_wakeup(Time deadline) { next_wakeup = std::min(next_wakeup, deadline); }
  // Returns true if `deadline` has passed, and otherwise requests a wakeup for it.
  bool is_due(Time deadline) {
    if (deadline > now) request_wakeup(deadline);
    return deadline <= now;
  }

  // Returns the lowest clock that a new stamp may have.
  uint64_t get_min_stamp_clock() const { return std::max(wall_clock, highest_stamp_clock + 1); }
  void record_own_stamp(uint64_t clock) {
    highest_stamp_clock = clock;
    has_unannounced_stamp = true;
  }

  Time now;
  // In microseconds since the Unix epoch.
  uint64_t wall_clock = 0;
  // `wall_clock` is within its documented bound of the cluster time. Otherwise it may be any amount too low.
  bool is_wall_clock_bounded = false;
  // From ClusterClock::get_attested_clock.
  uint64_t attested_clock = 0;
  // From ElapsedClock: it never runs slower than real time, whereas `now` may.
  Duration elapsed_time{0};
  // Among the stamps that this worker has created, or heard of in a StampAnnouncement.
  uint64_t highest_stamp_clock = 0;
  // This worker has created a stamp since its last StampAnnouncement.
  bool has_unannounced_stamp = false;
  Time next_wakeup = Time::max();
};

}  // namespace tideline
