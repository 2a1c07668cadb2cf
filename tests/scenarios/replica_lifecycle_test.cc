// A running node deletes and creates replicas, whose vote state continues.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class ReplicaLifecycleTest : public SnapshotScenario {
 protected:
  void delete_replica(NodeId node, ShardId shard) {
    get_node(node).get_process()->post_input(shard,
                                             [shard](Worker& worker) { worker.delete_replica(shard, {}); });
  }
  void create_replica(NodeId node, ShardId shard) {
    get_node(node).get_process()->post_input(shard,
                                             [shard](Worker& worker) { worker.create_replica(shard, {}); });
  }
  // Leaves the only copies of a confirmed write on the paused leader and on kOregon.
  LinkFaultId confirm_write_on_oregon() {
    const LinkFaultId fault = isolate_node(kFrankfurt);
    EXPECT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 5)}), "committed");
    get_node(kVirginia).set_paused(true);
    run_for(200ms);
    return fault;
  }
  void expect_no_election_and_no_loss(LinkFaultId fault) {
    remove_link_fault(fault);
    run_for(10s);
    EXPECT_NE(get_status(kFrankfurt, kVirginia).role, Role::kLeader);
    create_replica(kOregon, kVirginia);
    heal_and_settle();
    EXPECT_EQ(read_values({virginia_wallet_}), "105");
    EXPECT_EQ(get_counters().malformed_messages, 0);
  }
};

TEST_F(ReplicaLifecycleTest, DeletedReplicaLeavesItsBoundAcrossARestart) {
  const LinkFaultId fault = confirm_write_on_oregon();
  delete_replica(kOregon, kVirginia);
  run_for(1s);
  get_node(kOregon).crash_process();
  get_node(kOregon).start_process();
  run_for(2s);
  EXPECT_FALSE(get_node(kOregon).get_replica_status(kVirginia));
  EXPECT_EQ(get_node(kOregon).get_disk().shards.at(kVirginia).epochs.get_last_index(), 0);
  expect_no_election_and_no_loss(fault);
}

TEST_F(ReplicaLifecycleTest, NewReplicaContinuesWithTheBoundOfTheDeletedOne) {
  const LinkFaultId fault = confirm_write_on_oregon();
  delete_replica(kOregon, kVirginia);
  create_replica(kOregon, kVirginia);
  run_for(1s);
  EXPECT_TRUE(get_status(kOregon, kVirginia).is_unverified);
  expect_no_election_and_no_loss(fault);
}

TEST_F(ReplicaLifecycleTest, LeaderIsDeletedAndCreatedUnderLoad) {
  start_checked_load();
  write_and_truncate(kVirginia, 16);
  cluster_->set_catch_up_timeout(30s);
  delete_replica(kVirginia, kVirginia);
  run_for(1ms);
  EXPECT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 5)}), "committed");
  create_replica(kVirginia, kVirginia);
  wait_until([&] { return cluster_->find_leader(kVirginia) == kVirginia; });
  EXPECT_EQ(read_values({virginia_wallet_}), "105");
  EXPECT_EQ(get_counters().malformed_messages, 0);
}

}  // namespace
}  // namespace tideline::sim
