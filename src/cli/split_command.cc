// `tideline split-shard`.
#include <fmt/format.h>

#include <set>
#include <thread>

#include "base/clock.h"
#include "base/throw_on_error.h"
#include "cli/admin_clients.h"
#include "cli/commands.h"
#include "cli/standard_streams.h"
#include "cli/unit_flags.h"
#include "config/units.h"
#include "model/refusal.h"

namespace tideline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

struct SplitFlags {
  ConnectionFlags connection;
  std::vector<uint32_t> shards;
  std::optional<std::string> partition;
  bool splits_all = false;
  Duration timeout = std::chrono::seconds(60);
};

void wait_until_serving(const AdminClient& client, ShardId child, Duration timeout) {
  for (const Time deadline = read_monotonic_clock() + timeout;; std::this_thread::sleep_for(kPollInterval)) {
    const ClusterStatus status = client.collect_status();
    if (child < status.shards.size() && !status.shards[child].leader.empty() &&
        status.shards[child].durable_index > 0)
      return;
    if (read_monotonic_clock() >= deadline) {
      throw std::runtime_error(fmt::format(
          "timeout after {} waiting for a leader of the new shard {}. The split continues, so do not "
          "repeat the command; see `tideline status`",
          format_duration(timeout), child));
    }
  }
}

// It checks all arguments first, because a split cannot be undone.
std::set<uint32_t> select_parents(const SplitFlags& flags, const Topology& topology) {
  std::set<uint32_t> parents(flags.shards.begin(), flags.shards.end());
  for (const uint32_t shard : parents) throw_on_error(check_shard_exists(topology, shard));
  for (ShardId shard = 0; flags.splits_all && shard < topology.shards.size(); ++shard) {
    if (topology.splits.compute_partitions(shard).only_partition.empty()) parents.insert(shard);
  }
  return parents;
}

void run_split_shard(const SplitFlags& flags) {
  TopologyClient client = make_topology_client(flags.connection.resolve_target());
  const AdminClient admin_client = make_admin_client(flags.connection);
  if (flags.partition) {
    const ShardId child = client.split_partition(*flags.partition, flags.timeout);
    wait_until_serving(admin_client, child, flags.timeout);
    return fmt::print("shard {} has only the partition {:?}\n", child, *flags.partition);
  }
  // One at a time, so that few partitions pause at once.
  for (const uint32_t parent : select_parents(flags, client.fetch_topology())) {
    const ShardId child = client.split_shard(parent, flags.timeout);
    wait_until_serving(admin_client, child, flags.timeout);
    fmt::print("shard {} has taken half of shard {}\n", child, parent);
    flush_standard_output();
  }
}

}  // namespace

void add_split_command(CLI::App& app) {
  const auto flags = std::make_shared<SplitFlags>();
  CLI::App& command =
      *app.add_subcommand("split-shard", "Give half of a shard, or one partition, to a new shard");
  CLI::App& subjects = *command.add_option_group("What to split")->require_option(1);
  subjects.add_option("SHARD", flags->shards, "The numbers of the shards to halve");
  subjects.add_flag("--all", flags->splits_all, "Halve every shard");
  subjects.add_option("--partition", flags->partition, "Give this partition a shard of its own");
  flags->connection.add_cluster_options(command);
  add_duration_option(command, "--timeout", flags->timeout, "How long to wait for each split");
  command.callback([=] { run_split_shard(*flags); });
}

}  // namespace tideline
