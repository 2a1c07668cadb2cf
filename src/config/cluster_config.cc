#include "config/cluster_config.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "base/codec.h"
#include "base/hash.h"
#include "config/units.h"
#include "config/unknown_name.h"
#include "model/topology_change.h"

namespace tideline {
namespace {

uint16_t find_name(std::string_view kind, std::string_view name, const std::vector<std::string>& names) {
  const auto match = std::find(names.begin(), names.end(), name);
  if (match == names.end()) throw ConfigError(describe_unknown_name(kind, name, names));
  return static_cast<uint16_t>(match - names.begin());
}

// Assigns each replica to the node of its site that has the fewest, leaders before followers, so that both
// are even. Among those it prefers the node that follows the fewest shards of the same leader, which spreads
// a node's replication traffic over many links, and its shards over many nodes when it fails. An explicitly
// placed shard keeps its turn, so that it moves no other shard.
std::vector<Topology::Shard> place_shards(const ClusterConfig& config) {
  std::vector<std::vector<NodeId>> site_nodes(config.sites.size());
  for (NodeId node = 0; node < config.nodes.size(); ++node) {
    if (!config.nodes[node].is_dedicated) site_nodes[config.nodes[node].site].push_back(node);
  }
  std::vector<int> replica_counts(config.nodes.size());
  std::map<std::pair<NodeId, NodeId>, int> followed_counts;
  std::vector<Topology::Shard> shards(config.shard_count);
  for (int replica = 0; replica < kReplicaCount; ++replica) {
    for (ShardId shard = 0; shard < shards.size(); ++shard) {
      const SiteId leader_site = config.leader_site.value_or(config.get_home_site(shard));
      const SiteId site = replica == 0 ? leader_site : config.sites[leader_site].followers[replica - 1];
      // All shards are then placed explicitly.
      if (site_nodes[site].empty()) continue;
      const NodeId leader = replica == 0 ? kNoNode : shards[shard].replicas[0];
      const NodeId node = std::ranges::min(site_nodes[site], {}, [&](NodeId candidate) {
        return std::pair(replica_counts[candidate], followed_counts[{leader, candidate}]);
      });
      ++replica_counts[node];
      ++followed_counts[{leader, node}];
      shards[shard].replicas[replica] = node;
    }
  }
  for (const auto& [shard, replicas] : config.shard_placements) {
    shards[shard].replicas = replicas;
    shards[shard].is_pinned = true;
  }
  for (ShardId shard = 0; shard < shards.size(); ++shard)
    shards[shard].home_site = config.get_home_site(shard);
  return shards;
}

std::vector<Topology::Route> make_routes(const ClusterConfig& config) {
  std::vector<std::vector<ShardId>> home_shards(config.sites.size());
  for (ShardId shard = 0; shard < config.shard_count; ++shard) {
    home_shards[config.get_home_site(shard)].push_back(shard);
  }
  std::vector<Topology::Route> routes;
  for (SiteId site = 0; site < config.sites.size(); ++site) {
    if (home_shards[site].empty()) continue;
    for (const std::string& prefix : config.sites[site].prefixes)
      routes.push_back({prefix, home_shards[site]});
  }
  return routes;
}

}  // namespace

std::vector<std::string> ClusterConfig::get_site_names() const {
  std::vector<std::string> names;
  for (const SiteConfig& site : sites) names.push_back(site.name);
  return names;
}

std::vector<std::string> ClusterConfig::get_node_names() const {
  std::vector<std::string> names;
  for (const NodeConfig& node : nodes) names.push_back(node.name);
  return names;
}

SiteId ClusterConfig::get_site_id(std::string_view name) const {
  return find_name("site", name, get_site_names());
}

NodeId ClusterConfig::get_node_id(std::string_view name) const {
  return find_name("node", name, get_node_names());
}

std::vector<NodeId> ClusterConfig::get_site_nodes(SiteId site) const {
  std::vector<NodeId> site_nodes;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node].site == site) site_nodes.push_back(node);
  }
  return site_nodes;
}

SiteId ClusterConfig::get_home_site(ShardId shard) const {
  return stored_topology ? stored_topology->shards[shard].home_site
                         : static_cast<SiteId>(shard % sites.size());
}

Duration ClusterConfig::get_round_trip(SiteId from, SiteId to) const {
  const std::vector<Duration>& round_trips = sites[from].round_trips;
  return to < round_trips.size() ? round_trips[to] : Duration::zero();
}

std::string ClusterConfig::get_local_witness_name(NodeId node) const {
  return fmt::format("/tideline-{:016x}", hash_bytes(encode(cluster_id, nodes[node].name,
                                                            nodes[node].peer.advertised.to_string())));
}

