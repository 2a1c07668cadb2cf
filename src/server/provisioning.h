// One-time changes that an operator makes to the data directory of a stopped node.
#pragma once

#include <absl/status/status.h>

#include <vector>

#include "config/cluster_config.h"

namespace tideline {

// Accepts that the missing or empty parts of the directory are lost, so that the next start rebuilds them
// from the other nodes. Fails if nothing is missing.
absl::Status declare_data_lost(const ClusterConfig& config, NodeId node);

// Lets the next start of `node`, and no later one, proceed without the witnesses at `sites`.
absl::Status waive_witness_sites(const ClusterConfig& config, NodeId node, const std::vector<SiteId>& sites);

}  // namespace tideline
