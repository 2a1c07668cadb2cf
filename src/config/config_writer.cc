// Writes the cluster file, in the order in which people read it. toml++ would sort the keys.
#include <fmt/format.h>

#include <sstream>

#include "config/cluster_config.h"
#include "config/controller_table.h"
#include "config/protocol_table.h"
#include "config/units.h"

namespace tideline {
namespace {

std::string format_string(const std::string& text) {
  std::ostringstream stream;
  const toml::value<std::string> value(text);
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string format_entry(std::string_view key, const std::string& text) {
  return fmt::format("{} = {}\n", key, format_string(text));
}

std::string format_entry(std::string_view key, std::vector<std::string> texts) {
  for (std::string& text : texts) text = format_string(text);
  return fmt::format("{} = [{}]\n", key, fmt::join(texts, ", "));
}

std::string format_resources(const NodeResources& resources) {
  return fmt::format("worker_threads = {}\nfrontend_threads = {}\n", resources.worker_threads,
                     resources.frontend_threads) +
         format_entry("memory_budget", format_byte_count(resources.memory_budget_bytes)) +
         format_entry("log_retention", format_byte_count(resources.log_retention_bytes));
}

std::string format_endpoint(const std::string& service, const Endpoint& endpoint) {
  std::string text = format_entry(service + "_address", endpoint.advertised.to_string());
  if (endpoint.listen != endpoint.advertised)
    text += format_entry(service + "_listen", endpoint.listen.to_string());
  return text;
}

std::string format_site(const ClusterConfig& config, SiteId id) {
  const SiteConfig& site = config.sites[id];
  std::vector<std::string> followers;
  for (const SiteId follower : site.followers) followers.push_back(config.sites[follower].name);
  std::string text = "\n[[sites]]\n" + format_entry("name", site.name) +
                     format_entry("prefixes", site.prefixes) + format_entry("followers", followers);
  if (!site.permitted_sites.empty()) text += format_entry("permitted_sites", site.permitted_sites);
  for (SiteId other = id + 1; other < config.sites.size(); ++other) {
    const Duration round_trip = config.get_round_trip(id, other);
    if (round_trip == Duration::zero()) continue;
    text += format_entry("round_trips." + config.sites[other].name, format_duration(round_trip));
  }
  return text;
}

std::string format_node(const ClusterConfig& config, const NodeConfig& node, const NodeResources& defaults) {
  std::string text = "\n[[nodes]]\n" + format_entry("name", node.name) +
                     format_entry("site", config.sites[node.site].name) + format_endpoint("peer", node.peer) +
                     format_endpoint("client", node.client);
  if (node.metrics) text += format_endpoint("metrics", *node.metrics);
  text += format_entry("data_directory", node.data_directory.string());
  if (node.is_dedicated) text += "dedicated = true\n";
  for (const auto& [peer, address] : node.peer_overrides) {
    text += format_entry("peer_overrides." + config.nodes[peer].name, address.to_string());
  }
  if (node.resources != defaults) text += "[nodes.resources]\n" + format_resources(node.resources);
  return text;
}

}  // namespace

std::string format_cluster_config(const ClusterConfig& config) {
  std::string text = fmt::format("format_version = {}\n{}shard_count = {}\n", kConfigFormatVersion,
                                 format_entry("cluster_id", config.cluster_id), config.shard_count);
  if (config.leader_site) text += format_entry("leader_site", config.sites[*config.leader_site].name);
  if (!config.permitted_sites.empty()) text += format_entry("permitted_sites", config.permitted_sites);
  if (!config.tls_directory.empty()) text += format_entry("tls_directory", config.tls_directory.string());
  if (!config.access.revoked_serials.empty())
    text += format_entry("revoked_serials", config.access.revoked_serials);
  if (config.access.requires_site_prefix) text += "require_site_prefix = true\n";
  if (config.access.allows_all_without_grants) text += "allow_all_without_grants = true\n";
  if (config.max_datagram_bytes) text += fmt::format("max_datagram_bytes = {}\n", *config.max_datagram_bytes);
  const NodeResources defaults = config.nodes.empty() ? NodeResources{} : config.nodes[0].resources;
  // Omitted, the thread counts and the memory budget follow the machine that reads the file.
  if (defaults != NodeResources{}) text += "\n[resources]\n" + format_resources(defaults);
  text += format_protocol_table(config.protocol) + format_controller_table(config.controller);
  for (SiteId site = 0; site < config.sites.size(); ++site) text += format_site(config, site);
  for (const NodeConfig& node : config.nodes) text += format_node(config, node, defaults);
  for (const Grant& grant : config.access.grants) {
    text += "\n[[clients]]\n" + format_entry("name", grant.name) + format_entry("read", grant.read_prefixes) +
            format_entry("write", grant.write_prefixes);
  }
  for (const auto& [shard, replicas] : config.shard_placements) {
    std::vector<std::string> names;
    for (const NodeId node : replicas) names.push_back(config.nodes[node].name);
    text += fmt::format("\n[[shards]]\nid = {}\n{}", shard, format_entry("replicas", names));
  }
  return text;
}

}  // namespace tideline
