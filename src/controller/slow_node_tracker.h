// Finds the nodes that lack CPU time while others of their site do not. A transaction passes several nodes,
// so one such node sets the tail latency of the whole cluster. See journal/decisions/slow-servers.md.
#pragma once

#include <vector>

#include "controller/cluster_load.h"

namespace tideline {

// True if the machine of `report` is slow, and that of `other_report` is much faster.
bool is_much_slower(const LoadReport& report, const LoadReport& other_report);

class SlowNodeTracker {
 public:
  void record_sample(const Topology& topology, const ClusterLoad& load, Time now);
  // Sets NodeLoad::is_avoided and NodeLoad::slow_duration.
  void apply_states(ClusterLoad& load, Time now) const;

 private:
  struct NodeState {
    bool is_slow = false;
    // Grows while the node is slow, and shrinks otherwise.
    Duration slow_duration{0};
    Duration backoff{0};
    Time avoidance_end = Time::min();
  };

  void update_site(const ClusterLoad& load, const std::vector<NodeId>& site_nodes, Duration interval,
                   Time now);

  // Indexed by NodeId.
  std::vector<NodeState> nodes_;
  Time sample_time_;
};

}  // namespace tideline
