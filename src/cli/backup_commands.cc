// The commands that write an archive: `tideline backup` and `archiver`.
#include <absl/cleanup/cleanup.h>
#include <absl/synchronization/mutex.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "archive/archive_error.h"
#include "archive/backup/archiver.h"
#include "archive/backup/backup.h"
#include "archive/backup/reload_failure_announcer.h"
#include "archive/clock_text.h"
#include "archive/feed/feed_server.h"
#include "archive/maintenance/access_record.h"
#include "base/descriptor_limit.h"
#include "cli/archive_flags.h"
#include "cli/commands.h"
#include "cli/connection_flags.h"
#include "cli/unit_flags.h"
#include "server/access/access_reload.h"
#include "server/logging.h"
#include "server/runtime/process_allocator.h"
#include "server/stop_signals.h"

namespace tideline {
namespace {

constexpr Duration kMinInterval = std::chrono::milliseconds(100);
// An archiver repeats its tasks by itself, and the feed must fail before its consumers time out.
constexpr Duration kArchiverRetryTimeout = std::chrono::seconds(3);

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

archive::Archive::ShardMapSource make_shard_map_source(const archive::ReplicaClient& client) {
  return [&client]() -> std::optional<archive::ShardMap> {
    const std::shared_ptr<const ClusterConfig> config = client.get_config();
    if (!config->stored_topology || config->stored_topology->incarnation == kUnknownIncarnation)
      return std::nullopt;
    return archive::ShardMap::from_topology(*config->stored_topology);
  };
}

void run_backup(const BackupFlags& flags) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("tideline"));
  spdlog::set_pattern("%n: %v");
  const ConnectionTarget target = resolve_cluster(flags.connection);
  archive::ReplicaClient client(*target.config, target.identity);
  client.refresh_topology();
  archive::Archive archive(flags.archive.resolve_location({.retry_timeout = flags.timeout}),
                           client.get_cluster_id(), make_shard_map_source(client),
                           archive::Archive::IfMissing::kCreate);
  const uint64_t clock = back_up_cluster(client, archive, flags.timeout);
  write_access_record(archive, target.config->access);
  fmt::print("backed up {} shards as of {} to {} ({:.1f} MiB written)\n", client.get_shard_count(),
             archive::format_clock(clock), flags.archive.url,
             static_cast<double>(archive.get_written_bytes()) / (1 << 20));
}

// Throws if `config` lacks the node or the site of `flags`.
archive::NodeFilter match_own_nodes(const BackupFlags& flags, const ClusterConfig& config) {
  const std::string& site = flags.connection.site;
  if (!flags.node_name.empty()) config.get_node_id(flags.node_name);
  if (!site.empty()) config.get_site_id(site);
  return [node_name = flags.node_name, site](const ClusterConfig& current_config, NodeId id) {
    const NodeConfig& node = current_config.nodes[id];
    return node_name.empty() ? site.empty() || current_config.sites[node.site].name == site
                             : node.name == node_name;
  };
}

// Returns the first node of the archiver. One without --node skips removed nodes.
std::optional<NodeId> find_first_node(const BackupFlags& flags, const ClusterConfig& config) {
  if (!flags.node_name.empty()) return config.get_node_id(flags.node_name);
  const Topology topology = config.make_topology();
  for (NodeId id = 0; id < topology.nodes.size(); ++id) {
    if (!topology.nodes[id].is_removed() && match_own_nodes(flags, config)(config, id)) return id;
  }
  return std::nullopt;
}

// The feed uses the host and the certificate of `node`, which an archiver elsewhere does not have.
bool serves_feed(const BackupFlags& flags, const NodeConfig& node) {
  return !flags.disables_feed &&
         (!flags.node_name.empty() || flags.feed_port != 0 || node.client.listen.is_loopback());
}

// Throws if the flags are wrong. During an outage the archiver starts nevertheless, and fills its spool.
void try_open_archive(const archive::Archive& archive, archive::Spool& spool) {
  try {
    archive.open_archive();
    spool.record_found_archive(archive.get_shard_map().incarnation);
  } catch (const archive::ForeignArchiveError&) {
    throw;
  } catch (const archive::UnavailableError& error) {
    spdlog::warn("{}", error.what());
  } catch (const std::runtime_error& error) {
    // An archive that has worked may also refuse expired credentials, or be on a failing volume.
    if (!spool.has_found_archive() && dynamic_cast<const archive::StoreOutageError*>(&error) == nullptr)
      throw;
    spdlog::warn("cannot open the archive, and will retry: {}", error.what());
  }
}

