// Loopback ports for the nodes of a local cluster.
//
// A node has an aligned block of four ports below the ephemeral range. The emulator holds one of them while
// the cluster runs, so neither another cluster nor an outgoing connection takes the ports of a stopped node.
#pragma once

#include "config/cluster_config.h"

namespace tideline {

// Returns whether the port can be bound, for both TCP and UDP.
bool is_port_free(const Address& address);

// Returns whether the ports that the node itself binds are free.
bool are_node_ports_free(const NodeConfig& node);

// Gives a free block to each node that has no ports or whose ports are taken. No process may run.
// The advertised peer address is the emulator's.
void assign_free_ports(ClusterConfig& config);
// Likewise for one `node` of `config`.
void assign_free_ports(const ClusterConfig& config, NodeConfig& node);

}  // namespace tideline
