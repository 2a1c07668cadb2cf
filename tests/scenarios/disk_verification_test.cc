// A replica that cannot show that it holds what it has acknowledged, although no witness objects.
#include <gtest/gtest-spi.h>

#include "protocol/session/node_record.h"
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

using ::testing::IsEmpty;

class DiskVerification : public Scenario {
 protected:
  void start_nodes(const std::vector<NodeId>& nodes, const std::vector<SiteId>& waived_sites = {}) {
    for (const NodeId node : nodes) get_node(node).start_process(waived_sites);
    for (const NodeId node : nodes) wait_until([&] { return get_node(node).has_workers(); });
  }

  // Confirms the balance 1 on Virginia and Oregon, of which no other node hears, and crashes both. Returns
  // Virginia's disk from before.
  Disk confirm_without_witnesses() {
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
  get_node(kVirginia).replace_disk(confirm_without_witnesses());
  start_nodes({kVirginia});
  expect_no_confirmed_read();
  EXPECT_TRUE(get_status(kVirginia, kVirginia).is_unverified);
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
}

TEST_F(DiskVerification, RestoredDiskWaitsForASlowCopy) {
  const Disk backup = confirm_without_witnesses();
  get_node(kVirginia).replace_disk(backup);
  add_link_fault({.senders = {kOregon}, .is_bidirectional = true, .delay = 2s});
  start_nodes({kOregon, kVirginia});
  run_for(10s);
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
}

TEST_F(DiskVerification, LostLogEndElectsNoShorterLogAfterAPowerLossOfAllNodes) {
  get_node(kFrankfurt).crash_process();
  std::vector<Disk> earlier_disks;
  for (const SimulatedNode& node : cluster_->get_nodes()) earlier_disks.push_back(node.get_disk());
  ASSERT_EQ(execute_request(kVirginia, {make_put(virginia_wallet_, 1)}), "committed");
  for (SimulatedNode& node : cluster_->get_nodes()) node.cut_power();
  run_for(1s);
  // No witness has saved its record since.
  for (SimulatedNode& node : cluster_->get_nodes()) {
    Disk disk = node.get_id() == kVirginia ? earlier_disks[kVirginia] : node.get_disk();
    disk.node_record = earlier_disks[node.get_id()].node_record;
    node.replace_disk(disk);
  }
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
  confirm_without_witnesses();
  start_nodes({kVirginia});
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
}

TEST_F(DiskVerification, RestartOfAProcessDoesNotEndTheWaitOfARestoredDisk) {
  get_node(kVirginia).replace_disk(confirm_without_witnesses());
  start_nodes({kVirginia});
  run_for(2s);
  get_node(kVirginia).crash_process();
  start_nodes({kVirginia});
  expect_no_confirmed_read();
}

TEST_F(DiskVerification, OneObjectionOutweighsTheLocalWitnessOfAnEarlierMachine) {
  get_node(kVirginia).crash_process();
  const Disk earlier_disk = get_node(kVirginia).get_disk();
  run_for(2s);
  const std::array earlier_records{get_node(kTokyo).get_disk().node_record,
                                   get_node(kSingapore).get_disk().node_record};
  get_node(kVirginia).cut_power();
  heal_and_settle();
  confirm_without_witnesses();
  run_for(1s);
  // As with three sites, only Frankfurt can object.
  for (const NodeId node : {kTokyo, kSingapore}) {
    get_node(node).crash_process();
    Disk disk = get_node(node).get_disk();
    disk.node_record = earlier_records[node - kTokyo];
    get_node(node).replace_disk(disk);
  }
  get_node(kVirginia).return_to_machine(earlier_disk);
  // No witness objects to the second start.
  for (int start = 0; start < 2; ++start) {
    start_nodes({kVirginia, kTokyo, kSingapore});
    expect_no_confirmed_read();
    EXPECT_TRUE(get_status(kVirginia, kVirginia).is_unverified);
    // The objection must be on the disk, because the next start may use another local witness.
    get_node(kVirginia).crash_process();
    get_node(kVirginia).return_to_machine(Disk(get_node(kVirginia).get_disk()));
  }
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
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
  EXPECT_TRUE(get_node(kVirginia).has_workers());
}

TEST_F(DiskVerification, OlderLogIsStaleAfterAnInterruptedStart) {
  Disk disk = get_node(kVirginia).get_disk();
  expect_deposit_to_commit();
  get_node(kVirginia).crash_process();
  const std::optional<std::string> record = get_node(kVirginia).get_disk().node_record;
  const uint64_t start_count = decode_node_record(record.value_or("")).value_or(NodeRecord()).start_count;
  get_node(kVirginia).start_process();
  const auto has_saved_start = [&] {
    disk.node_record = get_node(kVirginia).get_disk().node_record;
    return decode_node_record(disk.node_record.value_or("")).value_or(NodeRecord()).start_count > start_count;
  };
  wait_until(has_saved_start);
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

TEST_F(DiskVerification, RebootedNodeCountsAgainIfItsPeersCannotReachEachOther) {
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
  const Disk backup = confirm_without_witnesses();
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
  confirm_without_witnesses();
  // Only Frankfurt objects to the backup.
  for (const NodeId node : {kTokyo, kSingapore}) get_node(node).crash_process();
  get_node(kVirginia).replace_disk(backup);
  get_node(kVirginia).start_process(/*waived_sites=*/{kOregon, kTokyo, kSingapore});
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(kVirginia), kNoNode);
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
  const Topology& topology = cluster_->get_topology();
  const std::string initial_record = PeerSessions::create_record(topology);
  // A record of version 1 is converted to this.
  const NodeRecord upgraded_record{.start_count = 1,
                                   .witnessed = std::vector<WitnessRecord>(topology.nodes.size()),
                                   .history = {.starts = {{{1}}}}};
  for (const std::string& record : {initial_record, encode(upgraded_record)}) {
    std::map<NodeId, Disk> volumes;
    for (const NodeId node : {kVirginia, kOregon}) {
      get_node(node).crash_process();
      volumes[node] = get_node(node).get_disk();
      get_node(node).replace_disk({.node_record = record});
      get_node(node).start_process();
    }
    run_for(5s);
    for (const auto& [node, volume] : volumes) {
      EXPECT_TRUE(get_node(node).get_process()->is_start_refused());
      get_node(node).replace_disk(volume);
    }
    heal_and_settle();
    expect_deposit_to_commit();
  }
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

  void expect_virginia_to_stay_out() {
    const LogSequence sequence = get_node(kVirginia).get_disk().log_sequence;
    for (int start = 0; start < 2; ++start) {
      get_node(kVirginia).start_process();
      run_for(5s);
      EXPECT_THAT(get_node(kVirginia).get_process()->get_conflicting_sites(), Not(IsEmpty()));
      get_node(kVirginia).crash_process();
    }
    EXPECT_EQ(get_node(kVirginia).get_disk().log_sequence, sequence);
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
  get_node(kVirginia).start_process();
  start_nodes(other_nodes_);
  EXPECT_THAT(get_node(kVirginia).get_process()->get_conflicting_sites(), Not(IsEmpty()));
  EXPECT_EQ(read_values({virginia_wallet_}), "101");
  get_node(kVirginia).replace_disk({});
}

// The witnesses keep too few starts to notice.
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

// The witnesses cannot compare such a disk with the cluster's history, because it precedes their last starts.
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
  // The discarded history then starts with a survey, as the restored one does, and reaches the same term.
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

// The empty disk takes its start count from a witness that has missed a start, so that count is used twice.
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
      cluster.get_node(node).start_process(start == 0 ? std::vector<SiteId>()
                                                      : std::vector<SiteId>{kFrankfurt});
    }
    cluster.run_for(5s);
  }
  cluster.get_node(kFrankfurt).start_process();
  cluster.run_for(5s);
  ASSERT_THAT(cluster.get_node(kFrankfurt).get_process()->get_conflicting_sites(), IsEmpty());
  wait_until_settled(cluster);
}

