// Nodes that move between machines, processes that outlive their replacement, and restores that a running
// node has missed.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

// The tests use Virginia's shard, whose other copies are in Oregon and Frankfurt.
class MachineFault : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.has_relays = true; }
  void commit_deposit() { ASSERT_EQ(execute_request(kTokyo, {make_add(virginia_wallet_, 1)}), "committed"); }
  void expect_no_confirmed_read() {
    const auto reads = run_sends(
        10, 500ms, [&](int) { return submit_transaction(kVirginia, {make_get(virginia_wallet_)}); });
    EXPECT_THAT(await_answers(reads), Each(Not(StartsWith("committed"))));
  }
  void expect_balance_after_healing(const std::string& balance) {
    get_node(kVirginia).destroy_other_machine();
    heal_and_settle();
    EXPECT_EQ(read_values({virginia_wallet_}), balance);
  }
  // Their trackers are lost, so they cannot veto.
  void restart_nodes_without_a_copy() {
    for (const NodeId node : {kTokyo, kSingapore}) {
      get_node(node).crash_process();
      get_node(node).start_process();
    }
  }
};

// The parameter is true if the process of the earlier machine is frozen, and false if it has stopped.
class EarlierMachine : public MachineFault, public ::testing::WithParamInterface<bool> {
 protected:
  void move_virginia(const SiteWaiver& waiver = {}) {
    if (!GetParam()) get_node(kVirginia).crash_process();
    get_node(kVirginia).replace_machine(get_node(kVirginia).get_disk());
    get_node(kVirginia).start_process(waiver);
  }
  void return_while_oregon_is_down() {
    for (const NodeId node : {kVirginia, kOregon}) get_node(node).crash_process();
    run_for(1s);
    restart_nodes_without_a_copy();
    get_node(kVirginia).switch_machines();
    for (const NodeId node : {kVirginia, kFrankfurt}) get_node(node).start_process();
  }
};

TEST_P(EarlierMachine, FormsNoQuorumWithACopyThatMissedADeposit) {
  move_virginia();
  heal_and_settle();
  get_node(kFrankfurt).crash_process();
  commit_deposit();
  return_while_oregon_is_down();
  expect_no_confirmed_read();
  expect_balance_after_healing("101");
}

// Frankfurt's membership would still list the earlier machine, and the two would be a quorum.
TEST_P(EarlierMachine, CannotBeReplacedByAWaiver) {
  get_node(kFrankfurt).crash_process();
  move_virginia({.sites = {kFrankfurt}});
  expect_no_confirmed_read();
  return_while_oregon_is_down();
  commit_deposit();
  expect_balance_after_healing("101");
}

TEST_P(EarlierMachine, IsReplacedByAWaiverThatCertifiesItsRetirement) {
  get_node(kFrankfurt).crash_process();
  move_virginia({.sites = {kFrankfurt}, .are_other_machines_retired = true});
  commit_deposit();
  expect_balance_after_healing("101");
}

INSTANTIATE_TEST_SUITE_P(IsFrozen, EarlierMachine, ::testing::Bool());

TEST_F(MachineFault, DuplicateProcessesOfALeaderLoseNothing) {
  start_checked_load();
  run_for(1s);
  get_node(kVirginia).replace_machine(get_node(kVirginia).get_disk(), ReplacedProcess::kDuplicate);
  get_node(kVirginia).start_process();
  for (int count = 0; count < 4; ++count) {
    run_for(2s);
    get_node(kVirginia).switch_machines(ReplacedProcess::kDuplicate);
  }
  get_node(kVirginia).destroy_other_machine();
}

// The paused leader resumes in its old term, and the backup of its follower has that term too.
TEST_F(MachineFault, DeposedLeaderCollectsNoQuorumFromARestoredFollower) {
  const Disk backup = get_node(kOregon).get_disk();
  get_node(kVirginia).set_paused(true);
  commit_deposit();
  get_node(kFrankfurt).crash_process();
  get_node(kOregon).cut_power();
  get_node(kOregon).replace_disk(backup);
  get_node(kOregon).start_process();
  get_node(kVirginia).set_paused(false);
  expect_no_confirmed_read();
  expect_balance_after_healing("101");
}

TEST_F(MachineFault, RebootedCopyIsAdmittedByTheBoundOfACopyWithoutALinkToTheLeader) {
  add_link_fault(
      {.senders = {kVirginia}, .receivers = {kFrankfurt}, .is_bidirectional = true, .loss_rate = 1});
  run_for(2s);
  const Term term = get_leader_status(kVirginia).term;
  get_node(kOregon).cut_power();
  get_node(kOregon).start_process();
  commit_deposit();
  EXPECT_EQ(get_leader_status(kVirginia).term, term);
  const ShardDisk& disk = get_node(kFrankfurt).get_disk().shards.at(kVirginia);
  EXPECT_GT(disk.vote_state.min_log_end, disk.log_end);
}

// Without the membership of their checkpoints, the two would need the third copy.
TEST_F(MachineFault, TwoCopiesElectALeaderAfterARestartFromTheirCheckpoints) {
  const EpochIndex admitted_index = get_leader_status(kVirginia).last_index;
  for (const NodeId node : {kVirginia, kOregon}) {
    wait_until(
        [&] { return get_node(node).get_disk().shards.at(kVirginia).checkpoint.index > admitted_index; });
  }
  for (const NodeId node : {kVirginia, kOregon, kFrankfurt}) get_node(node).crash_process();
  for (const NodeId node : {kVirginia, kOregon}) get_node(node).start_process();
  commit_deposit();
}

