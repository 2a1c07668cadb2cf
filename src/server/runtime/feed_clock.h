// The time by which a consumer dates the call of a feed without a cursor, and its forward steps. It reads no
// clock. See journal/decisions/feed-start-and-failover.md.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "protocol/session/clock_guard.h"

namespace tideline {

// The fields of the same names in FeedBatch describe it.
struct FeedClockReading {
  struct Step {
    Duration age;
    Duration size;
  };

  uint64_t node_time = 0;
  std::vector<Step> clock_steps;
};

class FeedClock {
 public:
  static constexpr size_t kMaxStepCount = 32;

  // Call it with each new estimate.
  void record_estimate(Time now, const ClusterClock& estimate);
  // `applied_clock` is the lowest ReplicaStatus::applied_clock of the node, or 0. After a corrected jump of
  // most clocks, the stamps continue from there.
  void set_applied_clock(uint64_t applied_clock) { applied_clock_ = applied_clock; }
  // Returns the default if `estimate` has no trailing clock.
  FeedClockReading read_clock(Time now, const ClusterClock& estimate);

 private:
  // From the end of the previous period on, the time has been at least `offset` plus the monotonic clock.
  struct Period {
    Duration offset;
    Time end_time = Time::max();
  };

  void merge_periods(Time now);

  // The offsets and the end times ascend. The last period has not ended.
  std::vector<Period> periods_;
  uint64_t applied_clock_ = 0;
};

}  // namespace tideline
