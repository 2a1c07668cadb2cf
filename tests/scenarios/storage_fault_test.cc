// Lost, stale, failing and lagging disks.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class StorageFault : public Scenario {
 protected:
  // Confirms a write on Virginia and Oregon only, gives Oregon `disk`, and cuts Virginia off.
  void expect_shard_to_wait_for_its_last_copy(const Disk& disk) {
    add_link_fault({.receivers = {kFrankfurt}, .lane = Lane::kReplication, .loss_rate = 1});
    ASSERT_EQ(execute_request(kVirginia, {make_put(virginia_wallet_, 1)}), "committed");
    get_node(kOregon).replace_disk(disk);
    cluster_->heal_faults();
    isolate_node(kVirginia);
    wait_until([&] { return get_node(kOregon).has_workers(); });
    const auto reads = run_sends(
        10, 500ms, [&](int) { return submit_transaction(kFrankfurt, {make_get(virginia_wallet_)}); });
    EXPECT_THAT(await_answers(reads), Each(Not(StartsWith("committed"))));
    EXPECT_TRUE(get_status(kOregon, kVirginia).is_recovering);
    heal_and_settle();
    EXPECT_EQ(read_values({virginia_wallet_}), "1");
    EXPECT_EQ(get_counters().replicas_recovered, 3U);
  }
};

TEST_F(StorageFault, WipedReplicaDoesNotFormAMajority) { expect_shard_to_wait_for_its_last_copy({}); }

TEST_F(StorageFault, RestoredBackupDoesNotFormAMajority) {
  const Disk backup = get_node(kOregon).get_disk();
  ASSERT_EQ(execute_request(kVirginia, {make_put(virginia_wallet_, 0)}), "committed");
  run_for(2s);
  expect_shard_to_wait_for_its_last_copy(backup);
}

TEST_F(StorageFault, DamagedReplicaDoesNotFormAMajorityWhileTheOthersOfItsNodeDo) {
  add_link_fault({.receivers = {kFrankfurt}, .lane = Lane::kReplication, .loss_rate = 1});
  ASSERT_EQ(execute_request(kVirginia, {make_put(virginia_wallet_, 1)}), "committed");
  Disk disk = get_node(kOregon).get_disk();
  disk.shards.at(kVirginia).discard_store();
  // Otherwise Frankfurt would get the write from Oregon's log.
  disk.shards.at(kVirginia).discarded_epochs = {};
  get_node(kOregon).replace_disk(disk);
  cluster_->heal_faults();
  isolate_node(kVirginia);
  wait_until([&] { return get_node(kOregon).has_workers(); });
  const auto reads =
      run_sends(10, 500ms, [&](int) { return submit_transaction(kFrankfurt, {make_get(virginia_wallet_)}); });
  EXPECT_THAT(await_answers(reads), Each(Not(StartsWith("committed"))));
  EXPECT_TRUE(get_status(kOregon, kVirginia).is_recovering);
  EXPECT_EQ(execute_request(kOregon, {make_put(oregon_wallet_, 2)}), "committed");
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "1");
  EXPECT_EQ(get_counters().replicas_recovered, 1U);
}

TEST_F(StorageFault, RecoveringReplicaDoesNotPublish) {
  get_node(kOregon).replace_disk({});
  get_node(kFrankfurt).set_disk_stalled(true);
  const SendHandle write = submit_transaction(kVirginia, {make_put(virginia_wallet_, 1)});
  get_node(kOregon).start_process();
  run_for(5s);
  EXPECT_NE(get_final_answer(write), "committed");
}

TEST_F(StorageFault, LeaderRefusesWorkOnlyIfNoMajorityOfDisksKeepsUp) {
  const auto submit_write = [&] { return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)}); };
  get_node(kVirginia).set_disk_stalled(true);
  submit_write();
  run_for(300ms);
  EXPECT_EQ(await_answer(submit_write()), "committed");
  get_node(kOregon).set_disk_stalled(true);
  const SendHandle admitted = submit_write();
  run_for(300ms);
  const SendHandle queued = submit_write();
  run_for(110ms);
  const SendHandle refused = submit_write();
  EXPECT_THAT(await_answer(refused), StartsWith("aborted overloaded"));
  EXPECT_EQ(refused->final->answer.verdict.cause, Cause::kLogSyncDelay);
  EXPECT_EQ(get_provisional_answer(queued), "none");
  cluster_->heal_faults();
  EXPECT_EQ(await_answer(queued), "committed");
  EXPECT_EQ(await_answer(admitted), "committed");
  EXPECT_EQ(await_answer(submit_write()), "committed");
}

