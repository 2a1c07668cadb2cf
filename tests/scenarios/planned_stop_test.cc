// A planned stop soon after an election by unanimity, before the shard has admitted the new incarnations.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

// The parameter is the time in milliseconds from the election to the stop.
class EarlyPlannedStop : public Scenario, public testing::WithParamInterface<int> {
 protected:
  // Returns the leader of kVirginia.
  NodeId reboot_all_nodes() {
    for (SimulatedNode& node : cluster_->get_nodes()) node.cut_power();
    for (SimulatedNode& node : cluster_->get_nodes()) node.start_process();
    EXPECT_TRUE(cluster_->run_until([&] { return cluster_->find_leader(kVirginia) != kNoNode; }, 30s, 1ms));
    const NodeId leader = cluster_->find_leader(kVirginia);
    run_for(std::chrono::milliseconds(GetParam()));
    return leader;
  }

  void stop_node(NodeId node) {
    get_node(node).begin_shutdown();
    wait_until([&] { return !get_node(node).is_running(); });
  }
};

TEST_P(EarlyPlannedStop, LeaderWaitsForTheAdmissionOfASuccessor) {
  const NodeId leader = reboot_all_nodes();
  const Term term = get_status(leader, kVirginia).term;

  stop_node(leader);

  ASSERT_NE(cluster_->find_leader(kVirginia), kNoNode);
  EXPECT_EQ(get_leader_status(kVirginia).term, term + 1);
}

TEST_P(EarlyPlannedStop, FollowerLeavesAQuorumOfAdmittedReplicas) {
  ASSERT_NE(reboot_all_nodes(), kFrankfurt);

  stop_node(kFrankfurt);

  EXPECT_EQ(read_values({virginia_wallet_}), "100");
}

INSTANTIATE_TEST_SUITE_P(Delays, EarlyPlannedStop, testing::Values(0, 100, 200, 300, 400, 600));

}  // namespace
}  // namespace tideline::sim