// Three sites, of which Frankfurt is down.
class EarlierMachine : public ::testing::Test {
 protected:
  EarlierMachine() {
    wait_until_settled(cluster_);
    cluster_.get_node(kFrankfurt).crash_process();
  }

  void reboot_with_waiver() {
    virginia_.cut_power();
    virginia_.start_process(/*waived_sites=*/{kFrankfurt});
    cluster_.run_for(10s);
  }
  void commit_write() {
    const SendHandle write = cluster_.submit_transaction(kVirginia, {"id", 0, {make_put(wallet_, 1)}});
    cluster_.run_for(2s);
    EXPECT_EQ(get_final_answer(write), "committed");
  }
  // Returns true if Virginia counts as a copy after a start on the machine with `disk`, while Oregon is down.
  bool is_verified_after_return(const Disk& disk) {
    cluster_.get_node(kOregon).crash_process();
    virginia_.return_to_machine(disk);
    cluster_.run_for(1s);
    for (const NodeId node : {kVirginia, kFrankfurt}) cluster_.get_node(node).start_process();
    return cluster_.run_until([&] { return virginia_.has_workers(); }, 10s, /*interval=*/10ms) &&
           !virginia_.get_replica_status(0).value_or(ReplicaStatus()).is_unverified;
  }

  Environment environment_{1};
  SimulatedCluster cluster_{environment_, make_cluster_spec(3, /*nodes_per_site=*/1, /*shard_count=*/1)};
  SimulatedNode& virginia_ = cluster_.get_node(kVirginia);
  const Key wallet_ = make_key(0, "wallet");
};

TEST_F(EarlierMachine, WaitsForAnotherSiteIfOneThatItsDiskHasWaivedObjects) {
  reboot_with_waiver();
  virginia_.cut_power();
  const Disk earlier_disk = virginia_.get_disk();
  cluster_.heal_faults();
  wait_until_settled(cluster_);
  cluster_.get_node(kOregon).crash_process();
  commit_write();
  ASSERT_FALSE(is_verified_after_return(earlier_disk));
  cluster_.heal_faults();
  wait_until_settled(cluster_);
  const SendHandle read = cluster_.submit_transaction(kVirginia, {.operations = {make_get(wallet_)}});
  cluster_.run_for(1s);
  EXPECT_EQ(get_final_answer(read), "committed 1");
}

// Known issue 117. Frankfurt has missed Virginia's start on the other machine, so it cannot object.
TEST_F(EarlierMachine, ExpectedFailureIfOnlyAWaivedSiteAnswersItsStart) {
  virginia_.crash_process();
  const Disk earlier_disk = virginia_.get_disk();
  reboot_with_waiver();
  commit_write();
  const bool is_verified = is_verified_after_return(earlier_disk);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_verified), "is_verified");
}

INSTANTIATE_TEST_SUITE_P(NodesPerSite, ThreeSites, ::testing::Values(1, 2));

}  // namespace
}  // namespace tideline::sim
