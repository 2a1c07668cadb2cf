// Spreads the shards of a leader that fails or stops over their followers.
#pragma once

#include "model/topology.h"
#include "protocol/messaging/cluster_view.h"

namespace tideline {

// Returns the follower of `shard` that should lead it after `leader`. The largest shards of `leader` are
// assigned first, each to its follower nearer to the home unless the other one leads less load.
NodeId choose_successor(const Topology& topology, const ClusterView& cluster_view, ShardId shard,
                        NodeId leader);

}  // namespace tideline
