// `tideline split-shard`.
#include <fmt/format.h>

#include <set>
#include <thread>

#include "admin/move_status.h"
#include "base/clock.h"
#include "base/throw_on_error.h"
#include "cli/admin_clients.h"
#include "cli/commands.h"
#include "cli/standard_streams.h"
#include "cli/unit_flags.h"
#include "config/units.h"
#include "model/refusal.h"
#include "model/shard_split.h"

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

// Calls `find_obstacle` until it returns an empty string. Returns its last result after `timeout`.
std::string wait_for_no_obstacle(Duration timeout, const std::function<std::string()>& find_obstacle) {
  for (const Time deadline = read_monotonic_clock() + timeout;; std::this_thread::sleep_for(kPollInterval)) {
    std::string obstacle = find_obstacle();
    if (obstacle.empty() || read_monotonic_clock() >= deadline) return obstacle;
  }
}

class SplitCommand {
 public:
  explicit SplitCommand(const SplitFlags& flags)
      : flags_(flags),
        client_(make_topology_client(flags.connection.resolve_target())),
        admin_client_(make_admin_client(flags.connection)),
        topology_(client_.fetch_topology()) {}

  void split_off_partition(const std::string& partition) {
    Topology result = topology_;
    throw_on_error(split_partition(result, partition));
    if (result != topology_) wait_until_splittable(topology_.find_shard(partition));
    const ShardId child = client_.split_partition(partition, flags_.timeout);
    wait_until_serving(child);
    fmt::print("shard {} has only the partition {:?}\n", child, partition);
  }

  void halve_shards() {
    std::vector<ShardId> children;
    // One at a time, so that few partitions pause at once.
    for (const uint32_t parent : select_parents()) {
      const bool is_repeated = find_half(topology_, parent, topology_.shards.size()).has_value();
      if (!is_repeated) wait_until_splittable(parent);
      children.push_back(client_.split_shard(parent, flags_.timeout));
      wait_until_serving(children.back());
      fmt::print("shard {} has taken half of shard {}{}\n", children.back(), parent,
                 is_repeated ? ", as an earlier command requested" : "");
      flush_standard_output();
    }
    try {
      client_.acknowledge_splits(children, flags_.timeout);
    } catch (const std::runtime_error&) {
      // A failure would invite a repeat, which splits again if the acknowledgement was stored after all.
      print_error(
          "the splits are complete, but shard 0 has not recorded that, so the next `tideline split-shard` of "
          "these shards may only report them again");
    }
  }

 private:
  // It checks all arguments first, because a split cannot be undone.
  std::set<uint32_t> select_parents() const {
    std::set<uint32_t> parents(flags_.shards.begin(), flags_.shards.end());
    for (ShardId shard = 0; flags_.splits_all && shard < topology_.shards.size(); ++shard) {
      if (topology_.splits.compute_partitions(shard).only_partition.empty() &&
          !topology_.shards[shard].is_split_unreported)
        parents.insert(shard);
    }
    Topology result = topology_;
    for (const uint32_t parent : parents) {
      throw_on_error(check_shard_exists(topology_, parent));
      throw_on_error(split_shard_once(result, parent, topology_.shards.size()));
    }
    return parents;
  }

  void wait_until_splittable(ShardId parent) {
    const std::string obstacle = wait_for_no_obstacle(flags_.timeout, [&] {
      ClusterStatus status = admin_client_.collect_status();
      if (!status.shards.empty()) status.moves = client_.fetch_moves(status.shards[0].leader);
      return find_split_obstacle(status, parent);
    });
    if (obstacle.empty()) return;
    throw std::runtime_error(fmt::format("timeout after {}: shard {} was not split, because {}",
                                         format_duration(flags_.timeout), parent, obstacle));
  }

  void wait_until_serving(ShardId child) const {
    const std::string obstacle = wait_for_no_obstacle(flags_.timeout, [&] {
      const ClusterStatus status = admin_client_.collect_status();
      const bool is_serving = child < status.shards.size() && !status.shards[child].leader.empty() &&
                              status.shards[child].durable_index > 0;
      return is_serving ? "" : fmt::format("a leader of the new shard {}", child);
    });
    if (obstacle.empty()) return;
    throw std::runtime_error(fmt::format(
        "timeout after {} waiting for {}. The split continues, and it is safe to repeat the command",
        format_duration(flags_.timeout), obstacle));
  }

  const SplitFlags& flags_;
  TopologyClient client_;
  const AdminClient admin_client_;
  // As of the start of the command.
  const Topology topology_;
};

void run_split_shard(const SplitFlags& flags) {
  SplitCommand command(flags);
  flags.partition ? command.split_off_partition(*flags.partition) : command.halve_shards();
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
  add_duration_option(command, "--timeout", flags->timeout, "How long to wait for each step of a split");
  command.callback([=] { run_split_shard(*flags); });
}

}  // namespace tideline
