// `tideline move-replica`, `unpin-shard` and `drain-node`.
#include <fmt/format.h>

#include "admin/move_status.h"
#include "base/clock.h"
#include "cli/admin_clients.h"
#include "cli/commands.h"
#include "cli/standard_streams.h"
#include "cli/unit_flags.h"

namespace tideline {
namespace {

// The part of --timeout in which shard 0 must confirm the request.
constexpr Duration kMaxRequestTime = std::chrono::seconds(60);
constexpr Duration kProgressInterval = std::chrono::seconds(5);

struct PlacementFlags {
  ConnectionFlags connection;
  ReplicaMove move;
  std::string node_name;
  bool cancels = false;
  bool skips_wait = false;
  Duration timeout = std::chrono::hours(24);

  Duration get_request_timeout() const { return std::min(timeout, kMaxRequestTime); }
};

std::function<void()> make_progress_printer(const ConnectionFlags& connection) {
  return [&connection, next_time = read_monotonic_clock() + kProgressInterval]() mutable {
    if (read_monotonic_clock() < next_time) return;
    const AdminClient client = make_admin_client(connection);
    ClusterStatus status = client.collect_status();
    client.fetch_moves(status);
    fmt::print("{}", format_move_summary(status));
    for (const std::string& delay : status.moves.delays()) fmt::print("{}\n", delay);
    flush_standard_output();
    next_time = read_monotonic_clock() + kProgressInterval;
  };
}

void run_move_replica(const PlacementFlags& flags) {
  TopologyClient client = make_topology_client(flags.connection.resolve_target());
  const auto shard = static_cast<ShardId>(flags.move.shard);
  const ReplicaNodes replicas = client.move_replica(flags.move, flags.get_request_timeout());
  if (!flags.skips_wait)
    client.wait_until_moved(shard, replicas, flags.timeout, make_progress_printer(flags.connection));
  const Topology& topology = client.get_topology();
  fmt::print("shard {} is {} {}\n", shard, topology.shards[shard].is_moving() ? "moving to" : "on",
             format_desired_copies(topology, shard));
}

void run_unpin_shard(const PlacementFlags& flags) {
  make_topology_client(flags.connection.resolve_target())
      .unpin_shard(flags.move.shard, flags.get_request_timeout());
  fmt::print("balancing may move the copies of shard {} within their sites\n", flags.move.shard);
}

void run_drain_node(const PlacementFlags& flags) {
  TopologyClient client = make_topology_client(flags.connection.resolve_target());
  if (flags.cancels) {
    client.cancel_drain(flags.node_name, flags.get_request_timeout());
    return fmt::print("{} may get copies again\n", flags.node_name);
  }
  client.drain_node(flags.node_name, flags.get_request_timeout());
  if (flags.skips_wait)
    return fmt::print("{} is draining; `tideline status` shows the progress\n", flags.node_name);
  client.wait_until_drained(flags.node_name, flags.timeout, make_progress_printer(flags.connection));
  fmt::print("{} is drained, and `tideline remove-node` can remove it\n", flags.node_name);
}

CLI::App& add_command(CLI::App& app, const std::shared_ptr<PlacementFlags>& flags, const std::string& name,
                      const std::string& description, void (*run_command)(const PlacementFlags&)) {
  CLI::App& command = *app.add_subcommand(name, description);
  flags->connection.add_cluster_options(command);
  add_duration_option(command, "--timeout", flags->timeout,
                      "How long to wait; a confirmed request stays in force");
  command.callback([=] { run_command(*flags); });
  return command;
}

void add_shard_argument(CLI::App& command, PlacementFlags& flags) {
  command.add_option("SHARD", flags.move.shard, "The shard's number")->required();
}

void add_no_wait_flag(CLI::App& command, PlacementFlags& flags) {
  command.add_flag("--no-wait", flags.skips_wait, "Return once the cluster has confirmed the request");
}

}  // namespace

void add_placement_commands(CLI::App& app) {
  const auto flags = std::make_shared<PlacementFlags>();
  CLI::App& move = add_command(app, flags, "move-replica", "Move one copy of a shard to another node or site",
                               run_move_replica);
  add_shard_argument(move, *flags);
  move.add_option("FROM", flags->move.source, "The node that has the copy, or its site")->required();
  move.add_option("TO", flags->move.target, "A site, or a node, which pins the shard against balancing")
      ->required();
  move.add_flag("--lead", flags->move.makes_preferred_leader,
                "Make TO the preferred leader; it may then equal FROM");
  add_no_wait_flag(move, *flags);

  add_shard_argument(add_command(app, flags, "unpin-shard", "Let balancing move the copies of a shard again",
                                 run_unpin_shard),
                     *flags);

  CLI::App& drain = add_command(app, flags, "drain-node",
                                "Move all copies and votes of a node to other nodes", run_drain_node);
  drain.add_option("NODE", flags->node_name, "The node's name; it need not run")->required();
  drain.add_flag("--cancel", flags->cancels, "End the drain, so that the node gets copies again");
  add_no_wait_flag(drain, *flags);
}

}  // namespace tideline