TEST_F(StorageFault, RecoveryContinuesAfterARestart) {
  get_node(kOregon).replace_disk({});
  const LinkFaultId fault =
      add_link_fault({.receivers = {kOregon}, .lane = Lane::kReplication, .loss_rate = 1});
  for (int start = 0; start < 2; ++start) {
    get_node(kOregon).crash_process();
    get_node(kOregon).start_process();
    wait_until([&] { return get_node(kOregon).has_workers(); });
    run_for(1s);
    EXPECT_TRUE(get_status(kOregon, kVirginia).is_recovering);
  }
  remove_link_fault(fault);
}

TEST_F(StorageFault, FailedSyncIsNeverAcknowledged) {
  get_node(kOregon).set_disk_stalled(true);
  const LinkFaultId fault =
      add_link_fault({.receivers = {kFrankfurt}, .lane = Lane::kReplication, .loss_rate = 1});
  const SendHandle write = submit_transaction(kVirginia, {make_put(virginia_wallet_, 1)});
  run_for(300ms);
  // A failed sync stops the node, and its data is gone.
  get_node(kOregon).crash_process();
  run_for(100ms);
  EXPECT_EQ(get_final_answer(write), "none");
  remove_link_fault(fault);
  EXPECT_EQ(await_answer(write), "committed");
}

TEST_F(StorageFault, NodeRestartsTwiceWithATornTailAndNeedsNoRebuild) {
  const Incarnation incarnation = get_node(kVirginia).get_process()->get_start().get_incarnation();
  start_checked_load();
  for (int crash_count = 0; crash_count < 2; ++crash_count) {
    run_for(2s);
    get_node(kVirginia).set_disk_stalled(true);
    run_for(200ms);
    get_node(kVirginia).crash_process(UnsyncedWrites::kKeepSome);
    cluster_->heal_faults();
    wait_until([&] { return get_node(kVirginia).has_workers(); });
    EXPECT_EQ(get_node(kVirginia).get_process()->get_start().get_incarnation(), incarnation);
  }
}

TEST_F(StorageFault, RebuiltNodeRestartsWithoutAnotherRebuild) {
  await_answers(
      run_sends(200, 5ms, [&](int) { return submit_transaction(kOregon, {make_add(oregon_wallet_, 1)}); }));
  get_node(kOregon).replace_disk({});
  heal_and_settle();
  get_node(kOregon).crash_process();
  heal_and_settle();
  EXPECT_EQ(get_counters().replicas_recovered, 3U);
}

TEST_F(StorageFault, LogThatANewLeaderShortenedIsNotStale) {
  block_replication(kVirginia);
  run_sends(50, 5ms, [&](int) { return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)}); });
  const EpochIndex published_index = get_status(kVirginia, kVirginia).last_index;
  get_node(kVirginia).crash_process();
  wait_for_new_leader(kVirginia, kVirginia);
  heal_and_settle();
  ASSERT_LT(get_status(kVirginia, kVirginia).last_index, published_index);
  get_node(kVirginia).crash_process();
  heal_and_settle();
  EXPECT_EQ(get_counters().replicas_recovered, 0U);
}

TEST_F(StorageFault, PowerLossDuringRecoveryFromPowerLossLosesNothing) {
  start_checked_load(200);
  run_for(2s);
  ASSERT_EQ(execute_request(kVirginia, make_transfer(virginia_wallet_, singapore_wallet_, 30)), "committed");
  restart_all_nodes();
  wait_for_new_leader(kVirginia, kNoNode);
  run_for(40ms);
  restart_all_nodes();
  EXPECT_EQ(read_values({virginia_wallet_, singapore_wallet_}), "70 130");
}

TEST_F(StorageFault, LeaderWithAFullDiskIsReplacedAndRejoins) {
  start_checked_load();
  run_for(1s);
  // A write that finds the disk full never completes, and then the node stops.
  get_node(kVirginia).set_disk_stalled(true);
  run_for(50ms);
  get_node(kVirginia).crash_process();
  EXPECT_EQ(execute_request(kOregon, make_transfer(virginia_wallet_, tokyo_wallet_, 30)), "committed");
  cluster_->heal_faults();
  wait_until([&] { return cluster_->find_leader(kVirginia) == kVirginia; });
}

class Snapshot : public SnapshotScenario {
 protected:
  size_t get_received_bytes() {
    return get_node(kFrankfurt).get_disk().shards.at(kVirginia).partial_snapshot.bytes.size();
  }
  // Makes Frankfurt's replica of the Virginia shard receive the first 16 KiB of a 64 KiB snapshot.
  void start_snapshot_transfer() {
    get_node(kFrankfurt).crash_process();
    write_and_truncate(kVirginia, 64);
    get_node(kFrankfurt).start_process();
    wait_until([&] { return get_received_bytes() >= 16 * 1024; });
  }
};

