#include "cluster/local_config.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/controller_table.h"
#include "config/protocol_table.h"
#include "model/topology_change.h"

namespace tideline {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kGibibyte = 1 << 30;
constexpr int kMaxNodesPerSite = 64;
constexpr double kMaxRoundTripScale = 100;
constexpr NodeResources kDedicatedNodeResources = {1, 1, kGibibyte, kGibibyte};
// The proxy uses the node's own port on another loopback address.
constexpr const char* kClientProxyHost = "127.0.0.2";

template <typename T>
void check_range(std::string_view name, const std::optional<T>& value, T min, T max) {
  if (!value || (*value >= min && *value <= max)) return;
  throw ConfigError(fmt::format("{} is {}; expected {} to {}", name, *value, min, max));
}

template <typename T>
void check_unchanged(std::string_view name, const std::optional<T>& requested, const T& existing) {
  if (!requested || *requested == existing) return;
  throw ConfigError(
      fmt::format("{} of the existing cluster is {} and cannot change to {}", name, existing, *requested));
}

// A node has more workers than its part of the CorePartition has cores, so that none limits it. Most
// of the memory is left to the emulator, the clients and the page cache.
NodeResources choose_default_resources(int node_count) {
  const int worker_threads = std::clamp(count_cores() * 9 / 8 / node_count, 1, kMaxThreadCount);
  const uint64_t memory_bytes = get_usable_memory_bytes();
  const uint64_t budget_bytes =
      std::min(memory_bytes * 3 / 8, 40 * kGibibyte) / node_count / kMebibyte * kMebibyte;
  return {worker_threads, std::max(worker_threads / 4, 1), std::max(budget_bytes, kMinMemoryBudgetBytes),
          2 * kGibibyte};
}

void isolate_shard(ClusterConfig& config, ShardId shard) {
  const Topology::Shard placement = config.make_topology().shards[shard];
  for (int replica = 0; replica < kReplicaCount; ++replica) {
    const SiteId site = config.nodes[placement.replicas[replica]].site;
    config.shard_placements[shard][replica] = static_cast<NodeId>(config.nodes.size());
    config.nodes.push_back({.name = fmt::format("{}-shard{}", config.sites[site].name, shard),
                            .site = site,
                            .is_dedicated = true,
                            .resources = kDedicatedNodeResources});
  }
}

void check_layout_unchanged(const ClusterConfig& config, const LocalClusterOptions& options) {
  const auto regular_node_count = std::ranges::count(config.nodes, false, &NodeConfig::is_dedicated);
  check_unchanged("the number of nodes per site", options.nodes_per_site,
                  static_cast<int>(regular_node_count / config.sites.size()));
  check_unchanged("the shard count", options.shard_count, config.shard_count);
  check_unchanged("the TLS setting", options.use_tls, !config.tls_directory.empty());
  check_unchanged("the client proxy setting", options.proxies_clients, has_client_proxy(config));
  check_unchanged("the leader site", options.leader_site,
                  config.leader_site ? config.sites[*config.leader_site].name : "unset");
  if (options.isolated_shard && !config.shard_placements.contains(*options.isolated_shard)) {
    throw ConfigError(
        fmt::format("shard {} is not isolated in the existing cluster", *options.isolated_shard));
  }
}

}  // namespace

