// `tideline server`, `init`, `join`, `rebuild`, `waive-site` and `sample-config`.
#include <fmt/core.h>

#include <future>

#include "admin/admin_credentials.h"
#include "admin/topology_client.h"
#include "base/throw_on_error.h"
#include "cli/commands.h"
#include "config/sample_config.h"
#include "server/provisioning.h"
#include "server/server.h"
#include "storage/grant_marker.h"
#include "storage/topology_file.h"

namespace tideline {
namespace {

struct ServerFlags {
  std::string config_file;
  std::vector<std::string> node_names;
  std::string data_directory;
  std::string tls_directory;
  std::string peer_listen;
  std::string client_listen;
  std::string metrics_listen;
  bool is_insecure = false;
  std::vector<std::string> waived_sites;
  bool are_other_machines_retired = false;
  std::string cluster_id;
  std::string topology_directory;
  ClusterVersions versions;
};

Topology read_saved_topology(const ClusterConfig& config, const ServerFlags& flags) {
  const std::optional<SavedTopology> saved =
      get_value_or_throw(read_topology_file(flags.topology_directory, config.cluster_id, flags.versions));
  if (saved) {
    Topology topology = saved->topology;
    if (topology.cluster_version < kVersion6)
      topology.requires_grants = has_grant_marker(flags.topology_directory);
    return topology;
  }
  throw std::runtime_error(fmt::format("--topology-from {} has no intact file `topology` of cluster {}",
                                       flags.topology_directory, config.cluster_id));
}

std::string validate_address(const std::string& text) {
  return parse_address(text) ? "" : "expected HOST:PORT, found " + text;
}

void apply_overrides(const ServerFlags& flags, ClusterConfig& config, NodeId id) {
  NodeConfig& node = config.nodes[id];
  if (!flags.data_directory.empty()) node.data_directory = std::filesystem::absolute(flags.data_directory);
  if (!flags.tls_directory.empty()) config.tls_directory = std::filesystem::absolute(flags.tls_directory);
  if (const auto address = parse_address(flags.peer_listen)) node.peer.listen = *address;
  if (const auto address = parse_address(flags.client_listen)) node.client.listen = *address;
  if (const auto address = parse_address(flags.metrics_listen)) node.metrics = {*address, *address};
}

void run_node(const ServerFlags& flags) {
  ClusterConfig config = read_cluster_config(flags.config_file);
  const ServerOptions options{.node = config.get_node_id(flags.node_names[0]),
                              .is_insecure = flags.is_insecure,
                              .versions = flags.versions};
  apply_overrides(flags, config, options.node);
  throw_on_error(run_server(config, options));
}

// Applies `update` to each of the named nodes, and prints `action` for it.
void update_data_directories(const ServerFlags& flags, std::string_view action,
                             const std::function<absl::Status(const ClusterConfig&, NodeId)>& update) {
  if (flags.node_names.size() > 1 && !flags.data_directory.empty()) {
    throw std::runtime_error("--data-dir requires exactly one --node");
  }
  ClusterConfig config = read_cluster_config(flags.config_file);
  std::vector<NodeId> nodes;
  for (const std::string& name : flags.node_names) nodes.push_back(config.get_node_id(name));
  for (const NodeId node : nodes) apply_overrides(flags, config, node);
  // Each directory takes one sync per replica, and concurrent syncs share the disk's flushes.
  std::vector<std::future<absl::Status>> updates;
  for (const NodeId node : nodes)
    updates.push_back(std::async(std::launch::async, update, std::cref(config), node));
  for (size_t index = 0; index < nodes.size(); ++index) {
    const NodeId node = nodes[index];
    throw_on_error(updates[index].get());
    fmt::print("{} {} in {}\n", action, config.nodes[node].name, config.nodes[node].data_directory.string());
  }
}

// The machine of `node` may have no other certificate than that node's.
TopologyClient connect_to_peers(const ClusterConfig& config, NodeId node) {
  return {config, make_node_credentials(config.tls_directory, config.nodes[node].name, config.access)};
}

std::optional<Topology> find_topology_for_rebuild(const ClusterConfig& config, NodeId node) {
  std::string cause = "no other node answers";
  std::optional<TopologyClient> client;
  try {
    client.emplace(connect_to_peers(config, node));
  } catch (const std::runtime_error& error) {
    cause = error.what();
  }
  if (client) {
    if (std::optional<Topology> topology = client->find_topology_for_node()) return topology;
    // The cluster file still lists a node that was removed.
    if (!client->get_denial().empty()) throw std::runtime_error(client->get_denial());
  }
  fmt::print("taking the nodes from the cluster file, which must have those of `tideline init`, because {}\n",
             cause);
  return std::nullopt;
}

std::vector<SiteId> find_waived_sites(const ServerFlags& flags, const ClusterConfig& config, NodeId node) {
  std::vector<SiteId> sites;
  for (const std::string& name : flags.waived_sites) {
    sites.push_back(config.get_site_id(name));
    if (sites.back() == config.nodes[node].site) {
      throw std::runtime_error(fmt::format("{} is the site of node {}", name, config.nodes[node].name));
    }
  }
  return sites;
}

void add_tls_option(CLI::App& command, ServerFlags& flags) {
  command.add_option("--tls-dir", flags.tls_directory, "Overrides tls_directory")->type_name("DIR");
}

// Returns the option --node.
CLI::Option* add_node_options(CLI::App& command, ServerFlags& flags) {
  command.add_option("--config", flags.config_file, "Cluster file")->type_name("FILE")->required();
  CLI::Option* node = command.add_option("--node", flags.node_names, "Name of a node in the cluster file");
  command.add_option("--data-dir", flags.data_directory, "Overrides the node's data_directory")
      ->type_name("DIR");
  return node->type_name("NAME")->required();
}

}  // namespace

void add_server_commands(CLI::App& app, const ClusterVersions& versions) {
  auto flags = std::make_shared<ServerFlags>(ServerFlags{.versions = versions});
  CLI::App& server = *app.add_subcommand("server", "Run a node until SIGTERM or SIGINT");
  add_node_options(server, *flags)->expected(1)->allow_extra_args(false);
  add_tls_option(server, *flags);
  for (const auto& [service, value] :
       {std::pair("peer", &flags->peer_listen), std::pair("client", &flags->client_listen),
        std::pair("metrics", &flags->metrics_listen)}) {
    server
        .add_option(fmt::format("--{}-listen", service), *value,
                    fmt::format("Overrides the node's {}_listen", service))
        ->type_name("HOST:PORT")
        ->check(validate_address);
  }
  server.add_flag("--insecure", flags->is_insecure, "Allow addresses other than loopback without TLS");
  server.callback([=] { run_node(*flags); });

  CLI::App& init = *app.add_subcommand("init", "Create the data directories of nodes of a new cluster");
  add_node_options(init, *flags);
  init.callback([=] {
    update_data_directories(*flags, "initialized", [&](const ClusterConfig& config, NodeId node) {
      return initialize_data_directory(config, node, versions);
    });
  });

  CLI::App& join = *app.add_subcommand("join", "Create the data directory of a node that add-node has added");
  add_node_options(join, *flags);
  add_tls_option(join, *flags);
  join.callback([=] {
    update_data_directories(*flags, "initialized", [&](const ClusterConfig& config, NodeId node) {
      return join_cluster(config, node, connect_to_peers(config, node).fetch_topology_for_node(), versions);
    });
  });

  CLI::App& rebuild = *app.add_subcommand(
      "rebuild", "Declare a stopped node's missing data lost, so that its next start rebuilds it");
  add_node_options(rebuild, *flags);
  add_tls_option(rebuild, *flags);
  rebuild
      .add_option("--topology-from", flags->topology_directory,
                  "If no peer runs: a directory with the file `topology` of another node")
      ->check(CLI::ExistingDirectory);
  rebuild.callback([=] {
    update_data_directories(*flags, "prepared the rebuild of", [&](const ClusterConfig& config, NodeId node) {
      const auto find_topology = [&] {
        return flags->topology_directory.empty() ? find_topology_for_rebuild(config, node)
                                                 : read_saved_topology(config, *flags);
      };
      return declare_data_lost(config, node, find_topology, versions);
    });
  });

  CLI::App& waive = *app.add_subcommand(
      "waive-site", "Let the next start of a stopped node proceed without a site that is lost for good");
  waive.add_option("site", flags->waived_sites, "Name of the lost site")->type_name("SITE")->required();
  waive.add_flag("--other-machines-retired", flags->are_other_machines_retired,
                 "Certify that every other machine that has run this node was since rebooted or destroyed");
  add_node_options(waive, *flags);
  waive.callback([=] {
    update_data_directories(
        *flags, "saved a waiver for the next start of", [&](const ClusterConfig& config, NodeId node) {
          return save_site_waiver(
              config, node, {find_waived_sites(*flags, config, node), flags->are_other_machines_retired},
              versions);
        });
  });

  CLI::App& sample = *app.add_subcommand("sample-config", "Print a cluster file to start from");
  sample.add_option("--cluster-id", flags->cluster_id, "Default: a new random id")->type_name("ID");
  sample.callback([=] {
    fmt::print("{}",
               format_sample_config(flags->cluster_id.empty() ? generate_cluster_id() : flags->cluster_id));
  });
}

}  // namespace tideline
