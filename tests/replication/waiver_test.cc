// Waivers in shards whose voters are not simply their three copies. The shard of Virginia has its copies in
// Virginia, Oregon and Frankfurt.
#include "model/shard_split.h"
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

constexpr ShardId kChild = kSiteCount;

class WaiverScenario : public Scenario {
 protected:
  void cut_all_power() {
    for (SimulatedNode& node : cluster_->get_nodes()) node.cut_power();
  }
  void start_all_except(NodeId waived_node) {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      if (node.get_id() != waived_node)
        node.start_process({.sites = {cluster_->get_topology().nodes[waived_node].site}});
    }
  }
  void split_off_wallet() {
    Topology topology = cluster_->get_confirmed_topology();
    ASSERT_TRUE(split_partition(topology, virginia_wallet_.partition).ok());
    cluster_->publish_topology(std::move(topology));
  }
  // Returns the latest membership that `node` has synced.
  Membership read_membership(NodeId node) {
    const EpochRun& epochs = get_node(node).get_disk().shards.at(kVirginia).epochs;
    for (EpochIndex index = epochs.get_last_index(); epochs.find_epoch(index) != nullptr; --index) {
      EpochHeader header;
      if (Decoder(*epochs.find_epoch(index)->payload).read(header) && !header.membership.is_absent())
        return header.membership;
    }
    return {};
  }
  void expect_deposit(const std::string& expected_balance = "101") {
    run_for(10s);
    EXPECT_EQ(await_answer(submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)})), "committed");
    heal_and_settle();
    EXPECT_EQ(read_values({virginia_wallet_}), expected_balance);
  }
};

TEST_F(WaiverScenario, AppliesToACopyThatIsGivingUpItsVote) {
  cluster_->set_replicas(kVirginia, {kVirginia, kOregon, kTokyo});
  wait_until([&] { return read_membership(kOregon).is_joint(); });
  cut_all_power();
  start_all_except(kFrankfurt);
  expect_deposit();
}

// Only the leader's log names the incoming voter, and no shorter log can get the leader's vote.
TEST_F(WaiverScenario, AppliesToAVoterThatOnlyTheCandidateKnows) {
  cluster_->set_replicas(kVirginia, {kVirginia, kOregon, kTokyo});
  wait_until([&] { return read_membership(kVirginia).is_joint(); });
  cut_all_power();
  ASSERT_FALSE(read_membership(kOregon).is_joint());
  start_all_except(kTokyo);
  expect_deposit();
}

TEST_F(WaiverScenario, AppliesToAnArbiter) {
  get_node(kFrankfurt).crash_process();
  run_for(7s);
  ASSERT_TRUE(cluster_->get_monitor().was_arbiter(kTokyo, kVirginia));
  ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), "committed");
  cut_all_power();
  start_all_except(kOregon);
  expect_deposit("102");
}

TEST_F(WaiverScenario, AppliesToAChildThatForksAfterTheStart) {
  cluster_->set_topology_blocked(kOregon, true);
  split_off_wallet();
  wait_until([&] { return get_node(kVirginia).get_disk().has_replica(kChild); });
  cut_all_power();
  ASSERT_FALSE(get_node(kOregon).get_disk().has_replica(kChild));
  cluster_->set_topology_blocked(kOregon, false);
  start_all_except(kFrankfurt);
  expect_deposit();
}

class RestoreBeforeSplit : public WaiverScenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.options.arbiter_delay = 1h; }
  // Starts `node` on `disk` as the real storage does, which marks a loss only in the shards that it knows.
  void start_without_child(NodeId node, const Disk& disk, const SiteWaiver& waiver = {}) {
    get_node(node).replace_disk(disk);
    get_node(node).start_process();
    get_node(node).crash_process();
    Disk marked_disk = get_node(node).get_disk();
    marked_disk.shards.erase(kChild);
    marked_disk.set_has_replica(kChild, false);
    get_node(node).replace_disk(marked_disk);
    get_node(node).start_process(waiver);
  }
};

TEST_F(RestoreBeforeSplit, ProcedureForTwoRestoredSitesBringsBackTheChild) {
  Disk backup = get_node(kVirginia).get_disk();
  split_off_wallet();
  wait_until([&] { return cluster_->find_leader(kChild) != kNoNode; });
  ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), "committed");
  heal_and_settle();
  // The checkpoints remove the split from the parent's log, so that no copy forks again.
  run_sends(50, 100ms,
            [&](int) { return submit_transaction(kVirginia, {make_add(make_key(kVirginia, "other"), 1)}); });
  run_for(2s);
  start_without_child(kOregon, {});
  start_without_child(kVirginia, backup, {.sites = {kOregon}});
  expect_deposit("102");
}

// Frankfurt lacks the deposit, and Virginia knows that it may lack it too.
TEST_F(RestoreBeforeSplit, KnownRestoreKeepsTheChildWaitingForTheWaivedSite) {
  Disk backup = get_node(kVirginia).get_disk();
  get_node(kFrankfurt).set_paused(true);
  split_off_wallet();
  wait_until([&] { return cluster_->find_leader(kChild) != kNoNode; });
  // Frankfurt forks, but the child's leader never hears it, so no position is known to be on all three.
  for (const NodeId node : {kVirginia, kOregon}) block_link(kFrankfurt, node);
  get_node(kFrankfurt).set_paused(false);
  wait_until([&] { return get_node(kFrankfurt).get_disk().has_replica(kChild); });
  isolate_node(kFrankfurt);
  ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), "committed");
  for (SimulatedNode& node : cluster_->get_nodes()) node.crash_process();
  cluster_->get_network().remove_all_faults();
  get_node(kFrankfurt).start_process();
  start_without_child(kVirginia, backup, {.sites = {kOregon}});
  run_for(15s);
  EXPECT_EQ(cluster_->find_leader(kChild), kNoNode);
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "101");
}

}  // namespace
}  // namespace tideline::sim
