// A replica that cannot show that it holds what it has acknowledged.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class DiskVerification : public Scenario {
 protected:
  void start_nodes(const std::vector<NodeId>& nodes, const std::vector<SiteId>& waived_sites = {}) {
    for (const NodeId node : nodes) get_node(node).start_process({waived_sites});
    for (const NodeId node : nodes) wait_until([&] { return get_node(node).has_workers(); });
  }

  // Confirms the balance 1 on Virginia and Oregon, of which no other node hears, and crashes both. Returns
  // Virginia's disk from before.
  Disk confirm_in_isolation() {
    add_link_fault({.senders = {kVirginia, kOregon},
                    .receivers = {kFrankfurt, kTokyo, kSingapore},
                    .is_bidirectional = true,
                    .loss_rate = 1});
    run_for(10ms);
    Disk backup = get_node(kVirginia).get_disk();
    EXPECT_EQ(execute_request(kVirginia, {make_put(virginia_wallet_, 1)}), "committed");
    for (const NodeId node : {kVirginia, kOregon}) get_node(node).crash_process();
    cluster_->get_network().remove_all_faults();
    return backup;
  }

  void expect_no_confirmed_read() {
    const auto reads =
        run_sends(10, 500ms, [&](int) { return submit_transaction(kTokyo, {make_get(virginia_wallet_)}); });
    EXPECT_THAT(await_answers(reads), Each(Not(StartsWith("committed"))));
  }

  void expect_deposit_to_commit() {
    EXPECT_EQ(execute_request(kFrankfurt, {make_add(virginia_wallet_, 1)}), "committed");
  }
};

TEST_F(DiskVerification, RestoredDiskWaitsForTheOnlyOtherCopy) {
  get_node(kVirginia).replace_disk(confirm_in_isolation());
  start_nodes({kVirginia});
  expect_no_confirmed_read();
  EXPECT_TRUE(get_status(kVirginia, kVirginia).is_unverified);
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
}

TEST_F(DiskVerification, RestoredDiskWaitsForASlowCopy) {
  const Disk backup = confirm_in_isolation();
  get_node(kVirginia).replace_disk(backup);
  add_link_fault({.senders = {kOregon}, .is_bidirectional = true, .delay = 2s});
  start_nodes({kOregon, kVirginia});
  run_for(10s);
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
}

TEST_F(DiskVerification, LostLogEndElectsNoShorterLogAfterAPowerLossOfAllNodes) {
  get_node(kFrankfurt).crash_process();
  const Disk earlier_disk = get_node(kVirginia).get_disk();
  ASSERT_EQ(execute_request(kVirginia, {make_put(virginia_wallet_, 1)}), "committed");
  for (SimulatedNode& node : cluster_->get_nodes()) node.cut_power();
  run_for(1s);
  get_node(kVirginia).replace_disk(earlier_disk);
  // Oregon's vote requests are late.
  delay_link(kOregon, kFrankfurt, 300ms);
  start_nodes({kVirginia, kOregon, kFrankfurt, kTokyo, kSingapore});
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
}

TEST_F(DiskVerification, FollowerThatConfirmedOnItsOwnSyncWaitsForTheLeader) {
  get_node(kFrankfurt).crash_process();
  const SendHandle write = submit_transaction(kOregon, {make_put(virginia_wallet_, 1)});
  run_for(10ms);
  add_link_fault({.senders = {kOregon}, .loss_rate = 1});
  const Disk disk = get_node(kOregon).get_disk();
  ASSERT_EQ(await_answer(write), "committed");
  get_node(kOregon).replace_disk(disk);
  get_node(kVirginia).crash_process();
  cluster_->get_network().remove_all_faults();
  start_nodes({kOregon, kFrankfurt});
  expect_no_confirmed_read();
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
}

TEST_F(DiskVerification, RestartOfAProcessNeedsOnlyOnePeer) {
  confirm_in_isolation();
  start_nodes({kVirginia});
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
}

TEST_F(DiskVerification, RestartOfAProcessDoesNotEndTheWaitOfARestoredDisk) {
  get_node(kVirginia).replace_disk(confirm_in_isolation());
  start_nodes({kVirginia});
  run_for(2s);
  get_node(kVirginia).crash_process();
  start_nodes({kVirginia});
  expect_no_confirmed_read();
}

