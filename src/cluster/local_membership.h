// Adds nodes to a running local cluster, and drops removed ones. Functions throw std::runtime_error.
#pragma once

#include <string>

#include "cluster/cluster_directory.h"

namespace tideline {

// Adds the node SITE-N with the lowest N that was never used, starts it, and returns when it serves. If an
// earlier call for `site_name` was interrupted, this one completes that node instead.
NodeConfig add_local_node(const ClusterDirectory& directory, const std::string& site_name, Duration timeout);

// Stops the removed node `name`, and deletes it from the cluster file. Its data directory stays.
void forget_local_node(const ClusterDirectory& directory, const std::string& name, const Topology& topology);

}  // namespace tideline
