// Checks that only the wall clocks of a majority of sites can move stamps into the future.
#pragma once

#include <algorithm>
#include <functional>
#include <set>
#include <vector>

#include "model/answer.h"
#include "model/topology.h"
#include "protocol/session/clock_guard.h"
#include "sim/devices/node_clock.h"

namespace tideline::sim {

class StampMonitor {
 public:
  explicit StampMonitor(const Topology& topology) : topology_(topology), clocks_(topology.nodes.size()) {}

  // `clock` must outlive the calls of check_stamp.
  void add_clock(NodeId node, const NodeClock& clock) { clocks_[node] = &clock; }

  // The nodes may use `topology`, in which only the sites with an active node vote on the time.
  void record_topology(const Topology& topology) {
    std::set<SiteId> sites;
    for (const Topology::Node& node : topology.nodes) {
      if (node.is_active()) sites.insert(node.site);
    }
    min_site_count_ = std::min(min_site_count_, sites.size());
  }

  void check_stamp(const Stamp& stamp) const {
    // Each commit ticks its shard's clock by 1 us, even if that is ahead of the wall clock.
    constexpr Duration kMaxTickDuration = std::chrono::milliseconds(100);
    std::vector<Duration> site_offsets(topology_.sites.size());
    Duration monotonic_gain{0};
    for (size_t node = 0; node < clocks_.size(); ++node) {
      Duration& site_offset = site_offsets[topology_.nodes[node].site];
      site_offset = std::max(site_offset, clocks_[node]->get_max_wall_clock_offset());
      monotonic_gain = std::max(monotonic_gain, clocks_[node]->get_monotonic_gain());
    }
    std::ranges::sort(site_offsets, std::greater());
    const Duration limit =
        site_offsets[min_site_count_ / 2] + monotonic_gain + kMaxClockError + kMaxTickDuration;
    const Duration offset = Duration(stamp.clock) - clocks_[0]->get_true_wall_clock();
    require_condition(offset <= limit,
                      "a stamp of shard {} is {} us ahead of the true time, expected at most {}",
                      stamp.decider, offset.count(), limit.count());
  }

 private:
  const Topology& topology_;
  size_t min_site_count_ = topology_.sites.size();
  // Indexed by NodeId.
  std::vector<const NodeClock*> clocks_;
};

}  // namespace tideline::sim
