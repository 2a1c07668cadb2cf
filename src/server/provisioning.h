// One-time changes that an operator makes to the data directory of a stopped node.
#pragma once

#include <absl/status/status.h>

#include "config/cluster_config.h"
#include "ports/incarnation.h"

namespace tideline {

// Creates the data directory of `node` in a new cluster. Fails if the directory exists and is not empty.
absl::Status initialize_data_directory(const ClusterConfig& config, NodeId node);

// Accepts that the missing or empty parts of the directory are lost, so that the next start rebuilds them
// from the other nodes. Fails if nothing is missing.
absl::Status declare_data_lost(const ClusterConfig& config, NodeId node);

// Lets the next start of `node`, and no later one, use `waiver`.
absl::Status save_site_waiver(const ClusterConfig& config, NodeId node, const SiteWaiver& waiver);

}  // namespace tideline
