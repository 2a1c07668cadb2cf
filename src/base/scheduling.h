// Hints to the kernel's scheduler.
#pragma once

#include "base/time.h"

namespace tideline {

// A thread that only passes on inputs and outputs runs for about this long after each wake-up.
constexpr Duration kIoTimeSlice = std::chrono::microseconds(100);

// Sets the calling thread's time slice, but not its share of the CPU. When it wakes, a thread preempts one
// with a longer slice. Linux ignores it before 6.12.
void set_time_slice(Duration slice);

}  // namespace tideline
