#include "chaos/chaos_run.h"

#include <fmt/ranges.h>

#include <stdexcept>

#include "chaos/retention_load.h"

namespace tideline::chaos {
namespace {

using Clock = std::chrono::steady_clock;

// Counters start at 0 in each process, so the last sample of each start of each node is kept.
class CounterSamples {
 public:
  void take_sample(const AdminClient& admin) {
    for (const NodeReport& node : admin.collect_status().nodes) {
      if (node.status) samples_[{node.name, node.status->start_count()}] = node;
    }
  }

  std::map<std::string, uint64_t> sum_counters() const {
    std::map<std::string, uint64_t> sums;
    for (const auto& [start, node] : samples_) {
      for (const char* name :
           {"elections", "handovers", "undone_writes", "cascaded_writes", "inquiries", "log_reads",
            "snapshots_installed", "replicas_recovered", "copies_moved", "malformed_messages"}) {
        sums[name] += node.get_counter(name);
      }
    }
    return sums;
  }

 private:
  std::map<std::pair<std::string, uint64_t>, NodeReport> samples_;
};

}  // namespace

LocalClusterOptions apply_chaos_defaults(LocalClusterOptions options) {
  if (!options.shard_count) options.shard_count = 10;
  if (!options.worker_threads) options.worker_threads = 2;
  if (!options.memory_budget_bytes) options.memory_budget_bytes = uint64_t{256} << 20;
  if (!options.log_retention_bytes) options.log_retention_bytes = kMinLogRetentionBytes;
  if (!options.protocol) options.protocol.emplace().max_cached_epoch_bytes = size_t{64} << 10;
  return options;
}

ChaosResult run_with_faults(LocalCluster& cluster, const ChaosOptions& options) {
  const AdminClient admin(cluster.get_config());
  FaultInjector injector(cluster, options.load.seed, options.recovery_timeout, options.log,
                         options.changes_placement, options.max_split_count);
  RetentionLoad retention_load(cluster.get_config(), options.load.seed, options.recovery_timeout);
  LoadOptions load_options = options.load;
  load_options.request_time = checker::kUnexpiringRequestTime;
  CheckedLoad load(cluster.get_config(), load_options);
  CounterSamples samples;
  for (const auto end_time = Clock::now() + options.duration; Clock::now() < end_time;) {
    injector.run_episode();
    samples.take_sample(admin);
    options.log(fmt::format("{} sends confirmed", load.get_confirmed_count()));
  }
  injector.settle_placement();

  options.log("reading all data, checking the history and comparing the replicas");
  ChaosResult result;
  injector.run_supervised([&] { result.statistics = load.finish_and_check(options.recovery_timeout); });
  injector.run_supervised([&] { result.expired_send_count = retention_load.finish_and_check(); });
  injector.compare_replicas();
  samples.take_sample(admin);
  result.fault_counts = injector.get_fault_counts();
  result.server_counters = samples.sum_counters();
  return result;
}

ChaosResult run_without_faults(const ClusterConfig& config, const ChaosOptions& options) {
  constexpr Duration kLogInterval = std::chrono::seconds(5);
  const AdminClient admin(config);
  CheckedLoad load(config, options.load);
  for (const auto end_time = Clock::now() + options.duration; Clock::now() < end_time;) {
    std::this_thread::sleep_until(std::min(end_time, Clock::now() + kLogInterval));
    options.log(fmt::format("{} sends confirmed", load.get_confirmed_count()));
  }
  options.log("reading all data, checking the history and comparing the replicas");
  ChaosResult result{.statistics = load.finish_and_check(options.recovery_timeout)};
  admin.wait_until_healthy(options.recovery_timeout, LeaderRequirement::kAnyNode);
  check_replicas_are_equal(admin, options.recovery_timeout);
  CounterSamples samples;
  samples.take_sample(admin);
  result.server_counters = samples.sum_counters();
  return result;
}

void check_replicas_are_equal(const AdminClient& admin, Duration timeout) {
  for (const ReplicaComparison& comparison : admin.compare_replicas({}, timeout)) {
    if (comparison.are_equal()) continue;
    throw std::runtime_error(fmt::format("the replicas of shard {} differ at epoch {}; digests: {}",
                                         comparison.shard, comparison.epoch_index, comparison.digests));
  }
}

std::filesystem::path save_logs(const LocalCluster& cluster) {
  std::filesystem::path directory =
      std::filesystem::temp_directory_path() / ("tideline-logs-" + generate_cluster_id().substr(0, 12));
  std::filesystem::create_directory(directory);
  for (const NodeId node : cluster.find_nodes("all")) {
    std::filesystem::copy_file(cluster.get_log_file(node),
                               directory / (cluster.get_config().nodes[node].name + ".log"));
  }
  return directory;
}

}  // namespace tideline::chaos
