#include "model/topology_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "model/placement_change.h"
#include "model/refusal.h"

namespace tideline {
namespace {

constexpr size_t kMaxListedShardCount = 8;

absl::Status check_addresses_unused(const Topology& topology, const NodeRegistration& registration) {
  for (const Topology::Node& node : topology.nodes) {
    if (node.is_removed() || node.name == registration.name) continue;
    for (const std::string& address : {registration.peer_address, registration.client_address}) {
      if (address == node.peer_address || address == node.client_address)
        return make_refusal("address {} belongs to node {}", address, node.name);
    }
  }
  return absl::OkStatus();
}

absl::Status check_no_replicas(const Topology& topology, NodeId node) {
  std::vector<ShardId> shards;
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (topology.shards[shard].may_hold_copy(node)) shards.push_back(shard);
  }
  if (shards.empty()) return absl::OkStatus();
  const size_t count = shards.size();
  shards.resize(std::min(count, kMaxListedShardCount));
  return make_refusal(
      "node {} has {} replicas, whose shards would be left without {} sites: {}{}; run `tideline drain-node` "
      "first",
      topology.nodes[node].name, count, kReplicaCount, fmt::join(shards, ", "),
      count > shards.size() ? ", ..." : "");
}

// Returns the value for Shard::permitted_sites.
absl::StatusOr<std::vector<SiteId>> resolve_permitted_sites(const Topology& topology,
                                                            const Topology::Shard& shard,
                                                            const std::vector<std::string>& names) {
  if (std::ranges::count(names, kAllSites) > 0) return std::vector<SiteId>();
  std::set<SiteId> sites;
  for (const std::string& name : names) {
    const std::optional<SiteId> site = topology.find_site(name);
    if (!site)
      return make_refusal("the cluster has no site {:?}; add a node there first", name.substr(0, 128));
    sites.insert(*site);
  }
  if (sites.empty()) {
    for (const NodeId node : shard.replicas) sites.insert(topology.nodes[node].site);
  }
  return std::vector(sites.begin(), sites.end());
}

}  // namespace

absl::Status register_node(Topology& topology, const NodeRegistration& registration) {
  NodeId id = topology.find_node(registration.name);
  if (id != kNoNode) {
    const Topology::Node& node = topology.nodes[id];
    if (node.is_active()) return make_refusal("node {} is already a member of the cluster", node.name);
    if (node.membership != NodeMembership::kJoining)
      return make_refusal("node {} was removed, and a name cannot be used again", node.name);
    if (const std::string& site = topology.sites[node.site].name; site != registration.site)
      return make_refusal("node {} was added at site {}, not {}", node.name, site, registration.site);
  } else if (topology.nodes.size() == kMaxNodeCount) {
    return make_refusal("the cluster has had {} nodes, which is the limit", kMaxNodeCount);
  } else {
    if (!topology.find_site(registration.site)) topology.sites.push_back({registration.site});
    id = topology.nodes.size();
    topology.nodes.push_back(
        {registration.name, topology.find_site(registration.site).value(), NodeMembership::kJoining});
  }
  topology.nodes[id].peer_address = registration.peer_address;
  topology.nodes[id].client_address = registration.client_address;
  topology.nodes[id].is_dedicated = registration.is_dedicated;
  return check_addresses_unused(topology, registration);
}

absl::Status advance_membership(Topology& topology, std::string_view name, NodeMembership membership) {
  const absl::StatusOr<NodeId> id = find_named_node(topology, name);
  if (!id.ok()) return id.status();
  Topology::Node& node = topology.nodes[*id];
  node.membership = std::max(node.membership, membership);
  return node.membership > NodeMembership::kActive ? check_no_replicas(topology, *id) : absl::OkStatus();
}

absl::Status prepare_removal(Topology& topology, std::string_view name) {
  const absl::StatusOr<NodeId> id = find_named_node(topology, name);
  if (!id.ok()) return id.status();
  const Topology::Node& node = topology.nodes[*id];
  if (node.is_draining || node.is_removed()) return absl::OkStatus();
  return topology.count_replicas(*id) > 0 ? check_no_replicas(topology, *id) : drain_node(topology, name);
}

absl::Status advance_removal(Topology& topology, std::string_view name, NodeMembership membership) {
  if (const NodeId id = topology.find_node(name); id != kNoNode && !is_removable(topology.nodes[id]))
    return make_refusal("node {} is not drained, so a shard may need its copy or its vote", name);
  return advance_membership(topology, name, membership);
}

absl::Status permit_sites(Topology& topology,
                          const std::map<std::string, std::vector<std::string>>& site_names) {
  for (Topology::Shard& shard : topology.shards) {
    const auto entry = site_names.find(topology.sites[shard.home_site].name);
    if (entry == site_names.end()) continue;
    absl::StatusOr<std::vector<SiteId>> sites = resolve_permitted_sites(topology, shard, entry->second);
    if (!sites.ok()) return sites.status();
    shard.permitted_sites = *std::move(sites);
  }
  return absl::OkStatus();
}

absl::Status restrict_other_sites(Topology& topology,
                                  const std::map<std::string, std::vector<std::string>>& site_names,
                                  const std::vector<std::string>& default_names) {
  for (Topology::Shard& shard : topology.shards) {
    const std::string& home_site = topology.sites[shard.home_site].name;
    if (site_names.contains(home_site)) continue;
    absl::StatusOr<std::vector<SiteId>> sites = resolve_permitted_sites(topology, shard, default_names);
    if (!sites.ok()) return sites.status();
    if (sites->empty()) continue;
    std::erase_if(*sites, [&](SiteId site) { return !shard.may_use_site(site); });
    if (sites->size() < kReplicaCount) {
      return make_refusal(
          "the shards of site {} would have {} permitted sites; list that site in the cluster file again",
          home_site, sites->size());
    }
    shard.permitted_sites = *std::move(sites);
  }
  return absl::OkStatus();
}

absl::Status raise_cluster_version(Topology& topology, ClusterVersion version,
                                   const std::vector<ClusterVersion>& newest_versions) {
  if (topology.cluster_version >= version) return absl::OkStatus();
  for (NodeId node = 0; node < topology.nodes.size(); ++node) {
    if (!topology.has_node(node)) continue;
    const std::string& name = topology.nodes[node].name;
    const ClusterVersion newest = node < newest_versions.size() ? newest_versions[node] : 0;
    if (newest == 0) {
      return make_refusal(
          "node {} is not connected, so it may not support cluster version {}; start it or remove it", name,
          version);
    }
    if (newest < version) {
      return make_refusal("node {} supports cluster versions up to {}, not {}; upgrade it first", name,
                          newest, version);
    }
  }
  topology.cluster_version = version;
  return absl::OkStatus();
}

}  // namespace tideline
