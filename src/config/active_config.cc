#include "config/active_config.h"

#include <algorithm>

#include "config/stored_config.h"

namespace tideline {

ClusterConfig select_active_nodes(const ClusterConfig& config, const Topology& topology) {
  std::vector<NodeId> active_nodes;
  for (NodeId node = 0; node < topology.nodes.size(); ++node) {
    if (topology.nodes[node].is_active()) active_nodes.push_back(node);
  }
  std::ranges::stable_sort(active_nodes, {}, [&](NodeId node) {
    return std::ranges::find(config.nodes, topology.nodes[node].name, &NodeConfig::name) -
           config.nodes.begin();
  });
  Topology view = topology;
  view.original_fingerprint = topology.compute_fingerprint();
  view.nodes.clear();
  // Only an initial replica can be on a node that is not active.
  std::vector<NodeId> new_ids(topology.nodes.size());
  for (const NodeId node : active_nodes) {
    new_ids[node] = view.nodes.size();
    view.nodes.push_back(topology.nodes[node]);
  }
  for (Topology::Shard& shard : view.shards) {
    for (NodeId& node : shard.replicas) node = new_ids[node];
    for (NodeId& node : shard.initial_replicas) node = new_ids[node];
    for (NodeId& node : shard.outgoing_nodes) node = new_ids[node];
  }
  ClusterConfig result = apply_topology(config, view);
  result.nodes.resize(view.nodes.size());
  for (NodeId node = 0; node < view.nodes.size(); ++node) {
    result.nodes[node].is_dedicated = view.nodes[node].is_dedicated;
    std::erase_if(result.nodes[node].peer_overrides,
                  [&](const auto& entry) { return entry.first >= view.nodes.size(); });
  }
  return result;
}

}  // namespace tideline
