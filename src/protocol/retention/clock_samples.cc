#include "protocol/retention/clock_samples.h"

#include <algorithm>

namespace tideline {
namespace {

// A monotonic clock runs fast by less than one part in this many.
constexpr int64_t kInverseDriftRate = 1000;
// The gap between two samples stays below the age of the later one divided by this.
constexpr uint64_t kAgePerGap = 4;

}  // namespace

void age_clock_samples(Duration elapsed_time, std::vector<ClockSample>& samples) {
  for (ClockSample& sample : samples)
    sample.age_us += (elapsed_time - elapsed_time / kInverseDriftRate).count();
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
  const auto end = std::ranges::partition_point(
      samples, [&](const ClockSample& sample) { return sample.age_us >= duration_us; });
  return end == samples.begin() ? 0 : std::prev(end)->clock + 1;
}

}  // namespace tideline
