#include "protocol/replication/successor_choice.h"

#include <algorithm>
#include <functional>

#include "protocol/replication/copies.h"

namespace tideline {
namespace {

// A shard without traffic counts like one that logs this much, so light loads are spread by the shard count.
constexpr uint64_t kIdleShardBytesPerSecond = 20'000;

}  // namespace

NodeId choose_successor(const Topology& topology, const ClusterView& cluster_view, ShardId shard,
                        NodeId leader) {
  const auto get_load = [&](ShardId id) {
    return kIdleShardBytesPerSecond + cluster_view.get_leader(id).status.epoch_bytes_per_second;
  };
  std::vector<uint64_t> node_loads(topology.nodes.size());
  std::vector<ShardId> moved_shards;
  for (ShardId id = 0; id < topology.shards.size(); ++id) {
    const NodeId node = cluster_view.get_leader(id).node;
    if (id == shard || node == leader) {
      moved_shards.push_back(id);
    } else if (node != kNoNode) {
      node_loads[node] += get_load(id);
    }
  }
  std::ranges::stable_sort(moved_shards, std::greater(), get_load);
  NodeId successor = kNoNode;
  for (const ShardId id : moved_shards) {
    successor = kNoNode;
    ReplicaNodes copies = list_copies(topology, cluster_view, id);
    std::ranges::sort(copies, {}, [&](NodeId node) { return get_leader_rank(topology, id, node); });
    for (const NodeId node : copies) {
      if (node != leader &&
          (successor == kNoNode || node_loads[node] + get_load(id) / 2 < node_loads[successor]))
        successor = node;
    }
    if (id == shard) break;
    node_loads[successor] += get_load(id);
  }
  return successor;
}

}  // namespace tideline
