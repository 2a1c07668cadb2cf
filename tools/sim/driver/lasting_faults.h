#pragma once

#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

// Holds random one-way cuts, lossy and slow links and a long pause until the cluster has had time to adapt,
// and then heals it. Throws Violation unless each shard with two copies that reach each other replicates
// under one leader in the meantime. The cluster must be under load.
// `checks_progress` must be false if copies move meanwhile.
void run_with_lasting_faults(SimulatedCluster& cluster, bool checks_progress);

}  // namespace tideline::sim