const Address& ClusterConfig::get_peer_address(NodeId from, NodeId to) const {
  const auto match = nodes[from].peer_overrides.find(to);
  return match == nodes[from].peer_overrides.end() ? nodes[to].peer.advertised : match->second;
}

std::vector<std::string> ClusterConfig::get_client_endpoints(SiteId site) const {
  std::vector<SiteId> order(sites.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(
      order, {}, [&](SiteId other) { return std::pair(other != site, get_round_trip(site, other)); });
  std::vector<std::string> endpoints;
  for (const SiteId other : order) {
    for (const NodeId node : get_site_nodes(other)) {
      if (!nodes[node].is_dedicated) endpoints.push_back(nodes[node].client.advertised.to_string());
    }
  }
  return endpoints;
}

std::map<std::string, std::vector<std::string>> ClusterConfig::list_permitted_sites() const {
  std::map<std::string, std::vector<std::string>> names;
  for (const SiteConfig& site : sites)
    names[site.name] = site.permitted_sites.empty() ? permitted_sites : site.permitted_sites;
  return names;
}

Topology ClusterConfig::make_topology() const {
  if (stored_topology) return *stored_topology;
  Topology topology;
  for (const SiteConfig& site : sites) topology.sites.push_back({site.name});
  for (const NodeConfig& node : nodes) {
    topology.nodes.push_back({node.name, node.site, NodeMembership::kActive, node.peer.advertised.to_string(),
                              node.client.advertised.to_string(), /*is_draining=*/false, node.is_dedicated});
  }
  topology.shards = place_shards(*this);
  topology.routes = make_routes(*this);
  if (const absl::Status status = permit_sites(topology, list_permitted_sites()); !status.ok())
    throw ConfigError(std::string(status.message()));
  return topology;
}

std::vector<SiteConfig> make_default_sites(double round_trip_scale) {
  struct DefaultSite {
    std::string name;
    std::array<SiteId, kReplicaCount - 1> followers;
    std::vector<int> round_trips_ms;
  };
  const DefaultSite defaults[] = {
      {"virginia", {1, 2}, {0, 70, 90, 150, 220}},   {"oregon", {0, 3}, {70, 0, 145, 100, 165}},
      {"frankfurt", {0, 4}, {90, 145, 0, 220, 155}}, {"tokyo", {4, 1}, {150, 100, 220, 0, 70}},
      {"singapore", {3, 2}, {220, 165, 155, 70, 0}},
  };
  std::vector<SiteConfig> sites;
  for (const DefaultSite& entry : defaults) {
    SiteConfig& site = sites.emplace_back(SiteConfig{entry.name, {entry.name + "/"}, entry.followers});
    for (const int milliseconds : entry.round_trips_ms) {
      site.round_trips.emplace_back(std::llround(milliseconds * 1000 * round_trip_scale));
    }
  }
  return sites;
}

uint64_t choose_memory_budget(uint64_t usable_memory_bytes) {
  constexpr uint64_t kMebibyte = uint64_t{1} << 20;
  return std::clamp(usable_memory_bytes / 4 * 3 / kMebibyte * kMebibyte, kMinMemoryBudgetBytes,
                    uint64_t{8} << 30);
}

void check_memory_budget(const NodeConfig& node, const CgroupLimits& limits) {
  if (limits.memory_bytes.value_or(UINT64_MAX) < kMinMemoryBudgetBytes) {
    throw ConfigError(fmt::format(
        "the memory limit of the cgroup of node {} is {}, but a node needs a "
        "memory_budget of at least {}; raise the limit",
        node.name, format_byte_count(*limits.memory_bytes), format_byte_count(kMinMemoryBudgetBytes)));
  }
  if (node.resources.memory_budget_bytes < kMinMemoryBudgetBytes) {
    throw ConfigError(fmt::format("memory_budget of node {} is {}, but a node needs at least {}; raise it",
                                  node.name, format_byte_count(node.resources.memory_budget_bytes),
                                  format_byte_count(kMinMemoryBudgetBytes)));
  }
  if (node.resources.memory_budget_bytes <= limits.memory_bytes.value_or(UINT64_MAX)) return;
  throw ConfigError(
      fmt::format("memory_budget of node {} is {}, but the memory limit of its cgroup is {}; lower "
                  "memory_budget or raise "
                  "the limit",
                  node.name, format_byte_count(node.resources.memory_budget_bytes),
                  format_byte_count(*limits.memory_bytes)));
}

std::string generate_cluster_id() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

}  // namespace tideline
