// The clocks of the machine. The protocol core must not read them: it is given the time.
#pragma once

#include "base/time.h"

namespace tideline {

inline Time read_monotonic_clock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

// Returns the time since the Unix epoch. It may jump in either direction.
inline Duration read_wall_clock() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace tideline