TEST_F(DiskVerification, BackupThatHasWaivedASiteStartsWhileAnotherIsDown) {
  for (const NodeId node : {kVirginia, kTokyo}) get_node(node).crash_process();
  run_for(1s);
  start_nodes({kVirginia}, /*waived_sites=*/{kTokyo});
  const Disk backup = get_node(kVirginia).get_disk();
  heal_and_settle();
  expect_deposit_to_commit();
  get_node(kSingapore).crash_process();
  get_node(kVirginia).replace_disk(backup);
  run_for(1s);
  get_node(kVirginia).start_process();
  run_for(5s);
  EXPECT_FALSE(get_status(kVirginia, kVirginia).is_unverified);
}

TEST_F(DiskVerification, OlderLogIsStaleAfterAnInterruptedStart) {
  const Disk disk = get_node(kVirginia).get_disk();
  expect_deposit_to_commit();
  get_node(kVirginia).crash_process();
  get_node(kVirginia).start_process();
  get_node(kVirginia).replace_disk(disk);
  heal_and_settle();
  EXPECT_EQ(get_counters().replicas_recovered, 3U);
}

TEST_F(DiskVerification, RebootedNodeCountsAgainOnceBothPeersHaveAnswered) {
  get_node(kVirginia).cut_power();
  heal_and_settle();
  get_node(kOregon).cut_power();
  expect_deposit_to_commit();
  EXPECT_EQ(get_counters().replicas_recovered, 0U);
}

class DiskVerificationWithRelays : public DiskVerification {
  void configure_cluster(ClusterSpec& spec) override { spec.has_relays = true; }
};

TEST_F(DiskVerificationWithRelays, RebootedNodeCountsAgainIfItsPeersCannotReachEachOther) {
  move_leader(kVirginia, kOregon);
  add_link_fault({.senders = {kOregon}, .receivers = {kFrankfurt}, .is_bidirectional = true, .loss_rate = 1});
  get_node(kVirginia).cut_power();
  get_node(kOregon).crash_process();
  start_nodes({kOregon, kVirginia});
  expect_deposit_to_commit();
  cluster_->get_network().remove_all_faults();
  move_leader(kVirginia, kVirginia);
}

TEST_F(DiskVerification, PowerLossOfAllNodesWithOneLostDiskNeedsNoOperator) {
  for (SimulatedNode& node : cluster_->get_nodes()) node.cut_power();
  get_node(kVirginia).replace_disk({});
  start_nodes({kVirginia, kOregon, kFrankfurt, kTokyo, kSingapore});
  expect_deposit_to_commit();
}

TEST_F(DiskVerification, RestoredDiskBesideAnEmptyOneElectsNoShorterLog) {
  const Disk backup = confirm_in_isolation();
  get_node(kVirginia).replace_disk(backup);
  get_node(kOregon).replace_disk({});
  start_nodes({kVirginia, kOregon});
  expect_no_confirmed_read();
  // The reboot erases the local witness, but not what it has shown.
  get_node(kVirginia).cut_power();
  start_nodes({kVirginia});
  expect_no_confirmed_read();
  get_node(kVirginia).crash_process();
  start_nodes({kVirginia}, /*waived_sites=*/{kOregon});
  expect_deposit_to_commit();
}

TEST_F(DiskVerification, BoundFallsIfThePeerThatSetItLosesItsDisk) {
  block_replication(kVirginia);
  run_sends(20, 5ms, [&](int) { return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)}); });
  for (const NodeId node : {kOregon, kFrankfurt}) get_node(node).cut_power();
  start_nodes({kOregon, kFrankfurt});
  run_for(1s);
  ASSERT_TRUE(get_status(kOregon, kVirginia).is_unverified);
  get_node(kVirginia).replace_disk({});
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "100");
}

TEST_F(DiskVerification, WaiverEndsTheWaitAndAnIntactSiteRejoins) {
  get_node(kOregon).crash_process();
  run_for(2s);
  get_node(kVirginia).cut_power();
  start_nodes({kVirginia});
  expect_no_confirmed_read();
  get_node(kVirginia).crash_process();
  start_nodes({kVirginia}, /*waived_sites=*/{kOregon});
  expect_deposit_to_commit();
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "101");
}

TEST_F(DiskVerification, WaiverInABackupDoesNotVouchForItsRestore) {
  get_node(kVirginia).crash_process();
  const Disk backup = get_node(kVirginia).get_disk();
  heal_and_settle();
  confirm_in_isolation();
  for (const NodeId node : {kTokyo, kSingapore}) get_node(node).crash_process();
  get_node(kVirginia).replace_disk(backup);
  get_node(kVirginia).start_process({.sites = {kOregon, kTokyo, kSingapore}});
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(kVirginia), kNoNode);
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
}

