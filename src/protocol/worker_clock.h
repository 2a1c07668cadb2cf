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

  Time now;
  // In microseconds since the Unix epoch.
  uint64_t wall_clock = 0;
  // From ElapsedClock: it never runs slower than real time, whereas `now` may.
  Duration elapsed_time{0};
  Time next_wakeup = Time::max();
};

}  // namespace tideline
