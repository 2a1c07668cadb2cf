// Finds the topology with which a node opens its data directory.
#pragma once

#include <absl/status/statusor.h>

#include "config/cluster_config.h"

namespace tideline {

struct NodeSetup {
  // It has the stored topology if the directory has one.
  ClusterConfig config;
  // The id in `config`.
  NodeId node = 0;
  // The lowest version at which the node may run.
  ClusterVersion cluster_version = kOldestClusterVersion;
};

// Applies the topology in the data directory of `node` to `config`. Fails if the two conflict, if the node
// was removed, or if `versions` does not support the directory. Changes nothing.
absl::StatusOr<NodeSetup> load_node_setup(const ClusterConfig& config, NodeId node,
                                          const ClusterVersions& versions);

// Like load_node_setup, with the `topology` of a peer.
absl::StatusOr<NodeSetup> make_node_setup(const ClusterConfig& config, NodeId node, const Topology& topology,
                                          const ClusterVersions& versions);

// Writes the topology of `setup` to the data directory, which must exist.
absl::Status save_node_setup(const NodeSetup& setup);

}  // namespace tideline
