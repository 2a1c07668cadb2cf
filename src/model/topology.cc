#include "model/topology.h"

#include <algorithm>
#include <numeric>

#include "base/codec.h"
#include "base/hash.h"
#include "model/limits.h"

namespace tideline {
namespace {

bool has_valid_ids(const Topology& topology) {
  const auto is_site = [&](SiteId site) { return site < topology.sites.size(); };
  const auto is_node = [&](NodeId node) { return topology.has_node(node); };
  const auto is_bucket = [&](ShardId shard) { return shard < topology.get_bucket_count(); };
  const auto is_valid_shard = [&](const Topology::Shard& shard) {
    return std::ranges::all_of(shard.replicas, is_node) && is_site(shard.home_site) &&
           std::ranges::all_of(shard.permitted_sites, is_site) &&
           std::ranges::all_of(shard.outgoing_nodes, is_node) &&
           std::ranges::max(shard.initial_replicas) < topology.nodes.size() &&
           std::ranges::all_of(shard.preferred_sites, is_site) &&
           (shard.preferred_sites.empty() || shard.preferred_sites.size() == kReplicaCount);
  };
  const auto is_valid_route = [&](const Topology::Route& route) {
    return !route.shards.empty() && std::ranges::all_of(route.shards, is_bucket);
  };
  return topology.nodes.size() <= kMaxNodeCount && topology.shards.size() <= kMaxShardCount &&
         topology.splits.is_valid(topology.shards.size()) &&
         std::ranges::all_of(topology.nodes, is_site, &Topology::Node::site) &&
         std::ranges::all_of(topology.shards, is_valid_shard) &&
         std::ranges::all_of(topology.routes, is_valid_route);
}

}  // namespace

std::vector<NodeId> Topology::Shard::list_holders() const {
  std::vector<NodeId> holders(replicas.begin(), replicas.end());
  holders.insert(holders.end(), outgoing_nodes.begin(), outgoing_nodes.end());
  return holders;
}

bool Topology::Shard::may_hold_copy(NodeId node) const {
  return std::ranges::count(replicas, node) > 0 || std::ranges::count(outgoing_nodes, node) > 0;
}

bool Topology::Shard::may_use_site(SiteId site) const {
  return permitted_sites.empty() || std::ranges::count(permitted_sites, site) > 0;
}

ShardId Topology::find_shard(std::string_view partition) const {
  return find_shard(partition, hash_bytes(partition));
}

ShardId Topology::find_shard(std::string_view partition, uint64_t partition_hash) const {
  if (is_system_partition(partition)) return 0;
  const Route* match = nullptr;
  for (const Route& route : routes) {
    const bool is_longer = match == nullptr || route.prefix.size() > match->prefix.size();
    if (is_longer && partition.starts_with(route.prefix)) match = &route;
  }
  const ShardId bucket = match == nullptr ? static_cast<ShardId>(partition_hash % get_bucket_count())
                                          : match->shards[partition_hash % match->shards.size()];
  return splits.get_count() == 0 ? bucket : splits.find_owner(bucket, partition, partition_hash);
}

NodeId Topology::find_node(std::string_view name) const {
  const auto node = std::ranges::find(nodes, name, &Node::name);
  return node == nodes.end() ? kNoNode : static_cast<NodeId>(node - nodes.begin());
}

std::optional<SiteId> Topology::find_site(std::string_view name) const {
  const auto site = std::ranges::find(sites, name, &Site::name);
  if (site == sites.end()) return std::nullopt;
  return static_cast<SiteId>(site - sites.begin());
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

void Topology::set_replicas(ShardId shard, const ReplicaNodes& replicas) {
  Shard& target = shards[shard];
  if (replicas == target.replicas) return;
  original_fingerprint = compute_fingerprint();
  target.initial_replicas = target.get_initial_replicas();
  if (target.preferred_sites.empty()) {
    for (const NodeId node : target.replicas) target.preferred_sites.push_back(nodes[node].site);
  }
  target.outgoing_nodes = target.list_holders();
  std::erase_if(target.outgoing_nodes, [&](NodeId node) { return std::ranges::count(replicas, node) > 0; });
  target.replicas = replicas;
  target.placement_version = get_next_version();
}

std::vector<uint16_t> Topology::assign_workers(NodeId node, int worker_count) const {
  std::vector<uint16_t> workers(kMaxShardCount);
  int next_worker = 0;
  // A shard without a replica may move here. Ids alternate between sites, so dealing them by id could give
  // one worker all that this node may come to lead.
  const auto get_group = [&](ShardId shard) {
    const int replica_index = find_replica_index(shard, node);
    return replica_index >= 0 ? replica_index : int{kReplicaCount} + shards[shard].home_site;
  };
  std::vector<ShardId> order(shards.size());
  std::iota(order.begin(), order.end(), ShardId{0});
  std::ranges::stable_sort(order, {}, get_group);
  for (const ShardId shard : order) workers[shard] = static_cast<uint16_t>(next_worker++ % worker_count);
  for (size_t shard = shards.size(); shard < workers.size(); ++shard)
    workers[shard] = static_cast<uint16_t>(next_worker++ % worker_count);
  return workers;
}

uint64_t Topology::compute_fingerprint() const {
  if (original_fingerprint != 0) return original_fingerprint;
  std::string bytes = encode(nodes.size(), shards.size());
  for (const Node& node : nodes) append_encoded(bytes, node.name, node.site);
  for (const Shard& shard : shards) {
    for (const NodeId node : shard.replicas) append_encoded(bytes, node);
  }
  for (const Route& route : routes) append_encoded(bytes, route.prefix, route.shards);
  return hash_bytes(bytes);
}

bool Topology::is_successor_of(const Topology& earlier) const {
  const auto is_same_node = [](const Node& before, const Node& after) {
    return before.name == after.name && before.site == after.site && before.membership <= after.membership;
  };
  return version > earlier.version && cluster_version >= earlier.cluster_version &&
         compute_fingerprint() == earlier.compute_fingerprint() &&
         (incarnation == earlier.incarnation || !earlier.has_random_incarnation()) &&
         get_bucket_count() == earlier.get_bucket_count() &&
         std::ranges::mismatch(earlier.splits.list_splits(), splits.list_splits()).in1 ==
             earlier.splits.list_splits().end() &&
         std::ranges::mismatch(earlier.sites, sites).in1 == earlier.sites.end() &&
         std::ranges::mismatch(earlier.nodes, nodes, is_same_node).in1 == earlier.nodes.end();
}

std::optional<Topology> decode_topology(std::string_view bytes) {
  Topology topology;
  if (!decode(bytes, topology) || !has_valid_ids(topology)) return std::nullopt;
  return topology;
}

std::string_view get_membership_name(NodeMembership membership) {
  constexpr std::array kNames = {"joining", "active", "leaving", "removed"};
  return kNames.at(static_cast<size_t>(membership));
}

}  // namespace tideline
