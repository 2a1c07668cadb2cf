#include "server/runtime/feed_clock.h"

#include <algorithm>

namespace tideline {

void FeedClock::record_estimate(Time now, const ClusterClock& estimate) {
  const Duration trailing_clock(estimate.get_trailing_clock(now));
  if (trailing_clock == Duration(0)) return;
  // One fast clock can lead the stamps of a shard by kMaxClockError. The shards of silent nodes may have
  // missed a jump, so the applied clock says nothing about them.
  const Duration time = estimate.may_have_late_stamps
                            ? trailing_clock - kMaxClockError
                            : std::max(trailing_clock, Duration(applied_clock_) - kMaxClockError);
  const Duration offset = time - now.time_since_epoch();
  // A step is dated by its observation, which is late if the node was paused or cut off.
  if (!periods_.empty()) periods_.back().end_time = now;
  while (!periods_.empty() && periods_.back().offset >= offset) periods_.pop_back();
  periods_.push_back({offset});
  if (periods_.size() > kMaxStepCount + 1) merge_periods(now);
}

// Extends one period over the next, which makes the calls of the latter start earlier. It selects the pair
// for which that is the smallest fraction of the calls' age.
void FeedClock::merge_periods(Time now) {
  const auto compute_cost = [&](size_t index) {
    const Duration age = now - periods_[index + 1].end_time + Duration(1);
    return static_cast<double>((periods_[index + 1].offset - periods_[index].offset).count()) /
           static_cast<double>(age.count());
  };
  size_t best_index = 0;
  for (size_t index = 1; index + 2 < periods_.size(); ++index) {
    if (compute_cost(index) < compute_cost(best_index)) best_index = index;
  }
  periods_[best_index + 1].offset = periods_[best_index].offset;
  periods_.erase(periods_.begin() + static_cast<ptrdiff_t>(best_index));
}

FeedClockReading FeedClock::read_clock(Time now, const ClusterClock& estimate) {
  if (estimate.get_trailing_clock(now) == 0) return {};
  record_estimate(now, estimate);
  FeedClockReading reading;
  reading.node_time = (now.time_since_epoch() + periods_.back().offset).count();
  for (size_t index = 0; index + 1 < periods_.size(); ++index)
    reading.clock_steps.push_back(
        {now - periods_[index].end_time, periods_[index + 1].offset - periods_[index].offset});
  return reading;
}

}  // namespace tideline
