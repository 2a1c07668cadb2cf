// The commands that write an archive: `tideline backup` and `archiver`.
#include <absl/synchronization/mutex.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "admin/admin_credentials.h"
#include "admin/topology_client.h"
#include "archive/backup/archiver.h"
#include "archive/backup/backup.h"
#include "archive/clock_text.h"
#include "archive/feed/feed_server.h"
#include "cli/archive_flags.h"
#include "cli/commands.h"
#include "cli/connection_flags.h"
#include "cli/unit_flags.h"
#include "config/stored_config.h"
#include "server/access/access_reload.h"
#include "server/logging.h"
#include "server/stop_signals.h"

namespace tideline {
namespace {

constexpr Duration kMinInterval = std::chrono::milliseconds(100);
constexpr Duration kTopologyPollInterval = std::chrono::seconds(2);

struct BackupFlags {
  ConnectionFlags connection;
  ArchiveFlags archive;
  Duration timeout = std::chrono::seconds(60);
  std::string node_name;
  std::string spool_directory;
  uint64_t max_spool_bytes = uint64_t{16} << 30;
  archive::ArchiverOptions archiver;
  uint16_t feed_port = 0;
  bool disables_feed = false;
};

ConnectionTarget resolve_cluster(const ConnectionFlags& flags) {
  if (!flags.has_target()) throw std::runtime_error("no cluster is given; pass --dir or --config");
  ConnectionTarget target = flags.resolve_target();
  // Debian builds Abseil with a deadlock detector, which records a stack trace for the locks that gRPC takes.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  return target;
}

// Returns whether an archiver for `left` needs the same connections and shards as one for `right`.
bool has_same_placement(const ClusterConfig& left, const ClusterConfig& right) {
  return std::ranges::equal(left.nodes, right.nodes, {}, &NodeConfig::name, &NodeConfig::name) &&
         std::ranges::equal(left.make_topology().shards, right.make_topology().shards, {},
                            &Topology::Shard::replicas, &Topology::Shard::replicas);
}

// Returns the cluster's configuration once its placement differs from `current`, or none at a stop signal.
std::optional<ClusterConfig> wait_for_placement_change(const ConnectionTarget& target,
                                                       const ClusterConfig& current, const sigset_t& signals,
                                                       const std::function<void()>& on_reload) {
  TopologyClient client(current, make_admin_credentials(target.tls_directory, target.identity));
  while (poll_stop_signal(signals, kTopologyPollInterval, on_reload) == 0) {
    const std::optional<Topology> topology = client.find_topology();
    if (!topology) continue;
    ClusterConfig config = apply_topology(*target.config, *topology);
    if (!has_same_placement(config, current)) return config;
  }
  return std::nullopt;
}

void take_backup(const BackupFlags& flags, const ClusterConfig& config, const std::string& identity) {
  archive::ReplicaClient client(config, identity);
  archive::Archive archive(flags.archive.resolve_location(), client.get_config().cluster_id,
                           client.get_topology());
  const uint64_t clock = back_up_cluster(client, archive, flags.timeout);
  fmt::print("backed up {} shards as of {} to {} ({:.1f} MiB written)\n", client.get_topology().shards.size(),
             archive::format_clock(clock), flags.archive.url,
             static_cast<double>(archive.get_written_bytes()) / (1 << 20));
}

void run_backup(const BackupFlags& flags) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("tideline"));
  spdlog::set_pattern("%n: %v");
  const ConnectionTarget target = resolve_cluster(flags.connection);
  for (ClusterConfig config = fetch_cluster_config(*target.config, target.identity);;) {
    try {
      return take_backup(flags, config, target.identity);
    } catch (const std::runtime_error&) {
      // The next attempt reuses the tables that this one has written.
      const ClusterConfig previous = std::exchange(config, fetch_cluster_config(config, target.identity));
      if (has_same_placement(previous, config)) throw;
      spdlog::warn("starting again, because shards have moved or split");
    }
  }
}

std::vector<NodeId> select_nodes(const BackupFlags& flags, const ClusterConfig& config) {
  if (!flags.node_name.empty()) return {config.get_node_id(flags.node_name)};
  const std::string& site = flags.connection.site;
  const Topology topology = config.make_topology();
  std::vector<NodeId> nodes;
  for (NodeId id = 0; id < topology.nodes.size(); ++id) {
    const Topology::Node& node = topology.nodes[id];
    if (!node.is_removed() && (site.empty() || node.site == config.get_site_id(site))) nodes.push_back(id);
  }
  if (nodes.empty()) throw std::runtime_error(fmt::format("all nodes of site {:?} have been removed", site));
  return nodes;
}

