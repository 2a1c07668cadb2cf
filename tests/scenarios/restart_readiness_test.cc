// Whether a node has caught up, and whether its shards can spare it.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class RestartReadinessScenario : public Scenario {
 protected:
  uint64_t sum_counts(NodeId node, uint64_t WorkerStatus::*count) {
    uint64_t sum = 0;
    for (const WorkerStatus& worker : get_node(node).get_worker_statuses()) sum += worker.*count;
    return sum;
  }
  uint64_t count_lagging_replicas(NodeId node) {
    return sum_counts(node, &WorkerStatus::lagging_replica_count);
  }
  uint64_t count_needed_replicas(NodeId node) {
    return sum_counts(node, &WorkerStatus::needed_replica_count);
  }
  bool are_all_nodes_ready() {
    for (NodeId node = 0; node < kSiteCount; ++node) {
      if (count_lagging_replicas(node) + count_needed_replicas(node) > 0) return false;
    }
    return true;
  }
  // Acts like the server after SIGTERM, without its timeout.
  void stop_when_allowed(NodeId node) {
    get_node(node).request_stop();
    schedule_task(1ms, [this, node] { poll_stop(node); });
  }
  void poll_stop(NodeId node) {
    if (count_needed_replicas(node) == 0) return get_node(node).begin_shutdown();
    schedule_task(50ms, [this, node] { poll_stop(node); });
  }
};

TEST_F(RestartReadinessScenario, TwoNodesOfAShardStopOneAfterTheOther) {
  for (const auto& [first, second] : {std::pair(kVirginia, kOregon), std::pair(kOregon, kVirginia)}) {
    for (const Duration offset : {0ms, 30ms, 100ms, 200ms, 300ms}) {
      wait_until([&] { return are_all_nodes_ready(); });
      stop_when_allowed(first);
      run_for(offset);
      stop_when_allowed(second);
      run_for(5s);
      ASSERT_NE(get_node(first).is_running(), get_node(second).is_running());
      const NodeId waiting_node = get_node(first).is_running() ? first : second;
      get_node(waiting_node == first ? second : first).start_process();
      wait_until([&] { return !get_node(waiting_node).is_running(); });
      get_node(waiting_node).start_process();
      heal_and_settle();
    }
  }
}

TEST_F(RestartReadinessScenario, StopJustAfterTheCrashOfAPeerWaits) {
  wait_until([&] { return are_all_nodes_ready(); });
  get_node(kVirginia).crash_process();
  get_node(kOregon).request_stop();
  for (int sample = 0; sample < 100; ++sample) {
    run_for(20ms);
    ASSERT_GT(count_needed_replicas(kOregon), 0);
  }
}

TEST_F(RestartReadinessScenario, SilenceOfThePeersDoesNotEndTheWaitOfAStop) {
  get_node(kVirginia).crash_process();
  run_for(5s);
  get_node(kOregon).request_stop();
  for (const NodeId node : {kFrankfurt, kTokyo, kSingapore}) get_node(node).set_paused(true);
  run_for(2s);
  EXPECT_GT(count_needed_replicas(kOregon), 0);
}

TEST_F(RestartReadinessScenario, NodesDoNotWaitIfAllAreStoppedTogether) {
  wait_until([&] { return are_all_nodes_ready(); });
  for (NodeId node = 0; node < kSiteCount; ++node) stop_when_allowed(node);
  wait_until([&] { return std::ranges::none_of(cluster_->get_nodes(), &SimulatedNode::is_running); });
}

TEST_F(RestartReadinessScenario, NodesStayReadyUnderLoadAndDuringAHandover) {
  start_checked_load();
  wait_until([&] { return are_all_nodes_ready(); });
  int unready_sample_count = 0;
  for (Duration delay = 0ms; delay < 5s; delay += 20ms)
    schedule_task(delay, [&] { unready_sample_count += are_all_nodes_ready() ? 0 : 1; });
  move_leader(kFrankfurt, kSingapore);
  run_for(2s);
  move_leader(kFrankfurt, kFrankfurt);
  run_for(5s);
  EXPECT_EQ(unready_sample_count, 0);
}

