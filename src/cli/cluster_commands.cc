// `tideline cluster up`, `down`, `add-node` and `fault`.
#include <fmt/core.h>

#include "admin/topology_client.h"
#include "cli/archive_flags.h"
#include "cli/commands.h"
#include "cli/local_cluster_flags.h"
#include "cli/unit_flags.h"
#include "cluster/local_archivers.h"
#include "cluster/local_membership.h"

namespace tideline {
namespace {

struct FaultFlags {
  std::string directory;
  std::string target;
  std::string peer = "all";
  bool is_one_way = false;
  bool drops_in_flight = false;
  uint64_t seed = 1;
  double loss_percent = 0;
  Duration delay{0};
  Duration jitter{0};
};

using FaultAction = std::function<void(LocalCluster&, const LocalCluster::NodeSet&)>;

CLI::Option* add_directory_option(CLI::App& command, std::string& directory) {
  return command.add_option("--dir", directory, "Directory of the cluster")->type_name("DIR")->required();
}

void print_cluster(const LocalCluster& cluster) {
  const ClusterConfig& config = cluster.get_config();
  fmt::print("{} shards serve at {} sites, with data and logs in {}\n", config.shard_count,
             config.sites.size(), cluster.get_directory().string());
  for (const NodeConfig& node : config.nodes) {
    fmt::print("  {:<18} {}", node.name, node.client.advertised.to_string());
    if (node.metrics) fmt::print("  http://{}/metrics", node.metrics->advertised.to_string());
    fmt::print("\n");
  }
}

void run_up(const std::string& path, const LocalClusterOptions& options,
            const std::optional<ArchiveFlags>& archive_flags) {
  std::vector<std::string> archiver_flags;
  if (archive_flags) {
    archiver_flags.push_back("--to=" + archive::make_absolute_url(archive_flags->resolve_location().url));
    if (!archive_flags->key_file.empty())
      archiver_flags.push_back("--key-file=" + std::filesystem::absolute(archive_flags->key_file).string());
  }
  const auto cluster = LocalCluster::start_in_directory(path, options);
  const ClusterDirectory directory(path);
  const FileDescriptor lock = directory.acquire_lock();
  if (archive_flags) {
    // An archive that this refuses must not replace the configured one.
    const archive::Archive archive(archive_flags->resolve_location(), cluster->get_config().cluster_id,
                                   fetch_cluster_config(cluster->get_config()).make_topology());
    configure_archivers(directory, archiver_flags);
  }
  start_archivers(directory, cluster->get_config());
  print_cluster(*cluster);
}

void add_up_command(CLI::App& cluster) {
  auto directory = std::make_shared<std::string>();
  auto options = std::make_shared<LocalClusterOptions>();
  CLI::App& command =
      *cluster.add_subcommand("up", "Start the cluster, keeping any data, and wait until it serves");
  add_directory_option(command, *directory);
  add_local_cluster_options(command, *options);
  add_duration_option(command, "--timeout", options->start_timeout, "How long to wait");
  auto archive_flags = std::make_shared<ArchiveFlags>();
  const CLI::Option* url =
      archive_flags->add_options(command, "--archive")
          ->description("From now on, back up continuously to a directory or s3://BUCKET/PREFIX");
  command.callback(
      [=] { run_up(*directory, *options, url->empty() ? std::nullopt : std::optional(*archive_flags)); });
}

void add_down_command(CLI::App& cluster) {
  auto directory = std::make_shared<std::string>();
  CLI::App& command = *cluster.add_subcommand("down", "Stop the cluster and keep its data");
  add_directory_option(command, *directory);
  const CLI::Option* force = command.add_flag("--force")->description("Send SIGKILL instead of SIGINT");
  command.callback([=] {
    LocalCluster::stop_directory(*directory, force->as<bool>() ? StopMode::kKill : StopMode::kPlanned);
  });
}

void add_node_command(CLI::App& cluster) {
  struct Flags {
    std::string directory;
    std::string site;
    Duration timeout = LocalClusterOptions().start_timeout;
  };
  auto flags = std::make_shared<Flags>();
  CLI::App& command =
      *cluster.add_subcommand("add-node", "Add a node to the running cluster, and wait until it serves");
  command.add_option("SITE", flags->site, "The site of the new node")->required();
  add_directory_option(command, flags->directory);
  add_duration_option(command, "--timeout", flags->timeout, "How long to wait");
  command.callback([=] {
    const NodeConfig node = add_local_node(ClusterDirectory(flags->directory), flags->site, flags->timeout);
    fmt::print("{} serves at {}\n", node.name, node.client.advertised.to_string());
  });
}

CLI::App& add_fault(CLI::App& parent, const std::shared_ptr<FaultFlags>& flags, const std::string& name,
                    const std::string& description, const FaultAction& action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("TARGET", flags->target, "A node, a site, or all")->required();
  command.callback([=] {
    const auto cluster = LocalCluster::attach_to_directory(flags->directory);
    action(*cluster, cluster->find_nodes(flags->target));
  });
  return command;
}

FaultAction apply_to_each_node(void (LocalCluster::*method)(NodeId)) {
  return [method](LocalCluster& cluster, const LocalCluster::NodeSet& nodes) {
    for (const NodeId node : nodes) (cluster.*method)(node);
  };
}

void add_process_faults(CLI::App& parent, const std::shared_ptr<FaultFlags>& flags) {
  add_fault(parent, flags, "kill", "Kill nodes with SIGKILL", [=](LocalCluster& cluster, const auto& nodes) {
    cluster.kill_nodes(nodes, flags->drops_in_flight ? InFlightData::kDrop : InFlightData::kDeliver);
  }).add_flag("--drop-in-flight", flags->drops_in_flight, "Also drop what they sent that has not arrived");
  add_fault(parent, flags, "stop", "Stop nodes after they hand over their shards",
            apply_to_each_node(&LocalCluster::stop_node));
  add_fault(parent, flags, "start", "Start stopped nodes", apply_to_each_node(&LocalCluster::start_node));
  add_fault(parent, flags, "pause", "Freeze nodes with SIGSTOP",
            apply_to_each_node(&LocalCluster::pause_node));
  add_fault(parent, flags, "resume", "Resume paused nodes", apply_to_each_node(&LocalCluster::resume_node));
}

void add_disk_faults(CLI::App& parent, const std::shared_ptr<FaultFlags>& flags) {
  add_fault(parent, flags, "wipe-disk", "Kill nodes and delete their data",
            apply_to_each_node(&LocalCluster::wipe_disk));
  add_fault(parent, flags, "save-disk", "Kill nodes and copy their data",
            apply_to_each_node(&LocalCluster::save_disk));
  add_fault(parent, flags, "restore-disk", "Kill nodes and replace their data with the saved copy",
            apply_to_each_node(&LocalCluster::restore_disk));
  add_fault(parent, flags, "corrupt-file", "Kill nodes and corrupt one file of each",
            [=](LocalCluster& cluster, const auto& nodes) {
              for (const NodeId node : nodes)
                fmt::print("{}\n", cluster.corrupt_file(node, flags->seed).string());
            })
      .add_option("--seed", flags->seed, "Selects the file and the offset");
}

CLI::App& add_link_fault(CLI::App& parent, const std::shared_ptr<FaultFlags>& flags, const std::string& name,
                         const std::string& description) {
  CLI::App& command =
      add_fault(parent, flags, name, description, [=](LocalCluster& cluster, const auto& nodes) {
        const LinkFault fault = {name == "cut", flags->delay, flags->jitter, flags->loss_percent / 100};
        cluster.set_link_fault(nodes, cluster.find_nodes(flags->peer), fault,
                               flags->is_one_way ? LinkDirection::kOneWay : LinkDirection::kBothWays);
      });
  command.add_option("PEER", flags->peer, "The other end of the links: a node, a site, or all")
      ->capture_default_str();
  command.add_flag("--one-way", flags->is_one_way, "Affect only what TARGET sends to PEER");
  return command;
}

void add_link_faults(CLI::App& parent, const std::shared_ptr<FaultFlags>& flags) {
  add_link_fault(parent, flags, "cut", "Cut the links between TARGET and PEER");
  CLI::App& degrade = add_link_fault(parent, flags, "degrade",
                                     "Add delay, jitter or loss to the links between TARGET and PEER");
  add_duration_option(degrade, "--delay", flags->delay, "Extra delay in each direction");
  add_duration_option(degrade, "--jitter", flags->jitter, "Upper bound of a random extra delay");
  degrade.add_option("--loss", flags->loss_percent, "Percentage of datagrams to drop")
      ->check(make_range_check(0, 100));
  add_fault(parent, flags, "isolate", "Cut the links between TARGET and all other nodes",
            &LocalCluster::isolate_nodes);
  parent.add_subcommand("heal", "Remove all link faults")->callback([=] {
    LocalCluster::attach_to_directory(flags->directory)->heal_links();
  });
}

void add_client_faults(CLI::App& parent, const std::shared_ptr<FaultFlags>& flags) {
  add_fault(
      parent, flags, "cut-clients", "Cut the client connections of TARGET without closing them",
      [](LocalCluster& cluster, const auto& nodes) { cluster.set_client_fault(nodes, {.is_cut = true}); });
  CLI::App& delay = add_fault(parent, flags, "delay-clients", "Delay the client connections of TARGET",
                              [=](LocalCluster& cluster, const auto& nodes) {
                                cluster.set_client_fault(nodes, {.extra_delay = flags->delay});
                              });
  add_duration_option(delay, "--delay", flags->delay, "Delay in each direction");
  delay.get_option("--delay")->required();
}

void add_fault_commands(CLI::App& cluster) {
  auto flags = std::make_shared<FaultFlags>();
  CLI::App& command = *cluster.add_subcommand("fault", "Inject a fault, or end one");
  add_directory_option(command, flags->directory);
  // Subcommands inherit this, so --dir may follow them.
  command.require_subcommand(1)->fallthrough();
  add_process_faults(command, flags);
  add_disk_faults(command, flags);
  add_link_faults(command, flags);
  add_client_faults(command, flags);
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Run five sites and the link emulator on this machine");
  cluster.require_subcommand(1);
  add_up_command(cluster);
  add_down_command(cluster);
  add_node_command(cluster);
  add_fault_commands(cluster);
}

}  // namespace tideline
