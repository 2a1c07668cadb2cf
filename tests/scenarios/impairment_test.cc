// Leaders that run but cannot do their work.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class ImpairedLeader : public Scenario {
 protected:
  // Deposits to Virginia's shard through Oregon for `duration`.
  std::vector<SendHandle> run_deposits(Duration duration) {
    return run_sends(static_cast<int>(duration / 50ms), 50ms,
                     [&](int) { return submit_transaction(kOregon, {make_add(virginia_wallet_, 1)}); });
  }
};

TEST_F(ImpairedLeader, SlowLinksCostOneTermUntilTheyHeal) {
  const Term term = get_leader_status(kVirginia).term;
  const LinkFaultId fault =
      add_link_fault({.senders = {kVirginia}, .is_bidirectional = true, .delay = 600ms});
  run_deposits(5s);
  EXPECT_THAT(await_answers(run_deposits(40s)), Each("committed"));
  EXPECT_EQ(get_status(kVirginia, kVirginia).impairment, Impairment::kSlowLinks);
  EXPECT_EQ(get_leader_status(kVirginia).term, term + 1);
  remove_link_fault(fault);
  run_for(3s);
  EXPECT_NE(cluster_->find_leader(kVirginia), kVirginia);
  wait_until([&] { return cluster_->find_leader(kVirginia) == kVirginia; });
}

TEST_F(ImpairedLeader, StalledReplicationEndsInAHandover) {
  block_replication(kVirginia);
  wait_until([&] { return get_status(kVirginia, kVirginia).impairment == Impairment::kReplicationStalled; },
             3s);
  run_deposits(3s);
  EXPECT_NE(cluster_->find_leader(kVirginia), kVirginia);
  EXPECT_THAT(await_answers(run_deposits(500ms)), Each("committed"));
}

TEST_F(ImpairedLeader, StoreThatTakesNoWritesEndsInAHandover) {
  get_node(kVirginia).set_stores_backlogged(true);
  run_deposits(4s);
  EXPECT_EQ(get_status(kVirginia, kVirginia).impairment, Impairment::kStoreBacklogged);
  EXPECT_THAT(await_answers(run_deposits(5s)), Each("committed"));
  get_node(kVirginia).set_stores_backlogged(false);
  wait_until([&] { return cluster_->find_leader(kVirginia) == kVirginia; });
}

// The parameter is the time from the start of the leader's backlog to that of its followers'.
class SharedBacklog : public ImpairedLeader, public testing::WithParamInterface<int> {};

TEST_P(SharedBacklog, MovesNoShardAndEndsWithTheBacklog) {
  const Term term = get_leader_status(kVirginia).term;
  get_node(kVirginia).set_stores_backlogged(true);
  run_for(GetParam() * 1ms);
  for (const NodeId node : {kOregon, kFrankfurt}) get_node(node).set_stores_backlogged(true);
  for (int count = 0; count < 100; ++count) {
    run_for(100ms);
    ASSERT_EQ(get_status(kVirginia, kVirginia).role, Role::kLeader) << count;
  }
  for (const NodeId node : {kVirginia, kOregon, kFrankfurt}) get_node(node).set_stores_backlogged(false);
  EXPECT_THAT(await_answers(run_deposits(1s)), Each("committed"));
  EXPECT_EQ(get_leader_status(kVirginia).term, term);
}

INSTANTIATE_TEST_SUITE_P(Delays, SharedBacklog, testing::Values(0, 100, 200, 300, 600, 1200));

TEST_F(ImpairedLeader, StoreThatTakesWritesBetweenBacklogsKeepsItsShard) {
  const Term term = get_leader_status(kVirginia).term;
  for (int count = 0; count < 10; ++count) {
    get_node(kVirginia).set_stores_backlogged(true);
    run_deposits(1s);
    get_node(kVirginia).set_stores_backlogged(false);
    run_deposits(50ms);
  }
  EXPECT_EQ(get_leader_status(kVirginia).term, term);
}

TEST_F(ImpairedLeader, NewLeaderThatCannotReplicateStepsDown) {
  block_replication(kOregon);
  get_node(kVirginia).crash_process();
  ASSERT_EQ(wait_for_new_leader(kVirginia, kVirginia), kOregon);
  get_node(kVirginia).start_process();
  wait_for_new_leader(kVirginia, kOregon);
  EXPECT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), "committed");
}

TEST_F(ImpairedLeader, NoLeaderMovesIfAllCopiesAreSlow) {
  const std::vector<NodeId> nodes = {kVirginia, kOregon, kFrankfurt};
  for (int step = 0; step < 10; ++step) {
    add_link_fault({.senders = nodes, .receivers = nodes, .delay = 50ms});
    run_deposits(300ms);
  }
  const Term term = get_leader_status(kVirginia).term;
  EXPECT_THAT(await_answers(run_deposits(20s)), Each("committed"));
  EXPECT_EQ(get_leader_status(kVirginia).term, term);
}

class SlowSyncs : public ImpairedLeader {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.disk.max_sync_time = 250ms; }
};

TEST_F(SlowSyncs, OnAllNodesAreNeitherLagNorOverload) {
  const auto sends = run_sends(500, 10ms, [&](int) {
    EXPECT_FALSE(get_leader_status(kVirginia).is_lagging);
    return submit_transaction(kOregon, {make_add(virginia_wallet_, 1)});
  });
  EXPECT_THAT(await_answers(sends), Each("committed"));
  block_replication(kVirginia);
  run_deposits(1s);
  EXPECT_TRUE(get_leader_status(kVirginia).is_lagging);
}

}  // namespace
}  // namespace tideline::sim