TEST_F(RestartReadinessScenario, NodesThatShareAShardWithAStoppedOneAreNeeded) {
  get_node(kVirginia).crash_process();
  run_for(5s);
  EXPECT_EQ(count_needed_replicas(kOregon), 2);
  EXPECT_EQ(count_needed_replicas(kTokyo), 1);

  // Oregon has the last replica of Virginia's shard, which no wait can help. Its own shard still needs it.
  get_node(kFrankfurt).crash_process();
  run_for(5s);
  EXPECT_EQ(count_needed_replicas(kOregon), 1);
}

TEST_F(RestartReadinessScenario, RestartedNodeCountsOnlyOnceItHasTheEpochsThatItMissed) {
  get_node(kFrankfurt).crash_process();
  EXPECT_THAT(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), StartsWith("committed"));
  std::vector<LinkFaultId> faults;
  for (const Lane lane : {Lane::kReplication, Lane::kBulk})
    faults.push_back(
        add_link_fault({.senders = {kVirginia}, .receivers = {kFrankfurt}, .lane = lane, .loss_rate = 1}));
  get_node(kFrankfurt).start_process();
  run_for(5s);
  EXPECT_EQ(count_lagging_replicas(kFrankfurt), 1);
  EXPECT_EQ(count_needed_replicas(kOregon), 1);
  EXPECT_EQ(count_needed_replicas(kTokyo), 0);

  for (const LinkFaultId fault : faults) remove_link_fault(fault);
  wait_until([&] { return are_all_nodes_ready(); });
}

TEST_F(RestartReadinessScenario, NodeHasNotCaughtUpWhileItLacksACopyThatHasMovedToIt) {
  // It has no other copy that could be behind.
  cluster_->set_replicas(kOregon, {kOregon, kVirginia, kFrankfurt});
  cluster_->set_replicas(kTokyo, {kVirginia, kSingapore, kOregon});
  cluster_->set_replicas(kSingapore, {kSingapore, kOregon, kFrankfurt});
  heal_and_settle();
  const Disk backup = get_node(kTokyo).get_disk();
  cluster_->set_replicas(kVirginia, {kVirginia, kOregon, kTokyo});
  heal_and_settle();
  get_node(kTokyo).replace_disk(backup);
  get_node(kTokyo).set_disk_stalled(true);
  get_node(kTokyo).start_process();
  run_for(3s);
  ASSERT_FALSE(get_node(kTokyo).get_replica_status(kVirginia));
  EXPECT_EQ(count_lagging_replicas(kTokyo), 1);

  get_node(kTokyo).set_disk_stalled(false);
  wait_until([&] { return are_all_nodes_ready(); });
}

TEST_F(RestartReadinessScenario, CopiesAreNeededUntilTheOldVotersHaveAcceptedARepair) {
  // Oregon keeps only its copy of Virginia's shard.
  cluster_->set_replicas(kOregon, {kSingapore, kVirginia, kTokyo});
  cluster_->set_replicas(kTokyo, {kTokyo, kSingapore, kVirginia});
  heal_and_settle();
  cluster_->set_replicas(kVirginia, {kVirginia, kOregon, kTokyo});
  wait_until([&] { return get_node(kTokyo).get_replica_status(kVirginia).has_value(); });
  get_node(kFrankfurt).crash_process();
  get_node(kOregon).set_disk_stalled(true);
  wait_until([&] { return get_leader_status(kVirginia).placement.voters.size() > kReplicaCount; });
  run_for(2s);
  ASSERT_GT(get_leader_status(kVirginia).placement.voters.size(), kReplicaCount);
  EXPECT_EQ(count_needed_replicas(kOregon), 1);
}

}  // namespace
}  // namespace tideline::sim