TEST_F(DiskVerification, BackupFromTheTimeOfAWaiverDoesNotExcludeTheWaivedSite) {
  get_node(kOregon).crash_process();
  get_node(kVirginia).cut_power();
  start_nodes({kVirginia}, /*waived_sites=*/{kOregon});
  expect_deposit_to_commit();
  const Disk backup = get_node(kVirginia).get_disk();
  heal_and_settle();
  confirm_in_isolation();
  get_node(kVirginia).replace_disk(backup);
  start_nodes({kVirginia});
  expect_no_confirmed_read();
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
}

TEST_F(DiskVerification, ReplicaWithoutItsStoreElectsTheLastIntactCopy) {
  get_node(kFrankfurt).replace_disk({});
  run_for(1s);
  get_node(kVirginia).crash_process();
  run_for(200ms);
  Disk disk = get_node(kVirginia).get_disk();
  disk.shards.at(kVirginia).discard_store();
  get_node(kVirginia).replace_disk(disk);
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "100");
}

TEST_F(DiskVerification, DisksFromBeforeTheFirstStartAreRefusedAndLeaveTheRealOnesIntact) {
  std::map<NodeId, Disk> volumes;
  for (const NodeId node : {kVirginia, kOregon}) {
    get_node(node).crash_process();
    volumes[node] = get_node(node).get_disk();
    get_node(node).replace_disk({IncarnationList::make_initial_list()});
  }
  for (int start = 0; start < 2; ++start) {
    cluster_->heal_faults();
    run_for(5s);
    for (const NodeId node : {kVirginia, kOregon}) {
      EXPECT_THAT(get_node(node).get_process()->get_exit_reason(), HasSubstr("its volume is mounted"));
      get_node(node).crash_process();
    }
  }
  for (const auto& [node, volume] : volumes) get_node(node).replace_disk(volume);
  heal_and_settle();
  expect_deposit_to_commit();
  EXPECT_EQ(get_counters().replicas_recovered, 0U);
}

class TwoHistories : public DiskVerification {
 protected:
  // Sets all disks but Virginia's back to a backup, which lacks a deposit of 50 and `start_count` starts.
  void restore_other_sites(int start_count = 1) {
    std::vector<Disk> backups;
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.crash_process();
      backups.push_back(node.get_disk());
    }
    const ReplicationMonitor monitor = cluster_->get_monitor();
    for (; start_count > 0; --start_count) {
      for (SimulatedNode& node : cluster_->get_nodes()) node.crash_process();
      heal_and_settle();
    }
    ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 50)}), "committed");
    run_for(2s);
    for (SimulatedNode& node : cluster_->get_nodes()) node.crash_process();
    run_for(1s);
    for (const NodeId node : other_nodes_) get_node(node).replace_disk(backups[node]);
    cluster_->get_monitor().restore_state(monitor);
  }

  // None of Virginia's replicas leads or changes its log.
  void expect_virginia_to_stay_out() {
    const Disk disk = get_node(kVirginia).get_disk();
    cluster_->get_monitor().set_foreign_node(kVirginia);
    for (int start = 0; start < 2; ++start) {
      get_node(kVirginia).start_process();
      run_for(5s);
      for (const auto& [shard, replica] : disk.shards) {
        EXPECT_NE(cluster_->find_leader(shard), kVirginia);
        EXPECT_EQ(get_node(kVirginia).get_disk().shards.at(shard).log_end, replica.log_end);
      }
      get_node(kVirginia).crash_process();
    }
    cluster_->get_monitor().set_foreign_node(kNoNode);
    get_node(kVirginia).replace_disk({});
    heal_and_settle();
  }

  const std::vector<NodeId> other_nodes_ = {kOregon, kFrankfurt, kTokyo, kSingapore};
};

TEST_F(TwoHistories, SiteThatMissedARestoreStaysOut) {
  restore_other_sites();
  start_nodes(other_nodes_);
  expect_no_confirmed_read();
  expect_virginia_to_stay_out();
  EXPECT_EQ(read_values({virginia_wallet_}), "100");
}

TEST_F(TwoHistories, WaivedSiteDoesNotEraseLaterCommits) {
  restore_other_sites();
  start_nodes(other_nodes_, /*waived_sites=*/{kVirginia});
  expect_deposit_to_commit();
  expect_virginia_to_stay_out();
  EXPECT_EQ(read_values({virginia_wallet_}), "101");
}

TEST_F(TwoHistories, SiteThatReturnsWhileTheOthersRestartMakesNoneOfThemRecover) {
  restore_other_sites(/*start_count=*/4);
  start_nodes(other_nodes_, /*waived_sites=*/{kVirginia});
  expect_deposit_to_commit();
  for (const NodeId node : other_nodes_) get_node(node).crash_process();
  run_for(1s);
  cluster_->get_monitor().set_foreign_node(kVirginia);
  get_node(kVirginia).start_process();
  start_nodes(other_nodes_);
  wait_until([&] { return get_status(kVirginia, kVirginia).has_history_conflict; });
  EXPECT_EQ(read_values({virginia_wallet_}), "101");
  get_node(kVirginia).replace_disk({});
}

