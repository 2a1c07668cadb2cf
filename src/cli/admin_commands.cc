// `tideline status`, `move-leader` and `compare-replicas`.
#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "admin/admin_client.h"
#include "admin/status_format.h"
#include "cli/admin_clients.h"
#include "cli/commands.h"
#include "cli/connection_flags.h"
#include "cli/standard_streams.h"
#include "cli/unit_flags.h"

namespace tideline {
namespace {

constexpr Duration kWatchInterval = std::chrono::seconds(1);
constexpr Duration kIdleComparisonTimeout = std::chrono::minutes(10);
constexpr Duration kComparisonReportInterval = std::chrono::seconds(30);
constexpr char kClearScreen[] = "\033[H\033[2J";

struct StatusFlags {
  ConnectionFlags connection;
  bool prints_json = false;
  bool lists_all_shards = false;
  bool is_watching = false;
  bool waits_for_moves = false;
  Duration wait_timeout{0};
};

struct MoveLeaderFlags {
  ConnectionFlags connection;
  ShardId shard = 0;
  std::string node_name;
  Duration timeout = std::chrono::seconds(30);
};

struct CompareFlags {
  ConnectionFlags connection;
  std::vector<ShardId> shards;
  std::optional<Duration> timeout;
};

ClusterStatus wait_until_healthy(const AdminClient& client, const StatusFlags& flags) {
  try {
    if (flags.waits_for_moves) return client.wait_until_settled(flags.wait_timeout);
    return client.wait_until_healthy(flags.wait_timeout, LeaderRequirement::kAnyNode);
  } catch (const std::runtime_error&) {
    if (flags.prints_json) fmt::print("{}", format_status_json(client.assess_health()));
    flush_standard_output();
    throw;
  }
}

void run_status(const StatusFlags& flags) {
  const AdminClient client = make_admin_client(flags.connection);
  ClusterStatus status =
      flags.wait_timeout > Duration::zero() ? wait_until_healthy(client, flags) : client.assess_health();
  const bool clears_screen = flags.is_watching && !flags.prints_json && isatty(STDOUT_FILENO) != 0;
  while (true) {
    if (!status.moves.has_controller()) client.fetch_moves(status);
    fmt::print(
        "{}{}", clears_screen ? kClearScreen : "",
        flags.prints_json ? format_status_json(status) : format_status_table(status, flags.lists_all_shards));
    flush_standard_output();
    if (!flags.is_watching) {
      if (!status.list_problems().empty()) throw CLI::RuntimeError(1);
      return;
    }
    std::this_thread::sleep_for(kWatchInterval);
    status = client.assess_health();
  }
}

void run_move_leader(const MoveLeaderFlags& flags) {
  make_admin_client(flags.connection).move_leader(flags.shard, flags.node_name, flags.timeout);
  fmt::print("{} leads shard {}\n", flags.node_name, flags.shard);
}

void run_compare_replicas(const CompareFlags& flags) {
  auto report_time = std::chrono::steady_clock::now();
  // Empty until a shard is known to be equal.
  std::string continuation;
  const auto report_progress = [&](const std::vector<ReplicaComparison>& comparisons,
                                   std::vector<ShardId> shards) {
    const size_t shard_count = comparisons.size() + shards.size();
    for (const ReplicaComparison& comparison : comparisons) {
      if (!comparison.are_equal()) shards.push_back(comparison.shard);
    }
    if (shards.size() < shard_count)
      continuation = fmt::format("; to resume, pass the shards {}", fmt::join(shards, " "));
    if (std::chrono::steady_clock::now() - report_time < kComparisonReportInterval) return;
    report_time = std::chrono::steady_clock::now();
    print_error(fmt::format("compared {} of {} shards{}", comparisons.size(), shard_count, continuation));
  };
  std::vector<ReplicaComparison> comparisons;
  try {
    comparisons = make_admin_client(flags.connection)
                      .compare_replicas(flags.shards, flags.timeout.value_or(kIdleComparisonTimeout),
                                        {report_progress, /*extends_timeout=*/!flags.timeout});
  } catch (const std::runtime_error& error) {
    if (continuation.empty()) throw;
    throw std::runtime_error(error.what() + continuation);
  }
  size_t mismatch_count = 0;
  for (const ReplicaComparison& comparison : comparisons) {
    if (comparison.are_equal()) continue;
    ++mismatch_count;
    fmt::print("shard {} differs at epoch {}:", comparison.shard, comparison.epoch_index);
    for (const auto& [node_name, digest] : comparison.digests) fmt::print(" {}={:016x}", node_name, digest);
    fmt::print("\n");
  }
  fmt::print("{} of {} shards have equal replicas\n", comparisons.size() - mismatch_count,
             comparisons.size());
  if (mismatch_count > 0) throw CLI::RuntimeError(1);
}

}  // namespace

void add_admin_commands(CLI::App& app) {
  auto status_flags = std::make_shared<StatusFlags>();
  CLI::App& status =
      *app.add_subcommand("status", "Show nodes, leaders, lag and rollbacks; exit 1 unless healthy");
  status_flags->connection.add_options(status);
  status.add_flag("--json", status_flags->prints_json, "Print one line of JSON");
  status.add_flag("--shards", status_flags->lists_all_shards,
                  "List all shards, not only those that delay others");
  status.add_flag("--watch", status_flags->is_watching, "Repeat every second");
  add_duration_option(status, "--wait", status_flags->wait_timeout,
                      "First wait up to this long for a healthy cluster");
  status.add_flag("--settled", status_flags->waits_for_moves, "Also wait until no copy is left to move")
      ->needs("--wait");
  status.callback([=] { run_status(*status_flags); });

  auto move_flags = std::make_shared<MoveLeaderFlags>();
  CLI::App& move = *app.add_subcommand("move-leader", "Hand the leadership of a shard to another replica");
  move.add_option("SHARD", move_flags->shard, "The shard's number")->required();
  move.add_option("NODE", move_flags->node_name, "A node with a replica of the shard")->required();
  move_flags->connection.add_options(move);
  add_duration_option(move, "--timeout", move_flags->timeout, "How long to wait");
  move.callback([=] { run_move_leader(*move_flags); });

  auto compare_flags = std::make_shared<CompareFlags>();
  CLI::App& compare =
      *app.add_subcommand("compare-replicas", "Compare the replicas of shards; exit 1 if they differ");
  compare.add_option("SHARD", compare_flags->shards, "Shard numbers (default: all)");
  compare_flags->connection.add_options(compare);
  add_duration_option(
      compare, "--timeout", [flags = compare_flags.get()](Duration timeout) { flags->timeout = timeout; },
      "How long to wait (default: until no replica has been reading for 10m)");
  compare.callback([=] { run_compare_replicas(*compare_flags); });
}

}  // namespace tideline
