#include "cli/local_cluster_flags.h"

#include "cli/unit_flags.h"

namespace tideline {
namespace {

ProtocolOptions& get_protocol(LocalClusterOptions& options) {
  return options.protocol ? *options.protocol : options.protocol.emplace();
}

void add_protocol_options(CLI::App& command, LocalClusterOptions& options) {
  command
      .add_option_function<std::vector<std::string>>(
          "--disable-rule",
          [&options](const std::vector<std::string>& names) {
            for (const std::string& name : names)
              get_protocol(options).scheduling.*get_scheduling_rule_names().at(name) = false;
          },
          "Scheduling rule to turn off; may be repeated")
      ->check(CLI::IsMember(get_scheduling_rule_names()))
      ->delimiter(',')
      ->allow_extra_args(false);
  add_duration_option(
      command, "--epoch-interval",
      [&options](Duration value) { get_protocol(options).epoch_interval = value; },
      "Minimum time between two epochs of a shard");
}

}  // namespace

void add_local_cluster_options(CLI::App& command, LocalClusterOptions& options) {
  command.add_option("--nodes-per-site", options.nodes_per_site, "Nodes at each site (default: 1)");
  command.add_option("--shards", options.shard_count, "Shard count (default: 64)");
  command.add_option("--isolated-shard", options.isolated_shard, "Shard to place on three nodes of its own");
  command.add_option("--leader-site", options.leader_site, "Site that leads all shards");
  command.add_flag_callback(
      "--tls", [&options] { options.use_tls = true; }, "Create certificates and use TLS");
  command.add_flag_callback(
      "--proxy-clients", [&options] { options.proxies_clients = true; },
      "Route clients through the emulator, so that their connections can get faults");
  command.add_option("--workers", options.worker_threads, "Worker threads per node (default: by core count)");
  command.add_option("--frontends", options.frontend_threads,
                     "gRPC threads per node (default: by core count)");
  add_byte_count_option(
      command, "--memory", [&options](uint64_t value) { options.memory_budget_bytes = value; },
      "Memory budget per node, such as 2GiB (default: by memory size)");
  add_byte_count_option(
      command, "--log-retention", [&options](uint64_t value) { options.log_retention_bytes = value; },
      "Log that a node keeps for slow followers (default: 2GiB)");
  command.add_option("--round-trip-scale", options.round_trip_scale,
                     "Factor on the round trips between sites (default: 1)");
  add_duration_option(
      command, "--repair-delay", [&options](Duration value) { options.repair_delay = value; },
      "Absence after which a node's copies are replaced (default: 10m)");
  command.add_option("--balancing", options.is_balancing_enabled,
                     "Whether copies move to balance the nodes of a site: true (default) or false");
  add_protocol_options(command, options);
}

}  // namespace tideline
