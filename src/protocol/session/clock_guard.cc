#include "protocol/session/clock_guard.h"

#include <algorithm>
#include <functional>

#include "protocol/planted_bug.h"

namespace tideline {
namespace {

// An unreachable node's clock may have been set since, so its sample must stop counting.
constexpr Duration kSampleLifetime = std::chrono::seconds(1);
// Two clocks drift apart by at most 500 ppm.
constexpr int kInverseDriftRate = 2000;
// The estimate is behind the median by the delay of a reply, which must not exclude a clock at the limit.
constexpr Duration kMaxEstimateLag = std::chrono::milliseconds(250);
// Keeps the arithmetic on any reading from overflowing.
constexpr uint64_t kMaxWallClock = uint64_t{1} << 61;

Duration compute_offset(uint64_t wall_clock, Time time) {
  return Duration(std::min(wall_clock, kMaxWallClock)) - time.time_since_epoch();
}

// A majority of `intervals` is at or above the result's lower bound, and a majority is at or below its upper
// bound. So a minority can neither raise the first nor lower the second beyond the correct clocks.
OffsetInterval compute_median(std::vector<OffsetInterval>& intervals) {
  if (intervals.empty()) return {};
  const auto middle = intervals.begin() + std::ssize(intervals) / 2;
  std::ranges::nth_element(intervals, middle, std::greater(), &OffsetInterval::lower);
  const Duration lower = middle->lower;
  std::ranges::nth_element(intervals, middle, std::less(), &OffsetInterval::upper);
  return {lower, middle->upper};
}

}  // namespace

uint64_t ClusterClock::correct_reading(Time now, uint64_t wall_clock) const {
  if (is_planted(PlantedBug::trust_wall_clock)) return wall_clock;
  if (offset.lower == Duration::min()) return 0;
  // The lower bound is the estimate, because stamps recover from a low reading but not from a high one.
  const Duration own_offset = compute_offset(wall_clock, now);
  const Duration accepted_offset = is_clock_wrong(own_offset - offset.lower) ? offset.lower : own_offset;
  return std::max(now.time_since_epoch() + std::max(accepted_offset, leading_offset), Duration(0)).count();
}

Duration ClusterClock::measure_error(Time now, uint64_t wall_clock) const {
  const Duration own_offset = compute_offset(wall_clock, now);
  return own_offset - std::clamp(own_offset, offset.lower, offset.upper);
}

ClockGuard::ClockGuard(const Topology& topology, NodeId node)
    : topology_(topology), node_(node), samples_(topology.nodes.size()) {}

void ClockGuard::add_sample(NodeId peer, uint64_t wall_clock, Time request_time, Time now) {
  const Sample& previous = samples_[peer];
  Sample sample{{compute_offset(wall_clock, now), compute_offset(wall_clock, request_time)},
                now + kSampleLifetime};
  sample.best_lower_offset = sample.offset.lower;
  // A bound above the new sample's interval means that one of the two clocks has been set.
  if (previous.expiry_time != Time::min() && previous.best_lower_offset <= sample.offset.upper) {
    const Duration drift = (sample.expiry_time - previous.expiry_time) / kInverseDriftRate;
    sample.best_lower_offset = std::max(sample.offset.lower, previous.best_lower_offset - drift);
  }
  samples_[peer] = sample;
}

Duration ClockGuard::compute_leading_offset(Time now) const {
  const OffsetInterval& median = estimate_.offset;
  Duration leading_offset = Duration::min();
  if (median.lower == Duration::min()) return leading_offset;
  const Duration max_offset = std::min(median.upper, median.lower + kMaxEstimateLag) + kMaxClockError;
  for (const Sample& sample : samples_) {
    if (now < sample.expiry_time && sample.best_lower_offset <= max_offset)
      leading_offset = std::max(leading_offset, sample.best_lower_offset);
  }
  return std::min(leading_offset, median.lower + kMaxClockError);
}

const ClusterClock& ClockGuard::update_estimate(Time now, uint64_t wall_clock) {
  add_sample(node_, wall_clock, now, now);
  std::vector<std::vector<OffsetInterval>> offsets_by_site(topology_.sites.size());
  for (size_t node = 0; node < samples_.size(); ++node) {
    if (now < samples_[node].expiry_time)
      offsets_by_site[topology_.nodes[node].site].push_back(samples_[node].offset);
  }
  // Each site has one vote. A site without samples widens the median, as long delays do.
  std::vector<OffsetInterval> site_offsets(offsets_by_site.size());
  std::ranges::transform(offsets_by_site, site_offsets.begin(), compute_median);
  const OffsetInterval median = compute_median(site_offsets);
  for (Duration* bound : {&estimate_.offset.lower, &estimate_.offset.upper})
    *bound = std::clamp(*bound, median.lower, median.upper);
  estimate_.leading_offset = compute_leading_offset(now);
  return estimate_;
}

}  // namespace tideline
