// Keeps wrong wall clocks out of stamps and ages. A shard's clock never runs backwards, so a single reading
// from the future would move all later stamps. It does no I/O and reads no clock.
//
// The cluster time is the median of the sites' wall clocks. Wall clocks are in microseconds since the Unix
// epoch, and an offset is a wall clock minus this node's monotonic clock.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "model/topology.h"

namespace tideline {

// A wall clock is wrong if it differs from the cluster time by more than this.
constexpr Duration kMaxClockError = std::chrono::seconds(1);

inline bool is_clock_wrong(Duration error) { return std::chrono::abs(error) > kMaxClockError; }

// What a node knows about the offset of a remote clock. The default is no knowledge.
struct OffsetInterval {
  bool operator==(const OffsetInterval&) const = default;

  Duration lower = Duration::min();
  Duration upper = Duration::max();
};

// A node's estimate of the cluster time, which it extrapolates on its monotonic clock.
struct ClusterClock {
  // Returns `wall_clock` if it is within kMaxClockError of the estimate, and otherwise the estimate, but at
  // least the leading clock. Returns 0 until a majority of sites has been heard.
  uint64_t correct_reading(Time now, uint64_t wall_clock) const;
  // True if `corrected_clock`, a result of correct_reading, is within kMaxClockError of the cluster time.
  bool is_reading_bounded(Time now, uint64_t corrected_clock) const;
  // Returns a time that the wall clocks of two sites have reached, or 0 if the estimate makes that
  // unnecessary.
  uint64_t get_attested_clock(Time now) const;
  // Returns a time that the stamps of all nodes have reached, or 0 without samples from a majority of
  // sites. See also may_have_late_stamps.
  uint64_t get_trailing_clock(Time now) const;
  // Returns how far `wall_clock` is certainly ahead of the cluster time, or behind it if negative.
  Duration measure_error(Time now, uint64_t wall_clock) const;

  OffsetInterval offset;
  // An estimate of the highest offset among the nodes whose clocks are not wrong. All nodes follow that
  // clock, so that a commit has a higher stamp than those that were confirmed before it began.
  Duration leading_offset = Duration::min();
  // An estimate of the lowest leading_offset among the nodes, but at most of the median. So it does not step
  // when the nodes begin to follow one fast clock.
  Duration trailing_offset = Duration::min();
  // A node is silent, or follows a clock behind the estimate. If it has rebooted with a slow clock and hears
  // a bare majority, only the messages of other nodes advance its stamps.
  bool may_have_late_stamps = false;
  // No clock that the node hears agrees with `offset`, so its monotonic clock may have stopped or drifted.
  bool is_contradicted = false;
  // The second highest offset among the sites, while the estimate has no bound.
  Duration attested_offset = Duration::min();
};

class ClockGuard {
 public:
  // `topology` must outlive the guard. `saved_offset` is the ClusterClock::offset of the node's previous
  // process, if the machine has not rebooted since.
  ClockGuard(const Topology& topology, NodeId node, OffsetInterval saved_offset = {});

  // `peer` read `wall_clock` between `request_time` and `now`, and then had `highest_clock` as its
  // estimate_highest_clock.
  void add_sample(NodeId peer, uint64_t wall_clock, Time request_time, Time now, uint64_t highest_clock = 0);
  // Returns the highest clock that is not wrong among those that this node samples itself, or 0. Peers use it
  // for the nodes that they do not hear. It has no estimate of theirs, so no error circulates.
  uint64_t estimate_highest_clock(Time now) const;
  // Moves the estimate as little as the recent samples and this node's `wall_clock` require.
  const ClusterClock& update_estimate(Time now, uint64_t wall_clock);

 private:
  struct Sample {
    OffsetInterval offset;
    Time expiry_time = Time::min();
    // The intersection with the node's earlier samples, so that one late message does not widen it.
    OffsetInterval best_offset;
    // How far the node's estimate_highest_clock was ahead of its wall clock.
    Duration lead{0};
    bool has_estimate = false;
  };

  Duration compute_leading_offset(Time now, bool includes_leads) const;
  Duration compute_trailing_offset(Time now, const OffsetInterval& median) const;
  bool may_have_late_stamps(Time now) const;
  // Returns the median of `get_offset` over the recent samples of each site that has an active node.
  std::vector<OffsetInterval> list_site_offsets(Time now, OffsetInterval (*get_offset)(const Sample&)) const;
  // True if a recent sample is within kMaxClockError of `offset`.
  bool has_agreeing_sample(Time now, const OffsetInterval& offset) const;

  const Topology& topology_;
  const NodeId node_;
  // Indexed by NodeId.
  std::vector<Sample> samples_;
  ClusterClock estimate_;
  // It is the default once the estimate has adopted it, or has a bound without it.
  OffsetInterval saved_offset_;
  // ClusterClock::leading_offset without Sample::lead.
  Duration sampled_leading_offset_ = Duration::min();
};

}  // namespace tideline
