// Where the copies of a shard are, according to its leader's last status. Topology::Shard::replicas says only
// where they should be.
#pragma once

#include <algorithm>
#include <utility>

#include "model/topology.h"
#include "protocol/messaging/cluster_view.h"

namespace tideline {

// Returns the copies without the learner, or the desired ones while the worker knows no others.
inline ReplicaNodes list_copies(const Topology& topology, const ClusterView& cluster_view, ShardId shard) {
  const auto& copies = cluster_view.get_leader(shard).status.copies;
  const auto is_known = [&](NodeId node) { return node < topology.nodes.size(); };
  if (copies.size() < kReplicaCount || !std::all_of(copies.begin(), copies.begin() + kReplicaCount, is_known))
    return topology.shards[shard].replicas;
  return {copies[0], copies[1], copies[2]};
}

// Orders the copies of `shard` by their preference as its leader. The home has the lowest rank.
inline std::pair<unsigned, NodeId> get_leader_rank(const Topology& topology, ShardId shard, NodeId node) {
  return {static_cast<unsigned>(topology.find_replica_index(shard, node)), node};
}

// Returns the preferred leader among the present copies. While the home copy moves, that is the outgoing one.
inline NodeId find_home(const Topology& topology, const ClusterView& cluster_view, ShardId shard) {
  const Topology::Shard& entry = topology.shards[shard];
  if (!entry.is_moving()) return entry.replicas[0];
  const SiteId home_site = topology.nodes[entry.replicas[0]].site;
  return std::ranges::min(list_copies(topology, cluster_view, shard), {}, [&](NodeId node) {
    return std::pair(topology.nodes[node].site != home_site, get_leader_rank(topology, shard, node));
  });
}

}  // namespace tideline
