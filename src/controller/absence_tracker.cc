#include "controller/absence_tracker.h"

#include <algorithm>

namespace tideline {
namespace {

// These scale with repair_delay. The comments have their values for the default of ten minutes.
// One hour.
constexpr int kWindowFactor = 6;
// Five minutes.
constexpr int kMaxProbationDivisor = 2;
// 20 seconds.
constexpr int kMaxInterruptionDivisor = 30;

// Even an immediate restart stops the node's shards, and is followed by a catch-up.
constexpr Duration kMaxInterruptionCost = std::chrono::seconds(20);

// A longer gap between two samples means that this node was paused, and has observed nothing.
constexpr Duration kMaxSampleInterval = std::chrono::seconds(5);

}  // namespace

void AbsenceTracker::record_sample(const std::vector<bool>& is_absent, Time now) {
  const Time start = now_ > now - kMaxSampleInterval ? now_ : now;
  now_ = now;
  absences_.resize(is_absent.size());
  const Time window_start = now - kWindowFactor * repair_delay_;
  for (size_t node = 0; node < is_absent.size(); ++node) {
    std::deque<Interval>& intervals = absences_[node];
    while (!intervals.empty() && intervals.front().end < window_start) intervals.pop_front();
    if (!intervals.empty()) intervals.front().start = std::max(intervals.front().start, window_start);
    if (!is_absent[node]) continue;
    if (intervals.empty() || intervals.back().end != start) intervals.push_back({start, now});
    intervals.back().end = now;
  }
}

Presence AbsenceTracker::get_presence(NodeId node) const {
  if (node >= absences_.size() || absences_[node].empty()) return Presence::kPresent;
  const Interval& last = absences_[node].back();
  const Duration absence = sum_absence(node);
  const Duration max_probation = repair_delay_ / kMaxProbationDivisor;
  // A node in a crash loop is present most of the time.
  if (now_ - last.end < max_probation && sum_interruptions(node) >= repair_delay_) return Presence::kFailed;
  if (last.end != now_) {
    const bool is_on_probation = now_ - last.end < std::min(absence, max_probation);
    return is_on_probation ? Presence::kOnProbation : Presence::kPresent;
  }
  if (last.end - last.start < repair_delay_ / kMaxInterruptionDivisor) return Presence::kInterrupted;
  return absence < repair_delay_ ? Presence::kAbsent : Presence::kFailed;
}

Duration AbsenceTracker::get_time_until_failure(NodeId node) const {
  return std::max(repair_delay_ - sum_absence(node), Duration::zero());
}

Duration AbsenceTracker::sum_absence(NodeId node) const {
  Duration sum{0};
  if (node >= absences_.size()) return sum;
  for (const Interval& interval : absences_[node]) sum += interval.end - interval.start;
  return sum;
}

Duration AbsenceTracker::sum_interruptions(NodeId node) const {
  const Duration max_length = repair_delay_ / kMaxInterruptionDivisor;
  Duration sum{0};
  for (const Interval& interval : absences_[node]) {
    const Duration length = interval.end - interval.start;
    if (length < max_length) sum += std::max(length, std::min(max_length, kMaxInterruptionCost));
  }
  return sum;
}

}  // namespace tideline