// The feed uses the host and the certificate of `node`, which an archiver elsewhere does not have.
bool serves_feed(const BackupFlags& flags, const NodeConfig& node) {
  return !flags.disables_feed &&
         (!flags.node_name.empty() || flags.feed_port != 0 || node.client.listen.is_loopback());
}

void run_archiver_process(const BackupFlags& flags) {
  if (std::min(flags.archiver.log_interval, flags.archiver.base_interval) < kMinInterval)
    throw std::runtime_error("--log-interval and --base-interval must be at least " +
                             format_duration(kMinInterval));
  // Every thread must inherit the signal mask.
  const sigset_t signals = configure_signals();
  configure_process_logging("archiver");
  ConnectionTarget target = resolve_cluster(flags.connection);
  std::optional config = fetch_cluster_config(*target.config, target.identity);
  // These outlast a change of the topology, at which the archive or the certificates may be unavailable.
  archive::Archive archive(flags.archive.resolve_location(), config->cluster_id, config->make_topology());
  archive::Spool spool(flags.spool_directory, flags.max_spool_bytes, archive, config->make_topology());
  std::optional<archive::FeedAccess> feed_access;
  const auto apply_rules = [&](const AccessRules& rules) {
    absl::Status status = feed_access ? feed_access->reload_rules(rules) : absl::OkStatus();
    if (status.ok()) target.config->access = rules;
    return status;
  };
  bool has_all_bases = false;
  while (config) {
    archive::ReplicaClient client(*config, target.identity);
    archive::ArchiverOptions options = flags.archiver;
    options.nodes = select_nodes(flags, *config);
    std::optional<archive::FeedServer> feed_server;
    if (const NodeId node = options.nodes.front(); serves_feed(flags, config->nodes[node])) {
      if (!feed_access || feed_access->node != node) feed_access.emplace(*config, node);
      feed_server.emplace(client, archive, *feed_access, flags.feed_port);
      log_event("serving the feed", {{"address", feed_server->get_address()}});
    }
    has_all_bases = run_archiver(client, archive, spool, options, [&] {
      config = wait_for_placement_change(target, client.get_config(), signals,
                                         [&] { reload_access_rules(*target.config, apply_rules); });
      if (config) log_event("restarting for a new topology");
      return config ? archive::StopReason::kNewTopology : archive::StopReason::kExit;
    });
  }
  flush_logs();
  if (!has_all_bases)
    throw std::runtime_error(
        "the archiver has stopped before each of its shards had a base, so nothing is restorable yet");
}

CLI::App& add_command(CLI::App& app, BackupFlags& flags, const std::string& name,
                      const std::string& description) {
  CLI::App& command = *app.add_subcommand(name, description);
  flags.archive.add_options(command, "--to")->required();
  flags.connection.add_options(command);
  // These commands need the addresses of all nodes.
  command.remove_option(command.get_option("--endpoint"));
  return command;
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  auto flags = std::make_shared<BackupFlags>();
  CLI::App& backup = add_command(app, *flags, "backup", "Add one backup of a running cluster to an archive");
  backup.remove_option(backup.get_option("--site"));
  add_duration_option(backup, "--timeout", flags->timeout, "How long to wait for an unavailable shard");
  backup.callback([=] { run_backup(*flags); });

  CLI::App& archiver =
      add_command(app, *flags, "archiver", "Back up a cluster continuously, until SIGTERM or SIGINT");
  CLI::Option* site =
      archiver.get_option("--site")->description("Archive the replicas of this site (default: all shards)");
  archiver.add_option("--node", flags->node_name, "Archive the replicas of this node")
      ->type_name("NAME")
      ->excludes(site);
  archiver
      .add_option("--spool", flags->spool_directory, "Local directory for the log that is not uploaded yet")
      ->type_name("DIR")
      ->required();
  archive::ArchiverOptions& options = flags->archiver;
  add_byte_count_option(
      archiver, "--spool-limit", [=](uint64_t value) { flags->max_spool_bytes = value; },
      "Size of that directory at which copying pauses")
      ->default_str(format_byte_count(flags->max_spool_bytes));
  add_duration_option(archiver, "--keep", options.keep_period, "How long an instant stays restorable");
  add_duration_option(archiver, "--log-interval", options.log_interval,
                      "Time between two uploads of a shard's log");
  add_duration_option(archiver, "--base-interval", options.base_interval,
                      "Time between two uploads of a shard's new tables");
  CLI::Option* feed_port =
      archiver
          .add_option("--feed-port", flags->feed_port,
                      "Serve the change feed on this port of the first node's host (default: any free port)")
          ->type_name("PORT");
  archiver.add_flag("--no-feed", flags->disables_feed, "Do not serve the change feed")->excludes(feed_port);
  archiver.callback([=] { run_archiver_process(*flags); });
}

}  // namespace tideline
