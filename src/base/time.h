#pragma once

#include <chrono>

namespace tideline {

using Duration = std::chrono::microseconds;
// A monotonic time. Values from different nodes are not comparable.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

}  // namespace tideline
