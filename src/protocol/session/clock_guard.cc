#include "protocol/session/clock_guard.h"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "protocol/planted_bug.h"

namespace tideline {
namespace {

// An unreachable node's clock may have been set since, so its sample must stop counting.
constexpr Duration kSampleLifetime = std::chrono::seconds(1);
// Two clocks drift apart by at most 500 ppm.
constexpr int kInverseDriftRate = 2000;
// Of a message in one direction.
constexpr Duration kMaxNormalDelay = std::chrono::milliseconds(250);
// Keeps the arithmetic on any reading from overflowing.
constexpr uint64_t kMaxWallClock = uint64_t{1} << 61;

Duration compute_offset(uint64_t wall_clock, Time time) {
  return Duration(std::min(wall_clock, kMaxWallClock)) - time.time_since_epoch();
}

// Returns 0 for an unknown offset.
uint64_t compute_clock(Duration offset, Time time) {
  return offset == Duration::min() ? 0 : std::max(time.time_since_epoch() + offset, Duration(0)).count();
}

Duration compute_middle(const OffsetInterval& offset) {
  return offset.lower + (offset.upper - offset.lower) / 2;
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
  return compute_clock(std::max(accepted_offset, leading_offset), now);
}

bool ClusterClock::is_reading_bounded(Time now, uint64_t corrected_clock) const {
  // correct_reading exceeds the lower bound by at most kMaxClockError.
  return offset.lower != Duration::min() && !is_contradicted &&
         offset.upper <= compute_offset(corrected_clock, now) + kMaxClockError;
}

uint64_t ClusterClock::get_attested_clock(Time now) const { return compute_clock(attested_offset, now); }

uint64_t ClusterClock::get_trailing_clock(Time now) const { return compute_clock(trailing_offset, now); }

Duration ClusterClock::measure_error(Time now, uint64_t wall_clock) const {
  const Duration own_offset = compute_offset(wall_clock, now);
  return own_offset - std::clamp(own_offset, offset.lower, offset.upper);
}

ClockGuard::ClockGuard(const Topology& topology, NodeId node, OffsetInterval saved_offset)
    : topology_(topology), node_(node), samples_(topology.nodes.size()), saved_offset_(saved_offset) {}

void ClockGuard::add_sample(NodeId peer, uint64_t wall_clock, Time request_time, Time now,
                            uint64_t highest_clock) {
  samples_.resize(topology_.nodes.size());
  const Sample& previous = samples_[peer];
  Sample sample{{compute_offset(wall_clock, now), compute_offset(wall_clock, request_time)},
                now + kSampleLifetime};
  sample.best_offset = sample.offset;
  sample.lead = std::max(compute_offset(highest_clock, now) - sample.offset.lower, Duration(0));
  sample.has_estimate = highest_clock != 0;
  // Intervals that do not overlap mean that one of the two clocks has been set.
  if (previous.expiry_time != Time::min()) {
    const Duration drift = (sample.expiry_time - previous.expiry_time) / kInverseDriftRate;
    const OffsetInterval overlap{std::max(sample.offset.lower, previous.best_offset.lower - drift),
                                 std::min(sample.offset.upper, previous.best_offset.upper + drift)};
    if (overlap.lower <= overlap.upper) sample.best_offset = overlap;
  }
  samples_[peer] = sample;
}

uint64_t ClockGuard::estimate_highest_clock(Time now) const {
  return compute_clock(sampled_leading_offset_, now);
}

bool ClockGuard::has_agreeing_sample(Time now, const OffsetInterval& offset) const {
  return std::ranges::any_of(samples_, [&](const Sample& sample) {
    return now < sample.expiry_time && sample.best_offset.lower - kMaxClockError <= offset.upper &&
           sample.best_offset.upper + kMaxClockError >= offset.lower;
  });
}

Duration ClockGuard::compute_leading_offset(Time now, bool includes_leads) const {
  const OffsetInterval& median = estimate_.offset;
  Duration leading_offset = Duration::min();
  if (median.lower == Duration::min()) return leading_offset;
  // The median's lower bound lags by the delay of a reply, which must not exclude a clock at the limit.
  const Duration max_offset = std::min(median.upper, median.lower + kMaxNormalDelay) + kMaxClockError;
  for (const Sample& sample : samples_) {
    if (sample.expiry_time <= now || sample.best_offset.lower > max_offset) continue;
    const Duration lead = includes_leads ? sample.lead : Duration(0);
    const Duration lower = sample.best_offset.lower + lead;
    const Duration upper = sample.best_offset.upper + lead;
    // An asymmetric delay moves the middle, so it is used only for a clock that is certainly ahead.
    const bool is_ahead = lower > samples_[node_].offset.upper;
    leading_offset =
        std::max(leading_offset, is_ahead ? lower + std::min((upper - lower) / 2, kMaxNormalDelay) : lower);
  }
  return std::min(leading_offset, median.lower + kMaxClockError);
}

std::vector<OffsetInterval> ClockGuard::list_site_offsets(Time now,
                                                          OffsetInterval (*get_offset)(const Sample&)) const {
  std::map<SiteId, std::vector<OffsetInterval>> offsets_by_site;
  for (size_t node = 0; node < samples_.size(); ++node) {
    if (!topology_.nodes[node].is_active()) continue;
    std::vector<OffsetInterval>& offsets = offsets_by_site[topology_.nodes[node].site];
    if (now < samples_[node].expiry_time) offsets.push_back(get_offset(samples_[node]));
  }
  // Each site with an active node has one vote. A site without samples widens the median, as long delays do.
  std::vector<OffsetInterval> site_offsets;
  site_offsets.reserve(offsets_by_site.size());
  for (auto& [site, offsets] : offsets_by_site) site_offsets.push_back(compute_median(offsets));
  return site_offsets;
}

Duration ClockGuard::compute_trailing_offset(Time now, const OffsetInterval& median) const {
  if (median.lower == Duration::min()) return Duration::min();
  // An asymmetric delay moves the middle, but raises the result only if this node's clock is ahead too.
  std::vector<OffsetInterval> middles = list_site_offsets(now, [](const Sample& sample) {
    const Duration middle = compute_middle(sample.best_offset);
    return OffsetInterval{middle, middle};
  });
  Duration trailing_offset = std::min(estimate_.leading_offset, compute_median(middles).lower);
  for (size_t node = 0; node < samples_.size(); ++node) {
    const Sample& sample = samples_[node];
    if (node == node_ || sample.expiry_time <= now) continue;
    trailing_offset = std::min(trailing_offset, compute_middle(sample.best_offset) + sample.lead);
  }
  // A node that does not follow the leading clock yet has no estimate, and stamps nothing. Unlike the
  // median of a bare majority, the estimate does not fall to one slow clock.
  return std::max(trailing_offset, estimate_.offset.lower);
}

bool ClockGuard::may_have_late_stamps(Time now) const {
  // After most clocks have stepped back, the estimate stays at the median's upper bound.
  const Duration min_offset = std::min(estimate_.offset.lower, estimate_.leading_offset);
  for (size_t node = 0; node < samples_.size(); ++node) {
    const Sample& sample = samples_[node];
    if (node == node_ || !topology_.nodes[node].is_active()) continue;
    if (sample.expiry_time <= now) return true;
    if (sample.has_estimate && sample.best_offset.upper + sample.lead < min_offset) return true;
  }
  return false;
}

const ClusterClock& ClockGuard::update_estimate(Time now, uint64_t wall_clock) {
  add_sample(node_, wall_clock, now, now);
  std::vector<OffsetInterval> site_offsets =
      list_site_offsets(now, [](const Sample& sample) { return sample.offset; });
  const OffsetInterval median = compute_median(site_offsets);
  // The saved offset needs a clock that agrees, because this process may have another monotonic clock.
  if (saved_offset_ != OffsetInterval() && has_agreeing_sample(now, saved_offset_))
    estimate_.offset = std::exchange(saved_offset_, {});
  for (Duration* bound : {&estimate_.offset.lower, &estimate_.offset.upper})
    *bound = std::clamp(*bound, median.lower, median.upper);
  estimate_.leading_offset = compute_leading_offset(now, /*includes_leads=*/true);
  sampled_leading_offset_ = compute_leading_offset(now, /*includes_leads=*/false);
  estimate_.trailing_offset = compute_trailing_offset(now, median);
  estimate_.may_have_late_stamps = may_have_late_stamps(now);
  estimate_.is_contradicted = !has_agreeing_sample(now, estimate_.offset);
  estimate_.attested_offset = Duration::min();
  if (estimate_.is_reading_bounded(now, estimate_.correct_reading(now, wall_clock))) {
    saved_offset_ = {};
  } else if (site_offsets.size() > 1) {
    std::ranges::nth_element(site_offsets, site_offsets.begin() + 1, std::greater(), &OffsetInterval::lower);
    estimate_.attested_offset = site_offsets[1].lower;
  }
  return estimate_;
}

}  // namespace tideline