TEST_F(TwoHistories, SiteThatReturnsAfterManyStartsNeitherFollowsNorLeads) {
  restore_other_sites();
  start_nodes(other_nodes_, /*waived_sites=*/{kVirginia});
  expect_deposit_to_commit();
  for (int start = 0; start < 20; ++start) {
    for (const NodeId node : other_nodes_) get_node(node).crash_process();
    start_nodes(other_nodes_);
  }
  const LogEnd log_end = get_node(kVirginia).get_disk().shards.at(kVirginia).log_end;
  cluster_->get_monitor().set_foreign_node(kVirginia);
  get_node(kVirginia).start_process();
  run_for(10s);
  EXPECT_FALSE(get_status(kVirginia, kVirginia).is_unverified);
  EXPECT_TRUE(get_status(kVirginia, kVirginia).has_history_conflict);
  EXPECT_EQ(get_node(kVirginia).get_disk().shards.at(kVirginia).log_end, log_end);
  expect_deposit_to_commit();
  // Its vote may elect Frankfurt, but it counts as no copy.
  get_node(kOregon).crash_process();
  expect_no_confirmed_read();
  EXPECT_EQ(get_node(kVirginia).get_disk().shards.at(kVirginia).log_end, log_end);
  get_node(kVirginia).replace_disk({});
  cluster_->get_monitor().set_foreign_node(kNoNode);
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "102");
}

class DiskOfAnotherHistory : public DiskVerification, public ::testing::WithParamInterface<int> {
 protected:
  void restart_cluster(int start_count) {
    for (; start_count > 0; --start_count) {
      for (SimulatedNode& node : cluster_->get_nodes()) node.crash_process();
      heal_and_settle();
    }
  }

  // Returns Virginia's disk from a history with the balance 150 and GetParam() further starts. The cluster
  // continues from before that, and has the balance 101. The clocks jump by `clock_offset` before the last
  // write of that history. The first terms after the restore last for `term_duration`.
  Disk discard_history(Duration clock_offset = {}, Duration term_duration = {}) {
    std::vector<Disk> backups;
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.crash_process();
      backups.push_back(node.get_disk());
    }
    const ReplicationMonitor monitor = cluster_->get_monitor();
    restart_cluster(1);
    EXPECT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 50)}), "committed");
    restart_cluster(GetParam());
    set_wall_clock_offsets(clock_offset);
    EXPECT_EQ(execute_request(kVirginia, {make_put(make_key(kVirginia, "other"), 1)}), "committed");
    run_for(1s);
    for (SimulatedNode& node : cluster_->get_nodes()) node.crash_process();
    run_for(1s);
    Disk disk = get_node(kVirginia).get_disk();
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.replace_disk(backups[node.get_id()]);
      node.get_clock().set_wall_clock_offset({});
    }
    cluster_->get_monitor().restore_state(monitor);
    restart_cluster(1);
    expect_deposit_to_commit();
    run_for(term_duration);
    restart_cluster(GetParam() + 20);
    cluster_->get_monitor().set_foreign_node(kVirginia);
    return disk;
  }

  void expect_conflict_until_rebuild(const Disk& disk) {
    EXPECT_TRUE(get_status(kVirginia, kVirginia).has_history_conflict);
    EXPECT_EQ(get_node(kVirginia).get_disk().shards.at(kVirginia).log_end, disk.shards.at(kVirginia).log_end);
    get_node(kVirginia).replace_disk({});
    cluster_->get_monitor().set_foreign_node(kNoNode);
    heal_and_settle();
    EXPECT_EQ(read_values({virginia_wallet_}), "101");
  }
};

TEST_P(DiskOfAnotherHistory, NeitherFollowsNorLeads) {
  const Disk disk = discard_history();
  get_node(kVirginia).replace_disk(disk);
  start_nodes({kVirginia});
  run_for(10s);
  EXPECT_EQ(read_values({virginia_wallet_}), "101");
  expect_conflict_until_rebuild(disk);
}

TEST_P(DiskOfAnotherHistory, DoesNotWinAfterAPowerLossOfAllNodes) {
  const Disk disk = discard_history();
  for (SimulatedNode& node : cluster_->get_nodes()) node.cut_power();
  run_for(1s);
  get_node(kVirginia).replace_disk(disk);
  start_nodes({kVirginia, kOregon, kFrankfurt, kTokyo, kSingapore});
  run_for(10s);
  EXPECT_NE(cluster_->find_leader(kVirginia), kVirginia);
  expect_conflict_until_rebuild(disk);
}

