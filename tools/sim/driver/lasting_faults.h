#pragma once

#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

// Holds random one-way cuts, lossy and slow links and a long pause until the cluster has had time to adapt,
// and then heals it. Throws Violation unless each shard with two copies that reach each other replicates
// under one leader in the meantime. The cluster must be under load.
// `stop_topology_changes` is called before that check, during which the moves and splits in progress
// continue.
void run_with_lasting_faults(SimulatedCluster& cluster, const Task& stop_topology_changes);

}  // namespace tideline::sim
