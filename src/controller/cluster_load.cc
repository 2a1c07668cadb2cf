#include "controller/cluster_load.h"

#include <algorithm>

namespace tideline {

ClusterLoad::ClusterLoad(const Topology& topology, std::vector<NodeLoad> node_loads)
    : nodes(std::move(node_loads)), shards(topology.shards.size()) {
  std::vector<Term> terms(shards.size());
  std::vector<std::vector<uint64_t>> log_rates(shards.size());
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node].report == nullptr) continue;
    for (const ShardId shard : nodes[node].report->dominated_shards) {
      if (shard < shards.size()) shards[shard].has_dominant_partition = true;
    }
    for (const ReplicaLoad& replica : nodes[node].report->replicas) {
      if (replica.shard >= shards.size()) continue;
      ShardLoad& shard = shards[replica.shard];
      if (replica.is_complete) log_rates[replica.shard].push_back(replica.log_rate);
      shard.stored_bytes = std::max(shard.stored_bytes, replica.stored_bytes);
      Term& term = terms[replica.shard];
      if (replica.term < term || (replica.term == term && !replica.is_leader)) continue;
      term = replica.term;
      shard.leader = replica.is_leader ? node : kNoNode;
      shard.leader_load = replica.is_leader ? &replica : nullptr;
    }
  }
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    std::vector<uint64_t>& rates = log_rates[shard];
    std::ranges::sort(rates);
    shards[shard].complete_copy_count = static_cast<int>(rates.size());
    shards[shard].log_rate = rates.empty() ? 0 : rates[(rates.size() - 1) / 2];
    shards[shard].long_term_log_rate = shards[shard].log_rate;
  }
}

const ReplicaLoad* ClusterLoad::find_replica(NodeId node, ShardId shard) const {
  if (nodes[node].report == nullptr) return nullptr;
  const std::vector<ReplicaLoad>& replicas = nodes[node].report->replicas;
  const auto replica = std::ranges::find(replicas, shard, &ReplicaLoad::shard);
  return replica == replicas.end() ? nullptr : &*replica;
}

std::vector<NodeId> list_incoming_nodes(const Topology& topology, const ClusterLoad& load, ShardId shard) {
  const ReplicaLoad& leader = *load.shards[shard].leader_load;
  std::vector<NodeId> nodes;
  for (const NodeId node : topology.shards[shard].replicas) {
    if (!leader.has_established_copy(node)) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace tideline
