// The liveness and leak checks at the end of a run. They need a healed cluster without new sends.
#pragma once

#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

// Runs until every send is answered, every shard is led from its home, its replicas have applied the same
// epochs, and no speculative state remains. Throws Violation after `timeout`.
void wait_until_settled(SimulatedCluster& cluster, Duration timeout = std::chrono::seconds(60));

// Requests digests until all replicas of each shard report one index. Throws Violation if they differ.
void check_replica_digests(SimulatedCluster& cluster);

}  // namespace tideline::sim
