// Counts elapsed time so that an interval is never measured too short. The protocol core must not read it.
#pragma once

#include <algorithm>
#include <ctime>

#include "base/time.h"

namespace tideline {

// CLOCK_BOOTTIME counts a suspend, but a time daemon slows it by up to 10% while it corrects the time of day.
// CLOCK_MONOTONIC_RAW does neither. So each step is the longer of theirs.
class ElapsedClock {
 public:
  using Nanoseconds = std::chrono::nanoseconds;

  // Returns the time since an arbitrary start.
  Duration read_time() { return advance_time(read_clock(CLOCK_BOOTTIME), read_clock(CLOCK_MONOTONIC_RAW)); }
  // The same for given readings of the two clocks.
  Duration advance_time(Nanoseconds boot_time, Nanoseconds raw_time) {
    total_ += std::max(boot_time - boot_time_, raw_time - raw_time_);
    boot_time_ = boot_time;
    raw_time_ = raw_time;
    return std::chrono::duration_cast<Duration>(total_ + total_ / kInverseFrequencyTolerance);
  }

 private:
  // The oscillator may be slow by 500 ppm, which is the most that the kernel corrects.
  static constexpr int kInverseFrequencyTolerance = 2000;

  static Nanoseconds read_clock(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return std::chrono::seconds(time.tv_sec) + Nanoseconds(time.tv_nsec);
  }

  Nanoseconds total_{0};
  Nanoseconds boot_time_{0};
  Nanoseconds raw_time_{0};
};

}  // namespace tideline
