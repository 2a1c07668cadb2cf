// The liveness and leak checks at the end of a run. They need a healed cluster without new sends.
#pragma once

#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

// Hides the time of day from all workers while it exists. Idle leaders then have no new clock to log, so the
// logs stand still and can be compared.
class ClockPause {
 public:
  explicit ClockPause(SimulatedCluster& cluster) : cluster_(cluster) { cluster_.set_clocks_paused(true); }
  ClockPause(const ClockPause&) = delete;
  ClockPause& operator=(const ClockPause&) = delete;
  ~ClockPause() { cluster_.set_clocks_paused(false); }

 private:
  SimulatedCluster& cluster_;
};

// Runs, without pausing the clocks, until every shard is led from its home, and its replicas have recovered
// and follow its log without snapshots. Throws Violation after `timeout`.
void wait_until_caught_up(SimulatedCluster& cluster, Duration timeout = std::chrono::seconds(60));

// Runs until every send is answered, every shard is led from its home, its replicas have applied the same
// epochs, and no speculative state remains. Throws Violation after `timeout`.
void wait_until_settled(SimulatedCluster& cluster, Duration timeout = std::chrono::seconds(60));

// Requests digests until all replicas of each shard report one index. Throws Violation if they differ.
void check_replica_digests(SimulatedCluster& cluster);

}  // namespace tideline::sim
