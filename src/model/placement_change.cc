#include "model/placement_change.h"

#include <algorithm>
#include <set>

#include "model/refusal.h"

namespace tideline {
namespace {

// The nodes that an argument names. A node's name takes precedence over a site's.
struct NodeSelection {
  std::vector<NodeId> nodes;
  bool is_site = false;

  NodeId find_copy(const Topology::Shard& shard) const {
    const auto* copy = std::ranges::find_first_of(shard.replicas, nodes);
    return copy == shard.replicas.end() ? kNoNode : *copy;
  }
};

absl::StatusOr<NodeSelection> select_nodes(const Topology& topology, std::string_view name) {
  if (const NodeId node = topology.find_node(name); node != kNoNode) return NodeSelection{{node}};
  const std::optional<SiteId> site = topology.find_site(name);
  if (!site) return make_refusal("the cluster has no node or site {:?}", name.substr(0, 128));
  NodeSelection selection{.is_site = true};
  for (NodeId node = 0; node < topology.nodes.size(); ++node) {
    if (topology.nodes[node].site == *site) selection.nodes.push_back(node);
  }
  return selection;
}

absl::StatusOr<NodeId> choose_target(const Topology& topology, ShardId shard, NodeSelection selection) {
  const Topology::Node& first = topology.nodes[selection.nodes.front()];
  const std::string& site_name = topology.sites[first.site].name;
  if (!topology.shards[shard].may_use_site(first.site)) {
    return make_refusal("shard {} may not use site {}; see permitted_sites and `tideline permit-sites`",
                        shard, site_name);
  }
  if (!selection.is_site) {
    if (!first.is_active())
      return make_refusal("node {} is {}, not active", first.name, get_membership_name(first.membership));
    if (first.is_draining) return make_refusal("node {} is draining", first.name);
    return selection.nodes.front();
  }
  std::erase_if(selection.nodes, [&](NodeId node) { return !may_receive_copy(topology, shard, node); });
  if (selection.nodes.empty())
    return make_refusal("site {} has no active node that is neither draining nor dedicated", site_name);
  return std::ranges::min(selection.nodes, {}, [&](NodeId node) { return topology.count_replicas(node); });
}

// Returns the desired copies after `move`, without a change of the preferred leader.
absl::StatusOr<ReplicaNodes> replace_copy(const Topology& topology, const ReplicaMove& move,
                                          const NodeSelection& source, const NodeSelection& target) {
  const auto id = static_cast<ShardId>(move.shard);
  const Topology::Shard& shard = topology.shards[id];
  const NodeId old_copy = source.find_copy(shard);
  const NodeId present_copy = target.find_copy(shard);
  if (present_copy != kNoNode && (old_copy == kNoNode || old_copy == present_copy)) return shard.replicas;
  if (old_copy == kNoNode) {
    return make_refusal("{} has no copy of shard {}; its copies are on {}", move.source, id,
                        format_desired_copies(topology, id));
  }
  const absl::StatusOr<NodeId> new_copy = choose_target(topology, id, target);
  if (!new_copy.ok()) return new_copy.status();
  for (const NodeId node : shard.replicas) {
    const SiteId site = topology.nodes[node].site;
    if (node == old_copy || site != topology.nodes[*new_copy].site) continue;
    return make_refusal("shard {} would be left without {} sites, because it has a copy at {}, on {}", id,
                        kReplicaCount, topology.sites[site].name, topology.nodes[node].name);
  }
  ReplicaNodes replicas = shard.replicas;
  std::ranges::replace(replicas, old_copy, *new_copy);
  return replicas;
}

size_t count_usable_sites(const Topology& topology, ShardId shard) {
  std::set<SiteId> sites;
  for (NodeId node = 0; node < topology.nodes.size(); ++node) {
    const bool keeps_copy =
        topology.find_replica_index(shard, node) >= 0 && !topology.nodes[node].is_draining;
    if (keeps_copy || may_receive_copy(topology, shard, node)) sites.insert(topology.nodes[node].site);
  }
  return sites.size();
}

}  // namespace

absl::Status move_replica(Topology& topology, const ReplicaMove& move) {
  if (absl::Status status = check_shard_exists(topology, move.shard); !status.ok()) return status;
  const absl::StatusOr<NodeSelection> source = select_nodes(topology, move.source);
  if (!source.ok()) return source.status();
  const absl::StatusOr<NodeSelection> target = select_nodes(topology, move.target);
  if (!target.ok()) return target.status();
  absl::StatusOr<ReplicaNodes> replicas = replace_copy(topology, move, *source, *target);
  if (!replicas.ok()) return replicas.status();
  if (move.makes_preferred_leader) {
    auto* leader = std::ranges::find_first_of(*replicas, target->nodes);
    std::rotate(replicas->begin(), leader, leader + 1);
  }
  const auto id = static_cast<ShardId>(move.shard);
  Topology::Shard& shard = topology.shards[id];
  shard.is_pinned = shard.is_pinned || !target->is_site;
  if (*replicas == shard.replicas) return absl::OkStatus();
  topology.set_replicas(id, *replicas);
  shard.preferred_sites.clear();
  return absl::OkStatus();
}

absl::Status unpin_shard(Topology& topology, uint32_t shard) {
  absl::Status status = check_shard_exists(topology, shard);
  if (status.ok()) topology.shards[shard].is_pinned = false;
  return status;
}

absl::Status drain_node(Topology& topology, std::string_view name) {
  const absl::StatusOr<NodeId> node = find_named_node(topology, name);
  if (!node.ok()) return node.status();
  if (topology.nodes[*node].is_removed()) return make_refusal("node {} was removed", name);
  topology.nodes[*node].is_draining = true;
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (!topology.shards[shard].may_hold_copy(*node) || count_usable_sites(topology, shard) >= kReplicaCount)
      continue;
    return make_refusal(
        "without node {}, shard {} would be left without {} sites; add a node at {}, or at another site that "
        "permitted_sites lists for the shards of {}",
        name, shard, kReplicaCount, topology.sites[topology.nodes[*node].site].name,
        topology.sites[topology.shards[shard].home_site].name);
  }
  return absl::OkStatus();
}

absl::Status cancel_drain(Topology& topology, std::string_view name) {
  const absl::StatusOr<NodeId> id = find_named_node(topology, name);
  if (!id.ok()) return id.status();
  Topology::Node& node = topology.nodes[*id];
  if (node.membership > NodeMembership::kActive)
    return make_refusal("node {} is already {}", name, get_membership_name(node.membership));
  node.is_draining = false;
  node.is_drained = false;
  return absl::OkStatus();
}

bool may_receive_copy(const Topology& topology, ShardId shard, NodeId node) {
  const Topology::Node& target = topology.nodes[node];
  return target.is_active() && !target.is_draining && !target.is_dedicated &&
         topology.shards[shard].may_use_site(target.site);
}

std::vector<SiteId> list_preferred_sites(const Topology& topology, ShardId shard) {
  std::vector<SiteId> sites = topology.shards[shard].preferred_sites;
  if (!sites.empty()) return sites;
  for (const NodeId node : topology.shards[shard].replicas) sites.push_back(topology.nodes[node].site);
  return sites;
}

std::string format_desired_copies(const Topology& topology, ShardId shard) {
  std::vector<std::string_view> names;
  for (const NodeId node : topology.shards[shard].replicas) names.push_back(topology.nodes[node].name);
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace tideline