ClusterConfig make_local_config(const std::filesystem::path& directory, const LocalClusterOptions& options) {
  check_range("the number of nodes per site", options.nodes_per_site, 1, kMaxNodesPerSite);
  check_range("the shard count", options.shard_count, 1, kMaxShardCount);
  ClusterConfig config{.cluster_id = generate_cluster_id(),
                       .sites = make_default_sites(),
                       .permitted_sites = {std::string(kAllSites)}};
  config.shard_count = options.shard_count.value_or(config.shard_count);
  check_range<ShardId>("the isolated shard", options.isolated_shard, 0, config.shard_count - 1);
  if (options.leader_site) config.leader_site = config.get_site_id(*options.leader_site);
  if (options.use_tls.value_or(false)) config.tls_directory = directory / "tls";

  const int nodes_per_site = options.nodes_per_site.value_or(1);
  const NodeResources resources =
      choose_default_resources(nodes_per_site * static_cast<int>(config.sites.size()));
  for (SiteId site = 0; site < config.sites.size(); ++site) {
    for (int number = 1; number <= nodes_per_site; ++number) {
      config.nodes.push_back({.name = fmt::format("{}-{}", config.sites[site].name, number),
                              .site = site,
                              .resources = resources});
    }
  }
  if (options.isolated_shard) isolate_shard(config, *options.isolated_shard);
  for (NodeConfig& node : config.nodes) {
    node.data_directory = directory / "data" / node.name;
    if (options.proxies_clients.value_or(false)) node.client.advertised.host = kClientProxyHost;
  }
  update_local_config(config, options);
  return config;
}

void update_local_config(ClusterConfig& config, const LocalClusterOptions& options) {
  check_layout_unchanged(config, options);
  check_range("the number of worker threads", options.worker_threads, 1, kMaxThreadCount);
  check_range("the number of front-end threads", options.frontend_threads, 1, kMaxThreadCount);
  check_range("the memory budget in bytes", options.memory_budget_bytes, kMinMemoryBudgetBytes,
              kMaxResourceBytes);
  check_range("the log retention in bytes", options.log_retention_bytes, kMinLogRetentionBytes,
              kMaxResourceBytes);
  check_range("the round-trip scale", options.round_trip_scale, 0.0, kMaxRoundTripScale);
  if (options.round_trip_scale) config.sites = make_default_sites(*options.round_trip_scale);
  if (options.protocol) check_protocol_options(*options.protocol);
  config.protocol = options.protocol.value_or(config.protocol);
  ControllerOptions& controller = config.controller;
  controller.repair_delay = options.repair_delay.value_or(controller.repair_delay);
  controller.is_balancing_enabled = options.is_balancing_enabled.value_or(controller.is_balancing_enabled);
  check_controller_options(controller);
  for (NodeConfig& node : config.nodes) {
    NodeResources& resources = node.resources;
    resources.memory_budget_bytes = options.memory_budget_bytes.value_or(resources.memory_budget_bytes);
    resources.log_retention_bytes = options.log_retention_bytes.value_or(resources.log_retention_bytes);
    if (node.is_dedicated) continue;
    resources.worker_threads = options.worker_threads.value_or(resources.worker_threads);
    resources.frontend_threads = options.frontend_threads.value_or(resources.frontend_threads);
  }
}

bool has_client_proxy(const ClusterConfig& config) {
  const Endpoint& client = config.nodes[0].client;
  return client.advertised.host == kClientProxyHost && client.listen.host == Address().host;
}

EmulatorOptions make_emulator_options(const ClusterConfig& config,
                                      const std::filesystem::path& control_socket) {
  EmulatorOptions options{.control_socket = control_socket};
  for (const NodeConfig& node : config.nodes) {
    options.nodes.push_back({node.name, config.sites[node.site].name, node.peer.listen.to_string(),
                             node.peer.advertised.to_string()});
    if (!has_client_proxy(config)) continue;
    options.nodes.back().client_listen_address = node.client.listen.to_string();
    options.nodes.back().client_proxy_address = node.client.advertised.to_string();
  }
  for (SiteId from = 0; from < config.sites.size(); ++from) {
    for (SiteId to = from + 1; to < config.sites.size(); ++to) {
      options.base_rules.push_back(
          {.name = fmt::format("{}:{}", config.sites[from].name, config.sites[to].name),
           .from = config.sites[from].name,
           .to = config.sites[to].name,
           .is_bidirectional = true,
           .delay = config.get_round_trip(from, to) / 2});
    }
  }
  return options;
}

}  // namespace tideline
