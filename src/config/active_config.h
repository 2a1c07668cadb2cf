// The view of a running cluster for tools that visit its nodes, such as load generators.
#pragma once

#include "config/cluster_config.h"

namespace tideline {

// Like apply_topology, but the result has only the active nodes: those of `config` in their order there, and
// then the others. So its node ids, also those in its topology, are not the cluster's.
ClusterConfig select_active_nodes(const ClusterConfig& config, const Topology& topology);

}  // namespace tideline
