// Dates stamps by elapsed time. After a corrected jump of the wall clocks, a shard's clock stays in the
// future and almost stands still, so a stamp no longer tells the age of its data. Nor does a stamp that was
// created while the wall clocks were behind.
#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/records/records.h"

namespace tideline {

// Correct wall clocks keep a shard's clock within this distance of the time of day.
constexpr uint64_t kMaxClockLeadUs = 2'000'000;

// Ages samples by the time that both a leader's monotonic clock and the cluster's time of day confirm. The
// first may run fast on one node, and the second may jump on all.
class SampleTimer {
 public:
  // `elapsed_time` is the monotonic time since the last call.
  void age_samples(Duration elapsed_time, uint64_t time_of_day, RetentionRecord& record);

 private:
  // The highest time of day since the clocks were last set back.
  uint64_t time_of_day_ = 0;
};

// Appends the shard's current `clock`. It removes the samples without which no data outlasts its retention by
// more than a further quarter, so their count is logarithmic in the age of the oldest.
void add_clock_sample(uint64_t clock, std::vector<ClockSample>& samples);
// Returns a clock below which all stamps are at least `duration_us` old, or 0.
uint64_t find_sampled_horizon(const std::vector<ClockSample>& samples, uint64_t duration_us);

// Records that a stamp with `clock` may have been created just now. Returns false if that has only reset the
// age of the last sample.
bool add_late_stamp_sample(uint64_t clock, std::vector<ClockSample>& samples);
// Returns the highest horizon that keeps the stamps of such samples for `duration_us`, or UINT64_MAX.
uint64_t find_max_stamp_horizon(const std::vector<ClockSample>& samples, uint64_t duration_us);

}  // namespace tideline