TEST_F(MachineFault, PowerLossNeedsNoOperatorIfTheLongestLogLosesItsEpochs) {
  block_replication(kVirginia);
  run_sends(20, 5ms, [&](int) { return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)}); });
  for (SimulatedNode& node : cluster_->get_nodes()) node.cut_power();
  Disk disk = get_node(kVirginia).get_disk();
  disk.shards.at(kVirginia).discard_store();
  disk.shards.at(kVirginia).discarded_epochs = {};
  get_node(kVirginia).replace_disk(disk);
  expect_balance_after_healing("100");
}

// Outside the fault model: the disks look like a reboot during a rebuild.
TEST_F(MachineFault, RunningNodeVetoesARestoreAcrossARebootBesideAnEmptyDisk) {
  get_node(kFrankfurt).crash_process();
  const Disk backup = get_node(kVirginia).get_disk();
  commit_deposit();
  get_node(kOregon).replace_disk({});
  get_node(kVirginia).cut_power();
  const Disk current_disk = get_node(kVirginia).get_disk();
  get_node(kVirginia).replace_disk(backup);
  cluster_->heal_faults();
  expect_no_confirmed_read();
  EXPECT_NE(get_status(kVirginia, kVirginia).vetoing_node, kNoNode);
  get_node(kVirginia).replace_disk(current_disk);
  get_node(kVirginia).cut_power();
  expect_balance_after_healing("101");
}

TEST_F(MachineFault, NodeThatKeptRunningThroughARestoreOfAllOthersExits) {
  std::vector<Disk> backups;
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.crash_process();
    backups.push_back(node.get_disk());
  }
  const ReplicationMonitor monitor = cluster_->get_monitor();
  heal_and_settle();
  commit_deposit();
  for (const NodeId node : {kVirginia, kOregon, kFrankfurt, kSingapore})
    get_node(node).replace_disk(backups[node]);
  run_for(5s);
  cluster_->get_monitor().restore_state(monitor);
  cluster_->heal_faults();
  // Otherwise Tokyo would veto every election.
  const LinkFaultId fault = isolate_node(kTokyo);
  run_for(5s);
  remove_link_fault(fault);
  wait_until([&] { return !get_node(kTokyo).get_process()->get_exit_reason().empty(); });
  EXPECT_THAT(get_node(kTokyo).get_process()->get_exit_reason(), HasSubstr("other nodes were restored"));
  get_node(kTokyo).replace_disk(backups[kTokyo]);
  expect_balance_after_healing("100");
}

// The procedures of docs/operations/repair.md.
class TwoRestoredSites : public ::testing::Test {
 protected:
  TwoRestoredSites() {
    wait_until_settled(cluster_);
    for (SimulatedNode& node : cluster_.get_nodes()) {
      node.crash_process();
      backups_.push_back(node.get_disk());
    }
  }

  void restore_two_sites_after_a_write() {
    cluster_.heal_faults();
    wait_until_settled(cluster_);
    cluster_.submit_transaction(kVirginia, {"id", 0, {make_put(wallet_, 1)}});
    cluster_.run_for(3s);
    for (const NodeId node : {kVirginia, kOregon}) cluster_.get_node(node).replace_disk(backups_[node]);
  }
  void start_without_a_leader() {
    cluster_.heal_faults();
    cluster_.run_for(10s);
    ASSERT_EQ(cluster_.find_leader(0), kNoNode);
    for (SimulatedNode& node : cluster_.get_nodes()) node.crash_process();
  }
  std::string heal_and_read() {
    cluster_.heal_faults();
    wait_until_settled(cluster_);
    const SendHandle read = cluster_.submit_transaction(kVirginia, {.operations = {make_get(wallet_)}});
    cluster_.run_for(1s);
    return get_final_answer(read);
  }

  Environment environment_{1};
  SimulatedCluster cluster_{environment_, make_cluster_spec(3, /*nodes_per_site=*/1, /*shard_count=*/1)};
  const Key wallet_ = make_key(0, "wallet");
  std::vector<Disk> backups_;
};

TEST_F(TwoRestoredSites, ContinueFromTheThirdAfterARebuildAndAWaiver) {
  restore_two_sites_after_a_write();
  start_without_a_leader();
  cluster_.get_node(kOregon).replace_disk({});
  cluster_.get_node(kVirginia).start_process({.sites = {kOregon}});
  EXPECT_EQ(heal_and_read(), "committed 1");
}

TEST_F(TwoRestoredSites, AdmitAThirdThatWasRestoredAcrossARebootAfterAWaiver) {
  const ReplicationMonitor monitor = cluster_.get_monitor();
  restore_two_sites_after_a_write();
  cluster_.get_node(kFrankfurt).cut_power();
  cluster_.get_node(kFrankfurt).replace_disk(backups_[kFrankfurt]);
  cluster_.get_monitor().restore_state(monitor);
  start_without_a_leader();
  for (const NodeId node : {kVirginia, kOregon})
    cluster_.get_node(node).start_process({.sites = {kFrankfurt}});
  cluster_.run_for(5s);
  EXPECT_THAT(heal_and_read(), ::testing::AllOf(StartsWith("committed"), Not("committed 1")));
}

}  // namespace
}  // namespace tideline::sim
