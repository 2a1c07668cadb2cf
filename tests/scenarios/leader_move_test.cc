// An operator's choice of a leader, against the shard's return to its home.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class LeaderMove : public Scenario {
 protected:
  // Restarts Virginia, and returns the leader of its shard once that has begun to hand the shard back.
  NodeId start_return_home() {
    get_node(kVirginia).crash_process();
    const NodeId leader = wait_for_new_leader(kVirginia, kVirginia);
    const uint64_t handover_count = get_counters().handovers;
    get_node(kVirginia).start_process();
    wait_until([&] { return get_counters().handovers > handover_count; });
    return leader;
  }
};

TEST_F(LeaderMove, CancelsAReturnHomeThatHasBegun) {
  const NodeId leader = start_return_home();
  EXPECT_FALSE(get_leader_status(kVirginia).is_pinned);
  cluster_->request_leader_move(kVirginia, leader);
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(kVirginia), leader);
  EXPECT_TRUE(get_leader_status(kVirginia).is_pinned);
  move_leader(kVirginia, kVirginia);
}

TEST_F(LeaderMove, DoesNotDelayTheHandoverOfAPlannedStop) {
  get_node(kOregon).begin_shutdown();
  const auto has_stopped = [&] {
    cluster_->request_leader_move(kOregon, kOregon);
    return !get_node(kOregon).is_running();
  };
  EXPECT_TRUE(cluster_->run_until(has_stopped, 3s, /*interval=*/20ms));
}

TEST_F(LeaderMove, EndsAnElectionTimeoutAfterItsTargetHasCrashed) {
  cluster_->request_leader_move(kVirginia, kOregon);
  run_for(20ms);
  ASSERT_EQ(get_counters().handovers, 1U);
  get_node(kOregon).crash_process();
  run_for(1200ms);
  // A leader ignores this request during a handover.
  cluster_->request_leader_move(kVirginia, kFrankfurt);
  run_for(1s);
  EXPECT_EQ(cluster_->find_leader(kVirginia), kFrankfurt);
  move_leader(kVirginia, kVirginia);
}

}  // namespace
}  // namespace tideline::sim
