// Dates stamps by elapsed time. After a corrected jump of the wall clocks, a shard's clock stays in the
// future and almost stands still, so a stamp no longer tells the age of its data.
#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/records/records.h"

namespace tideline {

void age_clock_samples(Duration elapsed_time, std::vector<ClockSample>& samples);
// Appends the shard's current `clock`. It removes the samples without which no data outlasts its retention by
// more than a further quarter, so their count is logarithmic in the age of the oldest.
void add_clock_sample(uint64_t clock, std::vector<ClockSample>& samples);
// Returns a clock below which all stamps are at least `duration_us` old, or 0.
uint64_t find_sampled_horizon(const std::vector<ClockSample>& samples, uint64_t duration_us);

}  // namespace tideline
