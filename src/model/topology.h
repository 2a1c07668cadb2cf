// The sites, nodes and shards of a cluster. Every node has the same topology.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "model/ids.h"

namespace tideline {

struct Topology {
  struct Site {
    std::string name;
  };
  struct Node {
    std::string name;
    SiteId site = 0;
  };
  struct Shard {
    // Nodes at three different sites. The leader prefers the first.
    std::array<NodeId, kReplicaCount> replicas{};
  };
  // Partitions that start with `prefix` are hashed over `shards`.
  struct Route {
    std::string prefix;
    std::vector<ShardId> shards;
  };

  std::vector<Site> sites;
  std::vector<Node> nodes;
  std::vector<Shard> shards;
  // The longest matching prefix applies. A partition that matches none is hashed over all shards.
  std::vector<Route> routes;

  ShardId find_shard(std::string_view partition) const;
  // `partition_hash` is hash_bytes(partition).
  ShardId find_shard(std::string_view partition, uint64_t partition_hash) const;
  // Returns the index of `node` in the replicas of `shard`, or -1.
  int find_replica_index(ShardId shard, NodeId node) const;
  size_t count_replicas(NodeId node) const;
  // Returns the worker of `node` for each shard: the owner of its replica, or else the preferred gateway.
  // Home shards are spread first, because leaders do most of the work.
  std::vector<uint16_t> assign_workers(NodeId node, int worker_count) const;
  // Returns a hash of what peers and stored data must agree on: node ids, the placement of replicas and the
  // mapping of partitions.
  uint64_t compute_fingerprint() const;
};

}  // namespace tideline
