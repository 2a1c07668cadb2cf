#include "protocol/retention/clock_samples.h"

#include <algorithm>

namespace tideline {
namespace {

// The gap between two samples stays below the age of the later one divided by this.
constexpr uint64_t kAgePerGap = 4;

}  // namespace

void SampleTimer::age_samples(Duration elapsed_time, uint64_t time_of_day,
                              std::vector<ClockSample>& samples) {
  if (time_of_day + kMaxClockLeadUs < time_of_day_) time_of_day_ = time_of_day;
  if (time_of_day <= time_of_day_) return;
  const uint64_t step_us = std::min<uint64_t>(elapsed_time.count(), time_of_day - time_of_day_);
  time_of_day_ = time_of_day;
  for (ClockSample& sample : samples) sample.age_us += step_us;
}

void add_clock_sample(uint64_t clock, std::vector<ClockSample>& samples) {
  samples.push_back({.clock = clock});
  size_t kept_count = 1;
  for (size_t index = 1; index < samples.size(); ++index) {
    const bool is_redundant =
        index + 1 < samples.size() &&
        samples[kept_count - 1].age_us - samples[index + 1].age_us <= samples[index + 1].age_us / kAgePerGap;
    if (!is_redundant) samples[kept_count++] = samples[index];
  }
  samples.resize(kept_count);
}

uint64_t find_sampled_horizon(const std::vector<ClockSample>& samples, uint64_t duration_us) {
  // A leader's estimate of the time of day may have gained this much on the cluster's.
  const uint64_t min_age_us = duration_us + kMaxClockLeadUs;
  const auto end = std::ranges::partition_point(
      samples, [&](const ClockSample& sample) { return sample.age_us >= min_age_us; });
  return end == samples.begin() ? 0 : std::prev(end)->clock + 1;
}

}  // namespace tideline
