// Operators and controllers change a simulated cluster under random faults, and under lasting ones.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "controller/simulated_operator.h"
#include "model/residency.h"
#include "sim/cluster/settling.h"
#include "sim/driver/fault_injector.h"
#include "sim/driver/random_spec.h"
#include "sim/driver/retention_driver.h"
#include "sim/driver/workload_driver.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSettlingTimeout = 90s;
// The default of StorageOptions::snapshot_timeout.
constexpr Duration kCatchUpTimeout = 30s;
constexpr Duration kRepairDelay = SimulatedControllers::kRepairDelay;

class OperatorSimulation : public testing::TestWithParam<int> {
 protected:
  OperatorSimulation() {
    environment_.is_tracing = std::getenv("TIDELINE_TRACE") != nullptr;
    cluster_.set_catch_up_timeout(kCatchUpTimeout);
  }

  void run_with_random_faults(FaultInjector& injector) {
    // The logs then keep nothing for followers, which causes the most snapshots.
    cluster_.set_catch_up_timeout(0s);
    injector.run_with_faults(6s);
    cluster_.set_catch_up_timeout(kCatchUpTimeout);
    operator_.set_issuing_commands(false);
  }

  // Runs until `find_problem` returns an empty string.
  void wait_for_no_problem(Duration timeout, const std::function<std::string()>& find_problem) {
    std::string problem;
    if (!cluster_.run_until([&] { return (problem = find_problem()).empty(); }, timeout, 250ms))
      throw Violation(problem + "\n" + cluster_.describe_replicas());
  }
  void wait_until_placed() {
    wait_for_no_problem(kSettlingTimeout, [&] { return operator_.find_unfinished_work(); });
  }
  void issue_commands_for(Duration duration) {
    operator_.set_issuing_commands(true);
    cluster_.run_for(duration);
    operator_.set_issuing_commands(false);
  }
  WorkloadDriver start_workload(bool sends_pages = true) {
    return {cluster_, {.seed = random_.draw_bits(), .sends_pages = sends_pages}, /*requests_per_second=*/20};
  }
  NodeId draw_node_with_copy() {
    return random_.draw_element(random_.draw_element(cluster_.get_confirmed_topology().shards).replicas);
  }
  // Describes a shard without a leader, apart from those for which `is_exempt` is true.
  std::string find_shard_without_leader(const std::function<bool(ShardId)>& is_exempt = {}) const {
    for (ShardId shard = 0; shard < cluster_.get_confirmed_topology().shards.size(); ++shard) {
      if (cluster_.find_leader(shard) == kNoNode && !(is_exempt && is_exempt(shard)))
        return fmt::format("shard {} has no leader", shard);
    }
    return {};
  }
  void check_healed_cluster() {
    cluster_.heal_faults();
    cluster_.run_for(kRepairDelay);
    wait_until_placed();
    operator_.stop_controller();
    wait_until_caught_up(cluster_);
    wait_until_settled(cluster_);
    check_replica_digests(cluster_);
    EXPECT_EQ(check_permitted_sites(cluster_.get_confirmed_topology()), absl::OkStatus());
  }
  void heal_and_check_history(WorkloadDriver& driver) {
    cluster_.heal_faults();
    EXPECT_GT(driver.finish_and_check().committed_count, 0U);
  }

  Environment environment_{static_cast<uint64_t>(GetParam())};
  Random& random_ = environment_.random;
  SimulatedCluster cluster_{environment_, draw_growing_cluster_spec(random_)};
  SimulatedOperator operator_{cluster_};
};

TEST_P(OperatorSimulation, EveryChangeEndsAndEveryLostCopyIsReplaced) {
  WorkloadDriver driver = start_workload();
  FaultInjector injector(cluster_);
  run_with_random_faults(injector);
  heal_and_check_history(driver);
  wait_until_placed();
  // A moved leader stays where it is until it fails.
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!injector.get_moved_shards().empty()) node.crash_process();
  }
  cluster_.heal_faults();
  wait_until_caught_up(cluster_);

  // The commands meet the arbiters of the lost node, and its repair.
  cluster_.get_node(draw_node_with_copy()).crash_process();
  cluster_.run_for(random_.draw_duration(7s));
  issue_commands_for(3s);
  cluster_.run_for(kRepairDelay);
  wait_until_placed();
  check_healed_cluster();
}

TEST_P(OperatorSimulation, EveryErasureCompletesUnderChangesOfPolicyAndTopology) {
  RetentionDriver retention(
      cluster_,
      {.seed = random_.draw_bits(), .retention = random_.draw_duration(400ms, 2s), .expires_results = true});
  FaultInjector injector(cluster_);
  run_with_random_faults(injector);
  retention.stop_requests();
  wait_until_placed();
  retention.finish_and_check();
}

