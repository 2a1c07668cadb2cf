#include "cluster/local_membership.h"

#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "admin/admin_credentials.h"
#include "admin/cluster_certificates.h"
#include "admin/topology_client.h"
#include "base/clock.h"
#include "cluster/cluster_processes.h"
#include "cluster/emulator_control.h"
#include "cluster/local_config.h"
#include "cluster/ports.h"
#include "storage/log/local_witness.h"

namespace tideline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

// Returns a node of `site` in the file that has not joined, or kNoNode.
NodeId find_incomplete_node(const ClusterConfig& config, const Topology& topology, SiteId site) {
  for (const NodeId node : config.get_site_nodes(site)) {
    const NodeId id = topology.find_node(config.nodes[node].name);
    if (id == kNoNode || topology.nodes[id].membership == NodeMembership::kJoining) return node;
  }
  return kNoNode;
}

// The default placement depends on the nodes in the file, and needs one at each site.
void record_placement(const Topology& topology, ClusterConfig& config) {
  for (ShardId shard = 0; shard < config.shard_count; ++shard) {
    for (int replica = 0; replica < kReplicaCount; ++replica) {
      config.shard_placements[shard][replica] =
          config.get_node_id(topology.nodes[topology.shards[shard].replicas[replica]].name);
    }
  }
}

NodeId append_node(const ClusterDirectory& directory, ClusterConfig& config, const Topology& topology,
                   SiteId site) {
  record_placement(topology, config);
  NodeConfig node{.site = site, .resources = config.nodes.front().resources};
  for (int number = 1; node.name.empty() || topology.find_node(node.name) != kNoNode; ++number)
    node.name = fmt::format("{}-{}", config.sites[site].name, number);
  node.data_directory = directory.get_path() / "data" / node.name;
  node.client.advertised.host = config.nodes.front().client.advertised.host;
  config.nodes.push_back(std::move(node));
  assign_free_ports(config, config.nodes.back());
  directory.write_config(config);
  return config.nodes.size() - 1;
}

// Returns an empty string once `name` is active and knows all leaders, and otherwise what it waits for.
std::string find_missing_step(const ClusterStatus& status, const std::string& name) {
  const auto node = std::ranges::find(status.nodes, name, &NodeReport::name);
  if (node == status.nodes.end() || !node->status) return "it does not answer";
  if (node->membership != NodeMembership::kActive) return "it has not reached shard 0";
  for (const v1::ShardView& view : node->status->shards()) {
    if (view.leader().empty() && !status.shards.at(view.shard()).leader.empty())
      return fmt::format("it does not know the leader of shard {}", view.shard());
  }
  return {};
}

}  // namespace

NodeConfig add_local_node(const ClusterDirectory& directory, const std::string& site_name, Duration timeout) {
  directory.check_cluster_exists();
  const FileDescriptor lock = directory.acquire_lock();
  ClusterConfig config = read_cluster_config(directory.get_config_file());
  const SiteId site = config.get_site_id(site_name);
  TopologyClient client(config, make_admin_credentials(config.tls_directory, "", config.access));
  const Topology topology = client.fetch_topology();
  NodeId id = find_incomplete_node(config, topology, site);
  if (id == kNoNode) id = append_node(directory, config, topology, site);
  const NodeConfig& node = config.nodes[id];
  if (!config.tls_directory.empty()) create_cluster_certificates(config, config.tls_directory);
  EmulatorControl(directory).add_node(make_emulator_options(config, {}).nodes[id]);
  client.add_node(
      {node.name, site_name, node.peer.advertised.to_string(), node.client.advertised.to_string()}, timeout);
  if (!std::filesystem::exists(node.data_directory) &&
      !run_command(directory.make_command(
          node.name, {"join", "--config", directory.get_config_file(), "--node", node.name})))
    throw std::runtime_error(
        fmt::format("node {} cannot join:\n{}", node.name, directory.read_log_tail(node.name)));
  start_node_process(directory, config, node);
  const AdminClient admin_client(config);
  for (const Time deadline = read_monotonic_clock() + timeout;; std::this_thread::sleep_for(kPollInterval)) {
    check_process_runs(directory, node.name);
    const std::string step = find_missing_step(admin_client.collect_status(), node.name);
    if (step.empty()) return node;
    if (read_monotonic_clock() >= deadline)
      throw std::runtime_error(fmt::format("timeout waiting for node {}: {}", node.name, step));
  }
}

void forget_local_node(const ClusterDirectory& directory, const std::string& name, const Topology& topology) {
  const FileDescriptor lock = directory.acquire_lock();
  stop_processes(directory, {name}, SIGKILL);
  ClusterConfig config = read_cluster_config(directory.get_config_file());
  const auto node = std::ranges::find(config.nodes, name, &NodeConfig::name);
  if (node == config.nodes.end()) return;
  const NodeId id = node - config.nodes.begin();
  LocalWitness::remove_witness(config.get_local_witness_name(id));
  config.nodes.erase(node);
  record_placement(topology, config);
  directory.write_config(config);
}

}  // namespace tideline
