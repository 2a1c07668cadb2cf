#include "protocol/retention/clock_samples.h"

#include <algorithm>

namespace tideline {
namespace {

// The gap between two samples stays below the age of the later one divided by this.
constexpr uint64_t kAgePerGap = 4;
// Every checkpoint has the samples, so further ones are merged into stricter ones.
constexpr size_t kMaxLateStampSampleCount = 32;

// Returns a sample that limits every horizon at least as much as `earlier` and `later` do.
ClockSample merge_late_stamp_samples(const ClockSample& earlier, const ClockSample& later) {
  return {std::min(earlier.clock + earlier.age_us - later.age_us, later.clock), later.age_us};
}

// A merged sample stands for all jumps since its predecessor, and makes them as young as itself. This chooses
// the merge that understates their ages by the lowest factor. Always merging the oldest samples would let
// frequent outages delay expiry by the sum of all of them.
void merge_closest_samples(std::vector<ClockSample>& samples) {
  const auto compute_age_ratio = [&](size_t index) {
    return static_cast<double>(samples[index - 2].age_us + kMaxClockLeadUs) /
           static_cast<double>(samples[index].age_us + kMaxClockLeadUs);
  };
  size_t index = 2;
  for (size_t other = index + 1; other < samples.size(); ++other) {
    if (compute_age_ratio(other) < compute_age_ratio(index)) index = other;
  }
  samples[index - 1] = merge_late_stamp_samples(samples[index - 1], samples[index]);
  samples.erase(samples.begin() + static_cast<ptrdiff_t>(index));
}

}  // namespace

void SampleTimer::age_samples(Duration elapsed_time, uint64_t time_of_day, RetentionRecord& record) {
  if (time_of_day + kMaxClockLeadUs < time_of_day_) time_of_day_ = time_of_day;
  if (time_of_day <= time_of_day_) return;
  const uint64_t step_us = std::min<uint64_t>(elapsed_time.count(), time_of_day - time_of_day_);
  time_of_day_ = time_of_day;
  for (ClockSample& sample : record.clock_samples) sample.age_us += step_us;
  for (ClockSample& sample : record.late_stamp_samples) sample.age_us += step_us;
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

bool add_late_stamp_sample(uint64_t clock, std::vector<ClockSample>& samples) {
  if (!samples.empty() && samples.back().age_us < kMaxClockLeadUs &&
      std::max(clock, samples.back().clock) - std::min(clock, samples.back().clock) < kMaxClockLeadUs) {
    samples.back() = merge_late_stamp_samples(samples.back(), {.clock = clock});
    return false;
  }
  samples.push_back({.clock = clock});
  if (samples.size() > kMaxLateStampSampleCount) merge_closest_samples(samples);
  return true;
}

uint64_t find_max_stamp_horizon(const std::vector<ClockSample>& samples, uint64_t duration_us) {
  uint64_t horizon = UINT64_MAX;
  for (const ClockSample& sample : samples) {
    if (sample.age_us < duration_us)
      horizon = std::min(horizon, sample.clock - std::min(sample.clock, duration_us - sample.age_us));
  }
  return horizon;
}

}  // namespace tideline
