// `tideline restore`.
#include "archive/clock_text.h"
#include "archive/format/base_checks.h"
#include "archive/maintenance/access_record.h"
#include "archive/maintenance/instant_age.h"
#include "archive/restore/restore.h"
#include "cli/archive_flags.h"
#include "cli/commands.h"
#include "cli/local_cluster_flags.h"
#include "cluster/cluster_directory.h"

namespace tideline {
namespace {

struct RestoreFlags {
  ArchiveFlags archive;
  std::optional<std::string> instant;
  std::string config_file;
  std::vector<std::string> node_names;
  std::string data_directory;
  std::string cluster_directory;
  LocalClusterOptions local_options;
};

std::vector<NodeId> find_nodes(const ClusterConfig& config, const std::vector<std::string>& names) {
  std::vector<NodeId> nodes;
  for (const std::string& name : names) nodes.push_back(config.get_node_id(name));
  return nodes;
}

ClusterConfig read_target_config(const RestoreFlags& flags) {
  ClusterConfig config = read_cluster_config(flags.config_file);
  if (flags.data_directory.empty()) return config;
  if (flags.node_names.size() != 1) throw std::runtime_error("--data-dir requires exactly one --node");
  config.nodes[config.get_node_id(flags.node_names[0])].data_directory =
      std::filesystem::absolute(flags.data_directory);
  return config;
}

uint64_t select_default_clock(const archive::Archive& archive, const archive::Catalog& catalog) {
  const archive::NewestInstant instant = select_newest_instant(archive, catalog);
  if (instant.warning) fmt::print(stderr, "{}\n", *instant.warning);
  return instant.clock;
}

void run_restore(const RestoreFlags& flags) {
  if (flags.config_file.empty() && flags.cluster_directory.empty())
    throw std::runtime_error("no new cluster is given; pass --dir, or --config and --node");
  const std::optional<ClusterConfig> config =
      flags.config_file.empty() ? std::nullopt : std::optional(read_target_config(flags));
  const archive::Archive archive(flags.archive.resolve_location());
  const auto catalog = archive::Catalog::from_archive(archive);
  const std::optional<uint64_t> id_clock = archive::parse_cluster_id_clock(config ? config->cluster_id : "");
  const TokenCodec token_codec(archive.get_cluster_id(), archive.get_shard_map().incarnation);
  const uint64_t clock = flags.instant ? archive::parse_instant(*flags.instant, token_codec)
                         : id_clock    ? *id_clock
                                       : select_default_clock(archive, catalog);
  if (flags.instant && !archive::is_token_text(*flags.instant))
    archive::check_time_not_skipped(catalog.shards[0].logs, Duration(clock));

  if (config) {
    // Without TLS, callers have no certificates. A local cluster gets a new authority.
    if (!config->tls_directory.empty()) archive::check_restored_access(archive, config->access);
    restore_nodes(archive, catalog, clock, *config, find_nodes(*config, flags.node_names));
    fmt::print("restored {} as of {}\n", fmt::join(flags.node_names, ", "), archive::format_clock(clock));
    return;
  }
  LocalClusterOptions options = flags.local_options;
  options.shard_count = options.shard_count.value_or(archive.get_shard_map().shard_count);
  ClusterDirectory(flags.cluster_directory).create_with_data(options, [&](const ClusterConfig& local_config) {
    restore_nodes(archive, catalog, clock, local_config,
                  find_nodes(local_config, local_config.get_node_names()));
  });
  fmt::print("restored {} as of {}; `tideline cluster up` starts it\n", flags.cluster_directory,
             archive::format_clock(clock));
}

}  // namespace

void add_restore_command(CLI::App& app) {
  auto flags = std::make_shared<RestoreFlags>();
  CLI::App& command = *app.add_subcommand("restore", "Create a new cluster from an archive");
  flags->archive.add_options(command, "--from")->required();
  command
      .add_option_function<std::string>(
          "--at", [=](const std::string& text) { flags->instant = text; },
          "A time such as 2027-01-09T12:00:00Z, or a token (default: the newest instant)")
      ->type_name("TIME|TOKEN");

  CLI::Option* config = command.add_option("--config", flags->config_file, "Cluster file of the new cluster")
                            ->type_name("FILE");
  config->needs(
      command.add_option("--node", flags->node_names, "Node whose data directory to create; may be repeated")
          ->type_name("NAME")
          ->needs(config));
  command.add_option("--data-dir", flags->data_directory, "Overrides the node's data_directory")
      ->type_name("DIR")
      ->needs(config);

  command.add_option("--dir", flags->cluster_directory, "Directory of a new local cluster")
      ->type_name("DIR")
      ->excludes(config);
  const size_t first_local_option = command.get_options().size();
  add_local_cluster_options(command, flags->local_options);
  command.get_option("--shards")->description("Shard count (default: that of the archive)");
  const std::vector<CLI::Option*> options = command.get_options();
  for (size_t index = first_local_option; index < options.size(); ++index)
    options[index]->group("With --dir")->needs("--dir");
  command.callback([=] { run_restore(*flags); });
}

}  // namespace tideline
