// `tideline add-node`, `remove-node`, `permit-sites` and `finalize-upgrade`.
#include <fmt/core.h>

#include "cli/admin_clients.h"
#include "cli/commands.h"
#include "cli/connection_flags.h"
#include "cli/unit_flags.h"
#include "cluster/local_membership.h"

namespace tideline {
namespace {

struct TopologyFlags {
  ConnectionFlags connection;
  std::string node_name;
  Duration timeout = std::chrono::seconds(60);
};

const ClusterConfig& get_config(const ConnectionTarget& target) {
  if (!target.config) throw std::runtime_error("this command reads the cluster file; pass --config or --dir");
  return *target.config;
}

void run_add_node(const TopologyFlags& flags) {
  const ConnectionTarget target = flags.connection.resolve_target();
  const ClusterConfig& config = get_config(target);
  const NodeConfig& node = config.nodes[config.get_node_id(flags.node_name)];
  const SiteConfig& site = config.sites[node.site];
  TopologyClient client = make_topology_client(target);
  const bool is_new_site = !client.fetch_topology().find_site(site.name);
  if (is_new_site && !site.prefixes.empty() && site.prefixes != std::vector{site.name + "/"}) {
    throw std::runtime_error(fmt::format(
        "the new site {} cannot have prefixes, because they would move existing partitions to other shards",
        site.name));
  }
  client.add_node({node.name, site.name, node.peer.advertised.to_string(), node.client.advertised.to_string(),
                   node.is_dedicated},
                  flags.timeout);
  fmt::print("added {} at {}{}; on its machine, run `tideline join` and then `tideline server`\n", node.name,
             is_new_site ? "the new site " : "", site.name);
  for (const std::string& prefix : site.prefixes) {
    if (std::ranges::count(client.get_topology().routes, prefix, &Topology::Route::prefix) > 0) continue;
    fmt::print(
        "the prefix {:?} does not place partitions at {}, because prefixes are fixed by `tideline init`\n",
        prefix, site.name);
  }
}

void run_remove_node(const TopologyFlags& flags) {
  TopologyClient client = make_topology_client(flags.connection.resolve_target());
  client.remove_node(flags.node_name, flags.timeout);
  if (!flags.connection.cluster_directory.empty())
    forget_local_node(ClusterDirectory(flags.connection.cluster_directory), flags.node_name,
                      client.get_topology());
  fmt::print("removed {}\n", flags.node_name);
}

void run_permit_sites(const TopologyFlags& flags) {
  const ConnectionTarget target = flags.connection.resolve_target();
  const ClusterConfig& config = get_config(target);
  const auto site_names = config.list_permitted_sites();
  TopologyClient client = make_topology_client(target);
  client.set_permitted_sites(site_names, flags.timeout, config.permitted_sites);
  fmt::print("the shards may use the sites that the cluster file permits\n");
  const Topology& topology = client.get_topology();
  for (SiteId site = 0; site < topology.sites.size(); ++site) {
    const std::string& name = topology.sites[site].name;
    if (site_names.contains(name) ||
        std::ranges::count(topology.shards, site, &Topology::Shard::home_site) == 0)
      continue;
    fmt::print("the shards of site {} gain no site, because the cluster file does not list {}\n", name, name);
  }
}

void run_finalize_upgrade(const TopologyFlags& flags) {
  TopologyClient client = make_topology_client(flags.connection.resolve_target());
  const bool has_changed = client.finalize_upgrade(flags.timeout);
  fmt::print("the cluster {} uses cluster version {}\n", has_changed ? "now" : "already",
             client.fetch_topology().cluster_version);
}

CLI::App& add_command(CLI::App& app, const std::shared_ptr<TopologyFlags>& flags, const std::string& name,
                      const std::string& description, void (*run_command)(const TopologyFlags&)) {
  CLI::App& command = *app.add_subcommand(name, description);
  flags->connection.add_cluster_options(command);
  add_duration_option(command, "--timeout", flags->timeout, "How long to wait for shard 0");
  command.callback([=] { run_command(*flags); });
  return command;
}

}  // namespace

void add_topology_commands(CLI::App& app) {
  const auto flags = std::make_shared<TopologyFlags>();
  add_command(app, flags, "add-node", "Add a node, and its site if that is new, to a running cluster",
              run_add_node)
      .add_option("NODE", flags->node_name, "A node whose site and addresses the cluster file has")
      ->required();
  add_command(app, flags, "remove-node",
              "Stop a node that is drained or has no copies, and remove it for good", run_remove_node)
      .add_option("NODE", flags->node_name, "The node's name")
      ->required();
  add_command(app, flags, "permit-sites", "Apply permitted_sites of the cluster file to a running cluster",
              run_permit_sites);
  add_command(app, flags, "finalize-upgrade",
              "Switch to the formats of the release that all nodes run, which prevents a downgrade",
              run_finalize_upgrade);
}

}  // namespace tideline
