// Operators and controllers change a simulated cluster under random faults, and after the loss of a node.
#include <gtest/gtest.h>

#include "controller/simulated_operator.h"
#include "model/residency.h"
#include "sim/cluster/settling.h"
#include "sim/driver/fault_injector.h"
#include "sim/driver/random_spec.h"
#include "sim/driver/workload_driver.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSettlingTimeout = 90s;

class OperatorSimulation : public testing::TestWithParam<int> {
 protected:
  void wait_until_placed() {
    std::string problem;
    const auto is_placed = [&] { return (problem = operator_.find_unfinished_work()).empty(); };
    if (!cluster_.run_until(is_placed, kSettlingTimeout, 250ms))
      throw Violation(problem + "\n" + cluster_.describe_replicas());
  }

  Environment environment_{static_cast<uint64_t>(GetParam())};
  SimulatedCluster cluster_{environment_, draw_growing_cluster_spec(environment_.random)};
  SimulatedOperator operator_{cluster_};
};

TEST_P(OperatorSimulation, EveryChangeEndsAndEveryLostCopyIsReplaced) {
  WorkloadDriver driver(cluster_, {.seed = static_cast<uint64_t>(GetParam())}, /*requests_per_second=*/20);
  FaultInjector injector(cluster_);
  injector.run_with_faults(6s);
  cluster_.set_catch_up_timeout(30s);
  operator_.set_issuing_commands(false);
  EXPECT_GT(driver.finish_and_check().committed_count, 0U);
  wait_until_placed();
  // A moved leader stays where it is until it fails.
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!injector.get_moved_shards().empty()) node.crash_process();
  }
  cluster_.heal_faults();
  wait_until_caught_up(cluster_);

  // The commands meet the arbiters of the lost node, and its repair.
  const Topology& topology = cluster_.get_confirmed_topology();
  const NodeId lost_node =
      environment_.random.draw_element(environment_.random.draw_element(topology.shards).replicas);
  cluster_.get_node(lost_node).crash_process();
  cluster_.run_for(environment_.random.draw_duration(7s));
  operator_.set_issuing_commands(true);
  cluster_.run_for(3s);
  operator_.set_issuing_commands(false);
  cluster_.run_for(SimulatedOperator::kRepairDelay);
  wait_until_placed();

  cluster_.heal_faults();
  cluster_.run_for(SimulatedOperator::kRepairDelay);
  wait_until_placed();
  operator_.stop_controller();
  wait_until_caught_up(cluster_);
  wait_until_settled(cluster_);
  check_replica_digests(cluster_);
  EXPECT_EQ(check_permitted_sites(cluster_.get_confirmed_topology()), absl::OkStatus());
}

// TIDELINE_OPERATOR_SEED_COUNT raises the number of seeds.
int get_seed_count() {
  const char* count = std::getenv("TIDELINE_OPERATOR_SEED_COUNT");
  return count == nullptr ? 10 : std::stoi(count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OperatorSimulation, testing::Range(0, get_seed_count()));

}  // namespace
}  // namespace tideline::sim
