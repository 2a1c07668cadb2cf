// One-time changes that an operator makes to the data directory of a stopped node.
#pragma once

#include <absl/status/status.h>

#include <functional>

#include "config/cluster_config.h"
#include "ports/incarnation.h"

namespace tideline {

// Creates the data directory of `node` in a new cluster. Fails if the directory exists and is not empty.
// The cluster begins at the newest of `versions`.
absl::Status initialize_data_directory(const ClusterConfig& config, NodeId node,
                                       const ClusterVersions& versions = {});

// Creates the data directory of `node`, which is kJoining in `topology`. Fails like
// initialize_data_directory.
absl::Status join_cluster(const ClusterConfig& config, NodeId node, const Topology& topology,
                          const ClusterVersions& versions = {});

// Accepts that the missing or empty parts of the directory are lost, so that the next start rebuilds them
// from the other nodes. Fails if nothing is missing. If the directory has no topology, it gets the
// result of `fetch_topology`, or else that of the cluster file.
absl::Status declare_data_lost(const ClusterConfig& config, NodeId node,
                               const std::function<std::optional<Topology>()>& fetch_topology = {},
                               const ClusterVersions& versions = {});

// Lets the next start of `node`, and no later one, use `waiver`.
absl::Status save_site_waiver(const ClusterConfig& config, NodeId node, const SiteWaiver& waiver,
                              const ClusterVersions& versions = {});

}  // namespace tideline
