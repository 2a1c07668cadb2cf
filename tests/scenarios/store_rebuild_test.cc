// A running node replaces a replica whose store is damaged.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class StoreRebuildTest : public SnapshotScenario {
 protected:
  void rebuild_replica(NodeId node, ShardId shard) {
    get_node(node).get_process()->get_worker(shard).rebuild_replica(shard);
  }
};

TEST_F(StoreRebuildTest, LeaderIsReplacedAndReturnsWhileItsOtherReplicasContinue) {
  start_checked_load();
  write_and_truncate(kVirginia, 16);
  // The server's default. Without it, the log drops the epochs after a snapshot while that is sent.
  cluster_->set_catch_up_timeout(30s);
  const Term oregon_term = get_leader_status(kOregon).term;
  const Incarnation incarnation = get_node(kVirginia).get_process()->get_start().get_incarnation();
  rebuild_replica(kVirginia, kVirginia);
  EXPECT_TRUE(get_status(kVirginia, kVirginia).is_recovering);
  EXPECT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 5)}), "committed");
  wait_until([&] { return cluster_->find_leader(kVirginia) == kVirginia; });
  EXPECT_EQ(read_values({virginia_wallet_}), "105");
  EXPECT_GT(get_node(kVirginia).get_counters().snapshots_installed, 0);
  EXPECT_EQ(get_leader_status(kOregon).term, oregon_term);
  EXPECT_EQ(get_node(kVirginia).get_process()->get_start().get_incarnation(), incarnation);
  EXPECT_EQ(get_counters().malformed_messages, 0);
}

TEST_F(StoreRebuildTest, EmptyReplicaElectsNoCopyThatLacksWhatItHasAcknowledged) {
  const LinkFaultId fault = isolate_node(kFrankfurt);
  ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 5)}), "committed");
  get_node(kVirginia).set_paused(true);
  run_for(200ms);
  rebuild_replica(kOregon, kVirginia);
  remove_link_fault(fault);
  run_for(10s);
  for (const NodeId node : {kOregon, kFrankfurt}) EXPECT_NE(get_status(node, kVirginia).role, Role::kLeader);
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "105");
}

}  // namespace
}  // namespace tideline::sim
