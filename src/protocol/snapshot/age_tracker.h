// Says which snapshots of one replica have every transaction that was confirmed before a given time. All
// times are values of WorkerClock::elapsed_time, so neither a time of day nor another node's clock is
// involved.
#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/records/log_state.h"

namespace tideline {

// A snapshot of a partition has all transactions that were confirmed before `time` if its clock is at least
// `clock`, and no record below `next_record_id` that writes the partition is open.
struct AgeBound {
  Duration time{0};
  uint64_t clock = 0;
  RecordId next_record_id = 0;
  // At least `clock`. A read of several shards waits for it, so that an idle one has a clock to share.
  uint64_t shared_clock = 0;
};

class AgeTracker {
 public:
  // Every transaction that was confirmed before `time` has a record at or below `last_index`. The resulting
  // bound has a shared_clock of at least `min_clock`.
  void add_proof(Duration time, EpochIndex last_index, uint64_t min_clock);
  // `state` is that of `applied_index`. `lowest_committed_prepare` is from LogState, since the previous call.
  void advance_bounds(EpochIndex applied_index, const LogState& state, RecordId lowest_committed_prepare);

  // Returns the oldest bound whose time is at least `min_time`, or null.
  const AgeBound* find_bound(Duration min_time) const;
  // Returns the time of the newest bound, or Duration::min().
  Duration get_newest_time() const { return bounds_.empty() ? Duration::min() : bounds_.back().time; }

 private:
  struct Proof {
    Duration time{0};
    EpochIndex last_index = 0;
    uint64_t min_clock = 0;
  };

  void add_bound(const AgeBound& bound);
  void thin_bounds();

  // Those whose epochs are not applied yet. Their times and indexes ascend.
  std::vector<Proof> proofs_;
  // No field descends.
  std::vector<AgeBound> bounds_;
  size_t thinned_count_ = 0;
};

}  // namespace tideline
