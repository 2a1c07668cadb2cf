#include "sim/driver/random_run.h"

#include "sim/cluster/settling.h"
#include "sim/driver/fault_injector.h"
#include "sim/driver/idle_read_check.h"
#include "sim/driver/lasting_faults.h"
#include "sim/driver/placement_driver.h"
#include "sim/driver/random_spec.h"
#include "sim/driver/retention_driver.h"
#include "sim/driver/split_driver.h"
#include "sim/driver/workload_driver.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRollbackRunInterval = 7;
constexpr uint64_t kLastingFaultRunInterval = 2 * kRollbackRunInterval;
// Coprime with those, so that data expires under every kind of fault.
constexpr uint64_t kRetentionRunInterval = 5;
// Coprime with all of those.
constexpr uint64_t kSplitRunInterval = 3;
constexpr double kRetryRunProbability = 0.05;
constexpr double kMoveRunProbability = 0.25;
// The default of StorageOptions::snapshot_timeout.
constexpr Duration kCatchUpTimeout = 30s;

void move_leaders_home(SimulatedCluster& cluster, const std::set<ShardId>& shards) {
  // A shard that is led from its home may be in the middle of a move away from it.
  for (const ShardId shard : shards)
    cluster.request_leader_move(shard, cluster.get_topology().shards[shard].replicas[0]);
  cluster.run_for(1s);
  const auto request_moves = [&] {
    bool are_all_home = true;
    for (const ShardId shard : shards) {
      const NodeId home = cluster.get_topology().shards[shard].replicas[0];
      if (cluster.find_leader(shard) == home) continue;
      cluster.request_leader_move(shard, home);
      are_all_home = false;
    }
    return are_all_home;
  };
  if (cluster.run_until(request_moves, 60s, 500ms)) return;
  throw Violation("a leader did not move home on request\n" + cluster.describe_replicas());
}

}  // namespace

void RunStatistics::add_statistics(const RunStatistics& other) {
  add_counters(counters, other.counters);
  fault_count += other.fault_count;
  duplicate_count += other.duplicate_count;
  expired_count += other.expired_count;
  pass_count += other.pass_count;
  partition_count += other.partition_count;
  inconclusive_partition_count += other.inconclusive_partition_count;
  simulated_time += other.simulated_time;
}

RunStatistics run_random_simulation(Environment& environment) {
  Random& random = environment.random;
  // A retry run rolls back writes that an attempt has observed, while its origin retries it after a lock
  // conflict. That needs many transactions in flight on the shards that survive.
  const bool is_retry_run = random.draw_bool(kRetryRunProbability);
  const bool is_move_run = !is_retry_run && random.draw_bool(kMoveRunProbability);
  ClusterSpec spec = is_retry_run ? draw_large_cluster_spec(random)
                                  : (is_move_run ? draw_growing_cluster_spec : draw_cluster_spec)(random);
  if (environment.is_tracing) environment.print_trace("{}", describe_cluster_spec(spec));
  SimulatedCluster cluster(environment, std::move(spec));
  FaultInjector injector(cluster);
  checker::WorkloadOptions workload_options{.seed = random.draw_bits()};
  int requests_per_second = random.draw_element({20, 60, 60, 150});
  size_t max_pending_count = WorkloadDriver::kDefaultMaxPendingCount;
  if (is_retry_run) {
    injector.restrict_to_rollbacks(/*max_fault_interval=*/3s);
    requests_per_second = 800;
    max_pending_count = 1000;
    workload_options.active_partition_count = 40;
    workload_options.sends_snapshot_reads = false;
    workload_options.sends_pages = false;
  } else if (workload_options.seed % kRollbackRunInterval == 0) {
    // A missing dependency shows only if something is confirmed while a write that it observed is being lost.
    injector.restrict_to_rollbacks(/*max_fault_interval=*/1500ms);
    requests_per_second = 400;
  }
  std::optional<RetentionDriver> retention_driver;
  if (workload_options.seed % kRetentionRunInterval == 0) {
    const bool expires_results = random.draw_bool(0.25);
    retention_driver.emplace(cluster,
                             checker::RetentionWorkload::Options{.seed = random.draw_bits(),
                                                                 .retention = random.draw_duration(400ms, 2s),
                                                                 .expires_results = expires_results});
    // The history checker needs the results of its requests, and must know every row of a page.
    if (expires_results) max_pending_count = 0;
    workload_options.sends_pages = false;
  }
  WorkloadDriver driver(cluster, workload_options, requests_per_second, max_pending_count);
  driver.on_confirmation = [&](const Send& send) { injector.observe_confirmation(send); };
  std::optional<PlacementDriver> placement_driver;
  if (is_move_run) placement_driver.emplace(cluster);
  std::optional<SplitDriver> split_driver;
  if (workload_options.seed % kSplitRunInterval == 0) split_driver.emplace(cluster);

  const auto stop_topology_changes = [&] {
    placement_driver.reset();
    split_driver.reset();
  };
  if (!is_retry_run && workload_options.seed % kLastingFaultRunInterval == 1) {
    run_with_lasting_faults(cluster, stop_topology_changes);
  } else {
    injector.run_with_faults(random.draw_duration(3s, 9s));
  }
  stop_topology_changes();
  if (retention_driver) retention_driver->stop_requests();
  const checker::CheckStatistics history = driver.finish_and_check();
  const uint64_t expired_count = retention_driver ? retention_driver->finish_and_check() : 0;
  // During the faults the logs keep nothing for followers, which causes the most snapshots.
  cluster.set_catch_up_timeout(kCatchUpTimeout);
  move_leaders_home(cluster, injector.get_moved_shards());
  wait_until_caught_up(cluster);
  wait_until_settled(cluster);
  check_replica_digests(cluster);
  check_idle_reads(cluster);

  const Counters counters = cluster.get_counters();
  require_condition(counters.malformed_messages == 0, "{} messages could not be decoded",
                    counters.malformed_messages);
  return {counters,
          injector.get_fault_count(),
          history.duplicate_count,
          expired_count,
          history.pass_count,
          history.partition_count,
          history.inconclusive_partition_count,
          environment.get_time().time_since_epoch()};
}

}  // namespace tideline::sim
