#include "config/stored_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace tideline {
namespace {

// Puts each of `entries` in place of the element of `merged` with its name, or appends it. Returns their
// indexes.
template <typename Id, typename Entry>
std::vector<Id> merge_by_name(const std::vector<Entry>& entries, std::vector<Entry>& merged) {
  std::vector<Id> ids;
  for (const Entry& entry : entries) {
    ids.push_back(std::ranges::find(merged, entry.name, &Entry::name) - merged.begin());
    merged.resize(std::max<size_t>(merged.size(), ids.back() + 1));
    merged[ids.back()] = entry;
  }
  return ids;
}

// Returns kNoNode unless the file itself lists the node, in which case it has a data directory.
NodeId find_listed_node(const ClusterConfig& config, const std::string& name) {
  const auto node = std::ranges::find(config.nodes, name, &NodeConfig::name);
  const bool is_listed = node != config.nodes.end() && !node->data_directory.empty();
  return is_listed ? static_cast<NodeId>(node - config.nodes.begin()) : kNoNode;
}

Endpoint make_endpoint(const std::string& text) {
  const Address address = parse_address(text).value_or(Address());
  return {address, address};
}

std::string find_prefix_conflict(const SiteConfig& site, const Topology& topology) {
  const std::optional<SiteId> id = topology.find_site(site.name);
  if (!id || std::ranges::count(topology.shards, *id, &Topology::Shard::home_site) == 0) return {};
  std::set<std::string> prefixes;
  for (const Topology::Route& route : topology.routes) {
    if (topology.shards[route.shards.front()].home_site == *id) prefixes.insert(route.prefix);
  }
  if (prefixes == std::set(site.prefixes.begin(), site.prefixes.end())) return {};
  return fmt::format("site {} has the prefixes [{:?}]", site.name, fmt::join(prefixes, ", "));
}

}  // namespace

ClusterConfig apply_topology(const ClusterConfig& config, const Topology& topology) {
  ClusterConfig merged = config;
  merged.stored_topology = topology;
  merged.shard_count = static_cast<int>(topology.get_bucket_count());
  merged.shard_placements.clear();
  merged.sites.clear();
  merged.nodes.clear();
  for (const Topology::Site& site : topology.sites) merged.sites.push_back({.name = site.name});
  for (const Topology::Node& node : topology.nodes) {
    merged.nodes.push_back(
        {node.name, node.site, make_endpoint(node.peer_address), make_endpoint(node.client_address)});
  }
  const auto site_ids = merge_by_name<SiteId>(config.sites, merged.sites);
  const auto node_ids = merge_by_name<NodeId>(config.nodes, merged.nodes);
  if (config.leader_site) merged.leader_site = site_ids[*config.leader_site];
  for (SiteId index = 0; index < config.sites.size(); ++index) {
    SiteConfig& site = merged.sites[site_ids[index]];
    for (SiteId& follower : site.followers) follower = site_ids[follower];
    site.round_trips.assign(merged.sites.size(), Duration::zero());
    for (SiteId other = 0; other < config.sites.size(); ++other)
      site.round_trips[site_ids[other]] = config.get_round_trip(index, other);
  }
  for (NodeId index = 0; index < config.nodes.size(); ++index) {
    NodeConfig& node = merged.nodes[node_ids[index]];
    node.site = site_ids[node.site];
    node.peer_overrides.clear();
    for (const auto& [peer, address] : config.nodes[index].peer_overrides)
      node.peer_overrides[node_ids[peer]] = address;
  }
  return merged;
}

std::string find_client_address(const ClusterConfig& config, const Topology::Node& node) {
  const NodeId id = find_listed_node(config, node.name);
  return id == kNoNode ? node.client_address : config.nodes[id].client.advertised.to_string();
}

std::string find_peer_address(const ClusterConfig& config, NodeId sender, const Topology::Node& node) {
  const NodeId id = find_listed_node(config, node.name);
  return id == kNoNode ? node.peer_address : config.get_peer_address(sender, id).to_string();
}

void update_addresses(const ClusterConfig& config, Topology::Node& node) {
  const NodeId id = find_listed_node(config, node.name);
  if (id == kNoNode) return;
  node.peer_address = config.nodes[id].peer.advertised.to_string();
  node.client_address = config.nodes[id].client.advertised.to_string();
}

std::string find_topology_conflict(const ClusterConfig& config, const Topology& topology) {
  if (std::cmp_not_equal(config.shard_count, topology.get_bucket_count()))
    return fmt::format("shard_count is {}, not {}", topology.get_bucket_count(), config.shard_count);
  for (const SiteConfig& site : config.sites) {
    if (std::string conflict = find_prefix_conflict(site, topology); !conflict.empty()) return conflict;
  }
  size_t common_node_count = 0;
  for (const NodeConfig& node : config.nodes) {
    const NodeId id = topology.find_node(node.name);
    if (id == kNoNode) continue;
    ++common_node_count;
    const std::string& site = topology.sites[topology.nodes[id].site].name;
    if (site != config.sites[node.site].name)
      return fmt::format("node {} is at site {}, not {}", node.name, site, config.sites[node.site].name);
  }
  // The file determines the placement only as long as it has the nodes with which the cluster was created.
  const bool has_original_nodes = topology.original_fingerprint == 0 &&
                                  common_node_count == config.nodes.size() &&
                                  common_node_count == topology.nodes.size();
  if (has_original_nodes && config.make_topology().compute_fingerprint() != topology.compute_fingerprint())
    return "the order of the sites or nodes, or the placement of the replicas, differs";
  return {};
}

}  // namespace tideline