TEST_F(Snapshot, FollowerThatStopsDuringATransferResumesIt) {
  start_snapshot_transfer();
  get_node(kFrankfurt).crash_process();
  const size_t received_bytes = get_received_bytes();
  cluster_->heal_faults();
  wait_until([&] { return get_received_bytes() != received_bytes; });
  EXPECT_GT(get_received_bytes(), received_bytes);
}

TEST_F(Snapshot, TransferSurvivesTheLeadersCrash) {
  start_snapshot_transfer();
  get_node(kVirginia).crash_process();
  EXPECT_EQ(execute_request(kOregon, {make_add(virginia_wallet_, 1)}), "committed");
  EXPECT_GE(get_counters().snapshots_installed, 1U);
}

// The log keeps 20 s of the test's writes, and the link carries a snapshot in about 15 s.
class RetainedLog : public Snapshot {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    Snapshot::configure_cluster(spec);
    spec.disk.retained_epoch_count = 2000;
  }
};

TEST_F(RetainedLog, ReplicaCatchesUpOverASlowLinkUnderSteadyWrites) {
  const LinkFault link = {
      .senders = {kVirginia}, .receivers = {kFrankfurt}, .is_bidirectional = true, .delay = 65ms};
  add_link_fault(link);
  start_snapshot_transfer();
  const LinkFaultId interruption = block_link(kVirginia, kFrankfurt);
  schedule_task(1s, [&] { remove_link_fault(interruption); });
  uint64_t max_epoch_bytes = 0;
  const auto writes = run_sends(1500, 20ms, [&](int) {
    max_epoch_bytes = std::max(max_epoch_bytes, get_status(kVirginia, kVirginia).epoch_bytes);
    return submit_transaction(kVirginia, {make_put(make_key(kVirginia, "note"), std::string(200, 'x'))});
  });
  EXPECT_GT(get_status(kFrankfurt, kVirginia).last_index + 50, get_status(kVirginia, kVirginia).last_index);
  EXPECT_THAT(await_answers(writes), Each("committed"));
  EXPECT_LT(get_max_latency(writes), 100ms);
  EXPECT_GE(get_counters().snapshots_installed, 1U);
  EXPECT_LT(max_epoch_bytes, 200U * 1024);
}

class Checkpointing : public SnapshotScenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    SnapshotScenario::configure_cluster(spec);
    spec.options.scheduling.nearest_origin = false;
  }
  // Commits other writes until every replica of `shard` has checkpointed past its current last epoch.
  void wait_for_checkpoints(Site shard) {
    const EpochIndex index = get_leader_status(shard).last_index;
    for (const NodeId node : cluster_->get_topology().shards[shard].replicas) {
      while (get_node(node).get_disk().shards.at(shard).checkpoint.index < index) {
        ASSERT_EQ(execute_request(shard, {make_add(make_key(shard, "counter"), 1)}), "committed");
      }
    }
  }
};

TEST_F(Checkpointing, HoldsUndecidedPreparesAndRetainedCommits) {
  block_link(kTokyo, kFrankfurt);
  const SendHandle transfer =
      submit_transaction(kSingapore, make_transfer(frankfurt_wallet_, tokyo_wallet_, 30));
  ASSERT_EQ(await_answer(transfer), "committed");
  wait_for_checkpoints(kFrankfurt);
  wait_for_checkpoints(kTokyo);
  ASSERT_EQ(get_leader_status(kFrankfurt).undecided_prepare_count, 1U);
  ASSERT_EQ(get_leader_status(kTokyo).retained_commit_count, 1U);
  restart_all_nodes();
  EXPECT_EQ(read_values({frankfurt_wallet_, tokyo_wallet_}), "70 130");
}

TEST_F(Checkpointing, HoldsUnresolvedWritesAndTheCutTable) {
  block_replication(kVirginia);
  submit_transaction(kVirginia, make_transfer(virginia_wallet_, tokyo_wallet_, 30));
  wait_until([&] { return get_leader_status(kTokyo).unconfirmed_write_count > 0; });
  wait_for_checkpoints(kTokyo);
  for (const NodeId node : {kVirginia, kTokyo, kSingapore}) get_node(node).crash_process();
  wait_for_new_leader(kVirginia, kVirginia);
  ASSERT_EQ(execute_request(kOregon, {make_add(virginia_wallet_, 1)}), "committed");
  run_for(1s);
  restart_all_nodes();
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "101 100");
}

}  // namespace
}  // namespace tideline::sim
