#include "model/topology.h"

#include <algorithm>

#include "base/codec.h"
#include "base/hash.h"

namespace tideline {

ShardId Topology::find_shard(std::string_view partition) const {
  return find_shard(partition, hash_bytes(partition));
}

ShardId Topology::find_shard(std::string_view partition, uint64_t partition_hash) const {
  const Route* match = nullptr;
  for (const Route& route : routes) {
    const bool is_longer = match == nullptr || route.prefix.size() > match->prefix.size();
    if (is_longer && partition.starts_with(route.prefix)) match = &route;
  }
  if (match == nullptr) return static_cast<ShardId>(partition_hash % shards.size());
  return match->shards[partition_hash % match->shards.size()];
}

int Topology::find_replica_index(ShardId shard, NodeId node) const {
  const auto& replicas = shards[shard].replicas;
  const auto* replica = std::find(replicas.begin(), replicas.end(), node);
  return replica == replicas.end() ? -1 : static_cast<int>(replica - replicas.begin());
}

size_t Topology::count_replicas(NodeId node) const {
  return std::ranges::count_if(
      shards, [&](const Shard& shard) { return std::ranges::count(shard.replicas, node) > 0; });
}

std::vector<uint16_t> Topology::assign_workers(NodeId node, int worker_count) const {
  std::vector<uint16_t> workers(shards.size());
  int next_worker = 0;
  for (const int replica_index : {0, 1, 2, -1}) {
    for (size_t shard = 0; shard < shards.size(); ++shard) {
      if (find_replica_index(static_cast<ShardId>(shard), node) != replica_index) continue;
      workers[shard] = static_cast<uint16_t>(next_worker++ % worker_count);
    }
  }
  return workers;
}

uint64_t Topology::compute_fingerprint() const {
  std::string bytes = encode(nodes.size(), shards.size());
  for (const Node& node : nodes) append_encoded(bytes, node.name, node.site);
  for (const Shard& shard : shards) {
    for (const NodeId node : shard.replicas) append_encoded(bytes, node);
  }
  for (const Route& route : routes) append_encoded(bytes, route.prefix, route.shards);
  return hash_bytes(bytes);
}

}  // namespace tideline