void reload_node_addresses(const std::filesystem::path& path, archive::ReplicaClient& client) {
  try {
    const ClusterConfig file = read_cluster_config(path);
    if (file.cluster_id != client.get_cluster_id())
      throw std::runtime_error("cluster_id is " + file.cluster_id);
    client.set_addresses(file);
  } catch (const std::runtime_error& error) {
    log_event("the previous addresses of the nodes stay", {{"cause", error.what()}});
  }
}

void run_archiver_process(const BackupFlags& flags) {
  if (std::min(flags.archiver.log_interval, flags.archiver.base_interval) < kMinInterval)
    throw std::runtime_error("--log-interval and --base-interval must be at least " +
                             format_duration(kMinInterval));
  raise_descriptor_limit();
  configure_process_allocator(archive::kAllocatorBudgetBytes);
  // Every thread must inherit the signal mask.
  const sigset_t signals = configure_signals();
  configure_process_logging("archiver");
  const absl::Cleanup flush_at_exit = [] { flush_logs(); };
  ConnectionTarget target = resolve_cluster(flags.connection);
  archive::ReplicaClient client(*target.config, target.identity);
  client.refresh_topology();
  archive::ArchiverOptions options = flags.archiver;
  options.is_own_node = match_own_nodes(flags, *client.get_config());
  if (!find_first_node(flags, *client.get_config()))
    throw std::runtime_error(fmt::format("all nodes of site {:?} have been removed", flags.connection.site));

  const std::stop_source store_stop_source;
  const archive::ArchiveLocation location =
      flags.archive.resolve_location({kArchiverRetryTimeout, store_stop_source.get_token()});
  archive::Spool spool(flags.spool_directory, flags.max_spool_bytes, location, client.get_cluster_id(),
                       *client.get_topology());
  using IfMissing = archive::Archive::IfMissing;
  archive::Archive archive(location, client.get_cluster_id(), make_shard_map_source(client),
                           spool.has_found_archive() ? IfMissing::kFail : IfMissing::kCreate);
  try_open_archive(archive, spool);
  if (client.get_incarnation() != kUnknownIncarnation) spool.record_incarnation(client.get_incarnation());
  archive::AccessRecorder access_recorder(archive, target.config->access);

  std::optional<archive::FeedAccess> feed_access;
  std::optional<archive::FeedServer> feed_server;
  std::optional<archive::ReloadFailureAnnouncer> reload_failure_announcer;
  // The feed keeps running through changes of the topology, unless its node is removed.
  const auto update_feed = [&] {
    ClusterConfig config = *client.get_config();
    config.access = target.config->access;
    if (feed_server) feed_server->set_node_count(config.nodes.size());
    const std::optional<NodeId> node = find_first_node(flags, config);
    if (!node || (feed_access && feed_access->node_name == config.nodes[*node].name)) return;
    feed_server.reset();
    feed_access.reset();
    if (!serves_feed(flags, config.nodes[*node])) return;
    feed_server.emplace(client, archive, feed_access.emplace(config, *node), flags.feed_port);
    log_event("serving the feed", {{"address", feed_server->get_address()}});
  };
  const auto apply_rules = [&](const AccessRules& rules) {
    auto credentials = client.read_credentials(rules);
    absl::Status status = feed_access ? feed_access->reload_rules(rules) : absl::OkStatus();
    if (!status.ok()) return status;
    client.set_credentials(std::move(credentials));
    target.config->access = rules;
    access_recorder.set_rules(rules);
    return status;
  };
  const auto update_announcers = [&] {
    update_feed();
    // A feed's announcements include the failure.
    if (feed_server || !has_failed_access_reload()) return reload_failure_announcer.reset();
    if (!reload_failure_announcer) reload_failure_announcer.emplace(client, flags.spool_directory);
  };
  update_feed();
  archive::Archiver archiver(std::move(options), client, archive, spool, store_stop_source);
  const auto reload_file = [&] {
    reload_node_addresses(target.config->file, client);
    reload_access_rules(*target.config, apply_rules);
  };
  while (poll_stop_signal(signals, archive::ReplicaClient::kTopologyPollInterval, reload_file) == 0)
    update_announcers();
  try {
    archiver.drain_logs();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(
        "the archiver has stopped, and the archive may lack confirmed transactions: {}", error.what()));
  }
  log_event("stopped");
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
  add_duration_option(backup, "--timeout", flags->timeout,
                      "How long to wait for an unavailable shard or archive");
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
