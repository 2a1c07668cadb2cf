// Combines a cluster file with the stored topology of a running cluster. The file may lack nodes that were
// added, and may list them in any order, or list nodes that were removed or are not yet added.
#pragma once

#include <string>

#include "config/cluster_config.h"

namespace tideline {

// Returns `config` with the ids of `topology`. What only the file lists follows those. Of a node that both
// list, the addresses are the file's.
ClusterConfig apply_topology(const ClusterConfig& config, const Topology& topology);

// Returns an empty string if `config` is a file of the cluster that has `topology`. Otherwise it returns what
// the file changes, although it cannot change.
std::string find_topology_conflict(const ClusterConfig& config, const Topology& topology);

// These return the address in `config` if that has an entry for `node`, and otherwise the stored one.
std::string find_client_address(const ClusterConfig& config, const Topology::Node& node);
// `sender` is an id of `config`.
std::string find_peer_address(const ClusterConfig& config, NodeId sender, const Topology::Node& node);
// Replaces the addresses of `node` with those of its entry in `config`, if that has one.
void update_addresses(const ClusterConfig& config, Topology::Node& node);

}  // namespace tideline
