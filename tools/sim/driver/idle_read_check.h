#pragma once

#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

// Writes to one shard of a settled cluster, and requires that all the idle shards reach the write's token,
// even if every wall clock is behind it. Throws Violation.
void check_idle_reads(SimulatedCluster& cluster);

}  // namespace tideline::sim
