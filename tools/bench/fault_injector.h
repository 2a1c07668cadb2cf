// Injects the fault of a RunPlan into a local cluster.
#pragma once

#include "bench/run_plan.h"
#include "cluster/local_cluster.h"

namespace tideline::bench {

// False for the overload, which the generators cause themselves.
inline bool needs_injection(FaultKind kind) {
  return kind != FaultKind::kNone && kind != FaultKind::kOverload;
}

// Throws unless the replicas of `shard` are on nodes that hold no other shard.
void check_shard_isolation(const Topology& topology, ShardId shard);

// The fault kColdStart, which precedes the run: kills all nodes, evicts their files from the page cache and
// starts them. Returns when every shard serves, with the time that this took since their start.
Duration restart_with_cold_caches(LocalCluster& cluster);

// Waits for the fault's start, injects it, and removes it at its end. Returns how long after the planned
// start the fault was in force, for its slowest outage.
Duration inject_fault(LocalCluster& cluster, const RunPlan& plan);

}  // namespace tideline::bench
