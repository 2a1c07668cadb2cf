// The sites, nodes and shards of a cluster. The cluster file gives the first version, and shard 0 stores the
// later ones. Sites and nodes are only appended, so an id or a name never changes its meaning.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "model/cluster_incarnation.h"
#include "model/ids.h"
#include "model/split_tree.h"

namespace tideline {

// A node passes through the states in this order, and may skip some. Those of a new cluster begin as kActive.
enum class NodeMembership : uint8_t {
  // It is registered, and has not yet reached the cluster.
  kJoining,
  kActive,
  // It has no replica, and stops when it learns this state.
  kLeaving,
  // Peers refuse it.
  kRemoved,
  kLast = kRemoved,
};

using ReplicaNodes = std::array<NodeId, kReplicaCount>;

struct Topology {
  struct Site {
    std::string name;

    bool operator==(const Site&) const = default;
    TIDELINE_FIELDS(name)
  };
  struct Node {
    std::string name;
    SiteId site = 0;
    NodeMembership membership = NodeMembership::kActive;
    // "host:port". An entry for the node in a cluster file overrides them.
    std::string peer_address;
    std::string client_address;
    // The controller moves its copies to other nodes, and it takes no arbiter's slot.
    bool is_draining = false;
    // It gets copies only from an operator.
    bool is_dedicated = false;
    // The controller has seen that no membership names this draining node, so it may be removed.
    bool is_drained = false;

    bool is_active() const { return membership == NodeMembership::kActive; }
    bool may_be_arbiter() const { return is_active() && !is_draining; }
    bool is_removed() const { return membership == NodeMembership::kRemoved; }
    bool operator==(const Node&) const = default;
    TIDELINE_FIELDS(name, site, membership, peer_address, client_address, is_draining, is_dedicated,
                    is_drained)
  };
  struct Shard {
    // The desired copies, at three different sites. The first is the preferred leader. The shard's leader
    // changes its membership until that has these copies. See Topology::set_replicas.
    ReplicaNodes replicas{};
    // The site whose prefixes map to the shard.
    SiteId home_site = 0;
    // The sites that may store its data, in ascending order. Empty permits all, also those added later.
    std::vector<SiteId> permitted_sites;
    // The topology version that last changed `replicas`, or 0 if none has.
    uint64_t placement_version = 0;
    // What `replicas` was before its first change. Only get_initial_replicas reads it.
    ReplicaNodes initial_replicas{};
    // The nodes that were in `replicas` and may still hold a copy. The controller clears the list once a
    // durable membership of placement_version has exactly the desired copies.
    std::vector<NodeId> outgoing_nodes;
    // The sites that `init` or an operator chose, in the order of `replicas`. The controller returns to them
    // after a repair or a drain. Empty stands for the sites of `replicas`.
    std::vector<SiteId> preferred_sites;
    // An operator has chosen the nodes, so balancing does not change them.
    bool is_pinned = false;
    // An operator's command has halved its parent, and has not reported the result, so a repeat of that
    // command finds this child instead of creating another. Requires kVersion6.
    bool is_split_unreported = false;

    // Returns the copies of a log that has no membership in its epochs.
    const ReplicaNodes& get_initial_replicas() const {
      return placement_version == 0 ? replicas : initial_replicas;
    }
    bool is_moving() const { return !outgoing_nodes.empty(); }
    // Returns `replicas` and then `outgoing_nodes`: all nodes that may hold a copy.
    std::vector<NodeId> list_holders() const;
    bool may_hold_copy(NodeId node) const;
    bool may_use_site(SiteId site) const;
    bool operator==(const Shard&) const = default;
    void visit_fields(auto& visit) {
      for (NodeId& node : replicas) visit(node);
      visit(home_site, permitted_sites, placement_version, outgoing_nodes, preferred_sites, is_pinned);
      if (visit.has_version(kVersion6)) visit(is_split_unreported);
      if (placement_version == 0) return;
      for (NodeId& node : initial_replicas) visit(node);
    }
  };
  // Partitions that start with `prefix` are hashed over `shards`.
  struct Route {
    std::string prefix;
    std::vector<ShardId> shards;

    bool operator==(const Route&) const = default;
    TIDELINE_FIELDS(prefix, shards)
  };

  std::vector<Site> sites;
  std::vector<Node> nodes;
  std::vector<Shard> shards;
  // The longest matching prefix applies. A partition that matches none is hashed over all buckets.
  std::vector<Route> routes;
  // Each change adds 1. It is 0 in a topology that is derived from a cluster file, and 1 after `init`.
  uint64_t version = 0;
  ClusterVersion cluster_version = kOldestClusterVersion;
  // compute_fingerprint of the first version, if this is a later one.
  uint64_t original_fingerprint = 0;
  SplitTree splits;
  // A node has loaded a grant, so a cluster file without any does not allow every certificate. Requires
  // kVersion6.
  bool requires_grants = false;
  // It is kUnknownIncarnation after `init`, until the first change. Requires kVersion6.
  ClusterIncarnation incarnation = kLegacyIncarnation;

  // The buckets are the shards that the cluster was created with. All later shards result from their splits.
  size_t get_bucket_count() const { return shards.size() - splits.get_count(); }
  ShardId find_shard(std::string_view partition) const;
  // `partition_hash` is hash_bytes(partition).
  ShardId find_shard(std::string_view partition, uint64_t partition_hash) const;
  // Returns kNoNode if no node has or had that name.
  NodeId find_node(std::string_view name) const;
  std::optional<SiteId> find_site(std::string_view name) const;
  // Returns the index of `node` in the replicas of `shard`, or -1.
  int find_replica_index(ShardId shard, NodeId node) const;
  size_t count_replicas(NodeId node) const;
  // Returns the version that a change of this topology gets. `init` saves version 1, but a node that was
  // rebuilt while no peer answered begins with 0.
  uint64_t get_next_version() const { return std::max<uint64_t>(version + 1, 2); }
  // Changes the desired copies of `shard`, as part of the change to get_next_version(). It checks nothing.
  void set_replicas(ShardId shard, const ReplicaNodes& replicas);
  // True if `node` exists and is not removed.
  bool has_node(NodeId node) const { return node < nodes.size() && !nodes[node].is_removed(); }
  // Returns the worker of `node` for each shard: the owner of its replica, or else the preferred gateway.
  // Home shards are spread first, because leaders do most of the work. The result covers all possible shards,
  // and ShardWorkers::assign_children improves it after a split.
  std::vector<uint16_t> assign_workers(NodeId node, int worker_count) const;
  // Returns a hash of what peers and stored data must agree on: the node ids, the placement of replicas and
  // the mapping of partitions in the first version. All versions of a topology have the same.
  uint64_t compute_fingerprint() const;
  bool has_random_incarnation() const { return is_random_incarnation(incarnation); }
  // True if this can be a later version of `earlier`: it keeps its fingerprint, a random incarnation, and all
  // of its ids.
  bool is_successor_of(const Topology& earlier) const;

  bool operator==(const Topology&) const = default;
  // The cluster version comes first in every encoding, and selects that of the other fields.
  void visit_fields(auto& visit) {
    visit(cluster_version);
    visit.set_version(cluster_version);
    visit(version, original_fingerprint, sites, nodes, shards, routes, splits);
    if (visit.has_version(kVersion6)) visit(requires_grants, incarnation);
  }
};

// Returns none if `bytes` is malformed, or if an id in it is out of range.
std::optional<Topology> decode_topology(std::string_view bytes);

// Returns "joining", "active", "leaving" or "removed".
std::string_view get_membership_name(NodeMembership membership);

}  // namespace tideline