TEST_P(OperatorSimulation, WaiversRestoreEveryShardAfterAPowerLossWithoutOneSite) {
  WorkloadDriver driver = start_workload();
  cluster_.run_for(random_.draw_duration(3s, 5s));
  // The power mostly fails during a step of a move or of a split.
  bool has_event = false;
  cluster_.get_observers().on_replica_event = [&](NodeId /*node*/, ShardId /*shard*/,
                                                  std::string_view event) {
    has_event |= event.starts_with("moves a vote") || event.starts_with("split off");
  };
  std::ignore = cluster_.run_until([&] { return has_event; }, 3s);
  cluster_.get_observers().on_replica_event = nullptr;
  cluster_.run_for(random_.draw_duration(2 * cluster_.get_spec().round_trips[0][1]));
  operator_.set_issuing_commands(false);

  const Topology& topology = cluster_.get_topology();
  const SiteId lost_site = topology.nodes[draw_node_with_copy()].site;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.cut_power(random_.draw_element({UnsyncedWrites::kDrop, UnsyncedWrites::kKeepSome}));
    if (topology.nodes[node.get_id()].site != lost_site) node.start_process({.sites = {lost_site}});
  }
  wait_for_no_problem(kSettlingTimeout, [&] { return find_shard_without_leader(); });
  cluster_.run_for(random_.draw_duration(3s));
  heal_and_check_history(driver);
  check_healed_cluster();
}

TEST_P(OperatorSimulation, NoCommandSpreadsTheOutageOfAShard) {
  WorkloadDriver driver = start_workload();
  issue_commands_for(2s);
  wait_until_placed();
  wait_until_caught_up(cluster_);
  const ReplicaNodes failed_nodes = random_.draw_element(cluster_.get_confirmed_topology().shards).replicas;
  for (const NodeId node : std::span(failed_nodes).first(2)) cluster_.get_node(node).crash_process();
  cluster_.run_for(5s);
  issue_commands_for(4s);
  cluster_.run_for(5s);
  const auto has_lost_quorum = [&](ShardId shard) {
    while (!cluster_.get_monitor().is_created(shard))
      shard = cluster_.get_topology().splits.find_split(shard)->parent;
    const auto is_running = [&](NodeId node) { return cluster_.get_node(node).is_running(); };
    return std::ranges::count_if(cluster_.get_monitor().list_stable_copies(shard), is_running) < 2;
  };
  wait_for_no_problem(20s, [&] { return find_shard_without_leader(has_lost_quorum); });
  heal_and_check_history(driver);
  check_healed_cluster();
}

TEST_P(OperatorSimulation, CopiesLeaveANodeInACrashLoop) {
  issue_commands_for(4s);
  wait_until_placed();
  SimulatedNode& node = cluster_.get_node(draw_node_with_copy());
  const Duration max_downtime = random_.draw_element<Duration>({20ms, 300ms, 2s});
  const auto has_movable_copy = [&] {
    const std::optional<ControllerStatus> status = operator_.get_controller_status();
    return cluster_.get_confirmed_topology().count_replicas(node.get_id()) > 0 &&
           !(status && status->planning_obstacle.starts_with("no node can take"));
  };
  for (int crash_count = 0; has_movable_copy(); ++crash_count) {
    ASSERT_LT(crash_count, 100) << "node " << node.get_id() << " keeps its copies\n"
                                << cluster_.describe_replicas();
    node.crash_process();
    cluster_.run_for(random_.draw_duration(max_downtime));
    node.start_process();
    cluster_.run_for(random_.draw_duration(500ms, 2s));
  }
  check_healed_cluster();
}

TEST_P(OperatorSimulation, BacklogCrossesSlowLinks) {
  issue_commands_for(3s);
  wait_until_placed();
  const std::string partition = fmt::format("document-{}", random_.draw_bits());
  const Topology& topology = cluster_.get_confirmed_topology();
  const ReplicaNodes copies = topology.shards[topology.find_shard(partition)].replicas;
  const uint64_t bytes_per_second = random_.draw_element({20'000, 40'000});
  const std::chrono::seconds transfer_duration(random_.draw_integer(5, 25));
  // Epochs are compressed, so the bytes are random.
  std::string value(bytes_per_second * transfer_duration.count(), 0);
  for (char& byte : value) byte = static_cast<char>(random_.draw_bits());
  if (random_.draw_bool(0.5)) cluster_.get_node(copies[1 + random_.draw_index(2)]).crash_process();
  for (const Lane lane : {Lane::kReplication, Lane::kBulk})
    cluster_.get_network().add_fault({.lane = lane, .bytes_per_second = bytes_per_second});

  // The client resends, so the epoch returns even if a leader without it is elected.
  const Transaction transaction{
      .request_id = "document",
      .operations = {{OperationKind::kPut, partition, "content", Value::make_bytes(value)}}};
  SendHandle send;
  wait_for_no_problem(60s + 10 * transfer_duration, [&]() -> std::string {
    if (send != nullptr && send->final && send->final->answer.verdict.outcome == Outcome::kCommitted)
      return {};
    if (send == nullptr || send->is_finished()) send = cluster_.submit_transaction(copies[0], transaction);
    return "the put is not confirmed";
  });
  check_healed_cluster();
}

// TIDELINE_OPERATOR_SEEDS=FIRST,END selects other seeds.
auto get_seed_range() {
  std::pair<int, int> range(0, 10);
  if (const char* text = std::getenv("TIDELINE_OPERATOR_SEEDS")) {
    const std::pair<std::string, std::string> bounds = absl::StrSplit(text, ',');
    range = {std::stoi(bounds.first), std::stoi(bounds.second)};
  }
  return testing::Range(range.first, range.second);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OperatorSimulation, get_seed_range(), testing::PrintToStringParamName());

}  // namespace
}  // namespace tideline::sim