// The cluster's log has the term and the index of every epoch of that disk, so only the term ids differ.
class HistoryWithEqualTerms : public DiskOfAnotherHistory {};

TEST_P(HistoryWithEqualTerms, NeitherFollowsNorLeads) {
  // The discarded history then starts with new incarnations, as the restored one does, and reaches the same
  // term.
  for (SimulatedNode& node : cluster_->get_nodes()) node.cut_power();
  const Disk disk = discard_history(/*clock_offset=*/{}, /*term_duration=*/10s);
  get_node(kVirginia).replace_disk(disk);
  start_nodes({kVirginia});
  run_for(10s);
  EXPECT_EQ(read_values({virginia_wallet_}), "101");
  expect_conflict_until_rebuild(disk);
}

// A store cannot be read at a clock before its checkpoint.
class LogOfAnotherHistory : public DiskOfAnotherHistory {
  void configure_cluster(ClusterSpec& spec) override { spec.disk.checkpoint_interval = 24h; }
};

TEST_P(LogOfAnotherHistory, ServesNoSnapshotAlthoughItsClockIsAhead) {
  const Disk disk = discard_history(/*clock_offset=*/1h);
  get_node(kVirginia).replace_disk(disk);
  start_nodes({kVirginia});
  const auto reads = run_sends(20, 200ms, [&](int) {
    return cluster_->submit_transaction(
        kVirginia, {.operations = {make_get(virginia_wallet_)}, .read_options = {.mode = ReadMode::kFresh}});
  });
  EXPECT_THAT(await_answers(reads), Each(Not("snapshot 150")));
  EXPECT_EQ(get_final_answer(reads.back()), "snapshot 101");
  expect_conflict_until_rebuild(disk);
}

INSTANTIATE_TEST_SUITE_P(StartCount, HistoryWithEqualTerms, ::testing::Values(0));
INSTANTIATE_TEST_SUITE_P(StartCount, LogOfAnotherHistory, ::testing::Values(0));
INSTANTIATE_TEST_SUITE_P(StartCount, DiskOfAnotherHistory, ::testing::Values(0, 3));

class ThreeSites : public ::testing::TestWithParam<int> {};

TEST_P(ThreeSites, NodeRestartsWhileASiteIsDown) {
  Environment environment(1);
  SimulatedCluster cluster(environment,
                           make_cluster_spec(3, /*nodes_per_site=*/GetParam(), /*shard_count=*/3));
  wait_until_settled(cluster);
  const auto& replicas = cluster.get_topology().shards[0].replicas;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (cluster.get_topology().nodes[node.get_id()].site == cluster.get_topology().nodes[replicas[2]].site)
      node.crash_process();
  }
  cluster.get_node(replicas[1]).crash_process();
  cluster.run_for(5s);
  cluster.get_node(replicas[1]).start_process();
  cluster.run_for(5s);
  const SendHandle write =
      cluster.submit_transaction(replicas[0], {"id", 0, {make_put(make_key(0, "wallet"), 1)}});
  cluster.run_for(1s);
  EXPECT_EQ(get_final_answer(write), "committed");
}

TEST(WaiverOnAnEmptyDisk, DoesNotExpelTheWaivedSite) {
  Environment environment(1);
  SimulatedCluster cluster(environment, make_cluster_spec(3, /*nodes_per_site=*/1, /*shard_count=*/1));
  wait_until_settled(cluster);
  cluster.get_node(kOregon).cut_power();
  cluster.get_node(kVirginia).crash_process();
  cluster.get_node(kVirginia).start_process();
  cluster.run_for(5s);
  cluster.get_node(kFrankfurt).crash_process();
  cluster.get_node(kVirginia).replace_disk({});
  for (int start = 0; start < 2; ++start) {
    for (const NodeId node : {kVirginia, kOregon}) {
      cluster.get_node(node).crash_process();
      cluster.get_node(node).start_process(start == 0 ? SiteWaiver() : SiteWaiver{{kFrankfurt}});
    }
    cluster.run_for(5s);
  }
  EXPECT_EQ(cluster.find_leader(0), kNoNode);
  cluster.get_node(kFrankfurt).start_process();
  wait_until_settled(cluster);
}

INSTANTIATE_TEST_SUITE_P(NodesPerSite, ThreeSites, ::testing::Values(1, 2));

}  // namespace
}  // namespace tideline::sim
