#include "scenarios/snapshot_reads.h"

namespace tideline::sim {
namespace {

using LocalReads = SnapshotReads;

TEST_F(LocalReads, IdleShardIsReadAtTheNearestCopyAndIsRecent) {
  for (const NodeId gateway : {kVirginia, kOregon, kFrankfurt}) {
    const SendHandle send = submit_read(gateway, {.mode = ReadMode::kLocal, .max_staleness_ms = 300},
                                        {make_get(virginia_wallet_)});
    EXPECT_EQ(await_read(send), "snapshot 100");
    EXPECT_LT(send->final->latency, 5ms);
    EXPECT_EQ(get_provisional_answer(send), "none");
    EXPECT_LT(get_node(gateway).get_clock().get_true_wall_clock() - Duration(get_token(send)), 305ms);
  }
  // The nearest copy is in Oregon, 100 ms away.
  const SendHandle remote = submit_read(kTokyo, kLocal, {make_get(virginia_wallet_)});
  EXPECT_EQ(await_read(remote), "snapshot 100");
  EXPECT_LT(remote->final->latency, 110ms);
}

TEST_F(LocalReads, ScansAndChecksBehaveAsInStrictReads) {
  const Key rows = make_key(kOregon, "rows");
  Operations puts;
  for (size_t index = 0; index <= kMaxScanLimit; ++index)
    puts.push_back(make_put(rows.with_item(fmt::format("{:05}", index)), 1));
  const ReadOptions options{ReadMode::kLocal, commit_write(kOregon, puts)};
  Operation reverse_scan = make_scan(rows.with_item(""), "00005", 2);
  reverse_scan.is_reverse = true;
  const Operation absence_check = make_operation(OperationKind::kCheckAbsent, tokyo_wallet_);
  for (const Operations& operations : std::vector<Operations>{
           {make_get(tokyo_wallet_), reverse_scan, make_get(rows), make_check_equals(virginia_wallet_, 100)},
           {make_scan(rows.with_item("09999"), "", 0), make_check_range(tokyo_wallet_.with_item("x"), {})},
           {make_get(virginia_wallet_), make_scan(rows.with_item(""), "", 0)},
           {make_check_range(rows.with_item(""), {})},
           {make_get(virginia_wallet_), absence_check}}) {
    std::string expected = execute_request(kOregon, operations);
    if (expected.starts_with("committed")) expected.replace(0, expected.find(' '), "snapshot");
    EXPECT_EQ(read_snapshot(kOregon, options, operations), expected);
  }
}

TEST_F(LocalReads, ResultsOfAllShardsShareTheLimit) {
  const std::string value(kMaxValueBytes, 'x');
  const Key first = make_key(kVirginia, "large");
  const Key second = make_key(kOregon, "large");
  const ReadOptions options{ReadMode::kLocal,
                            commit_write(kOregon, {make_put(first, value), make_put(second, value)})};
  Operations gets(4, make_get(first));
  gets.resize(7, make_get(second));
  EXPECT_THAT(read_snapshot(kOregon, options, gets), StartsWith("snapshot 'xxx"));
  gets.push_back(make_get(second));
  EXPECT_THAT(read_snapshot(kOregon, options, gets), StartsWith("rejected result_too_large"));
}

TEST_F(LocalReads, UndecidedTransferHoldsBackOnlyItsPartitionAndNeitherWaits) {
  const Key neighbor = make_key(kVirginia, "neighbor");
  delay_link(kVirginia, kSingapore, 1500ms);
  const SendHandle transfer =
      submit_transaction(kVirginia, make_transfer(virginia_wallet_, singapore_wallet_, 1));
  const uint64_t token = commit_write(kVirginia, {make_put(neighbor, 7)});
  run_for(200ms);
  const SendHandle locked = submit_read(kOregon, kLocal, {make_get(virginia_wallet_)});
  const SendHandle unlocked = submit_read(kOregon, {ReadMode::kLocal, token}, {make_get(neighbor)});
  const SendHandle waiting = submit_read(kOregon, {ReadMode::kLocal, token}, {make_get(virginia_wallet_)});
  EXPECT_EQ(await_read(locked), "snapshot 100");
  EXPECT_EQ(await_read(unlocked), "snapshot 7");
  EXPECT_LT(get_max_latency({locked, unlocked}), 5ms);
  EXPECT_LT(get_token(locked), token);
  run_for(500ms);
  EXPECT_EQ(get_final_answer(waiting), "none");
  EXPECT_EQ(await_answer(transfer), "committed");
  EXPECT_THAT(await_read(waiting), AnyOf("snapshot 100", "snapshot 99"));
  EXPECT_GE(get_token(waiting), token);
  EXPECT_EQ(get_counters().lock_waits, 0U);
}

TEST_F(LocalReads, TokenGivesReadYourWritesOnEveryNode) {
  for (NodeId gateway = 0; gateway < kSiteCount; ++gateway) {
    const uint64_t token = commit_write(gateway, make_transfer(virginia_wallet_, tokyo_wallet_, 1));
    EXPECT_EQ(read_snapshot(gateway, {ReadMode::kLocal, token},
                            {make_get(virginia_wallet_), make_get(tokyo_wallet_)}),
              fmt::format("snapshot {} {}", 99 - gateway, 101 + gateway));
  }
}

TEST_F(LocalReads, IdleShardReachesATokenThatIsAheadOfEveryWallClock) {
  set_wall_clock_offsets(1h);
  commit_write(kTokyo, {make_put(tokyo_wallet_, 1)});
  set_wall_clock_offsets(0h);
  const uint64_t token = commit_write(kTokyo, {make_put(tokyo_wallet_, 2)});
  EXPECT_EQ(read_snapshot(kVirginia, {ReadMode::kLocal, token}, {make_get(virginia_wallet_)}),
            "snapshot 100");
}

TEST_F(LocalReads, TokenFromTheFutureTimesOutAndMovesNoClock) {
  for (const uint64_t token : {commit_write(kTokyo, {make_put(tokyo_wallet_, 1)}) + 60'000'000, UINT64_MAX}) {
    const SendHandle send = submit_read(kVirginia, {ReadMode::kLocal, token}, {make_get(virginia_wallet_)});
    EXPECT_EQ(await_read(send), "token_timeout");
    EXPECT_LT(send->final->latency, 4s);
    EXPECT_EQ(read_snapshot(kVirginia, {.mode = ReadMode::kPinned, .clock = token, .page = {PageKind::kSum}}),
              "snapshot_expired");
    EXPECT_EQ(sum_statuses(&WorkerStatus::pin_count), 0U);
    const Duration stamp(commit_write(kVirginia, {make_put(virginia_wallet_, 1)}));
    EXPECT_LE(stamp, get_node(kVirginia).get_clock().get_true_wall_clock());
  }
}

TEST_F(LocalReads, StaleCopyServesOnlyReadsThatAllowIt) {
  add_link_fault(
      {.senders = {kVirginia}, .receivers = {kFrankfurt}, .lane = Lane::kReplication, .loss_rate = 1});
  commit_write(kVirginia, {make_put(virginia_wallet_, 5)});
  run_for(4s);
  EXPECT_EQ(read_snapshot(kFrankfurt, {.mode = ReadMode::kLocal, .max_staleness_ms = 10'000},
                          {make_get(virginia_wallet_)}),
            "snapshot 100");
  const SendHandle send = submit_read(kFrankfurt, kLocal, {make_get(virginia_wallet_)});
  EXPECT_EQ(await_read(send), "snapshot 5");
  EXPECT_LT(send->final->latency, 100ms);
  run_for(200ms);
  EXPECT_EQ(sum_statuses(&WorkerStatus::snapshot_read_count), 0U);
}

TEST_F(LocalReads, IsolatedSiteServesItsCopiesUpToMaxStaleness) {
  isolate_node(kFrankfurt);
  run_for(1s);
  EXPECT_EQ(read_snapshot(kFrankfurt, kLocal, {make_get(virginia_wallet_), make_get(singapore_wallet_)}),
            "snapshot 100 100");
  run_for(2s);
  EXPECT_EQ(read_snapshot(kFrankfurt, kLocal, {make_get(virginia_wallet_)}), "too_stale");
  EXPECT_EQ(read_snapshot(kFrankfurt, kLocal, {make_get(tokyo_wallet_)}), "no_replica");
  EXPECT_EQ(read_snapshot(kFrankfurt, kFresh), "no_leader");
}

TEST_F(LocalReads, ReadFailsOverWhenItsCopyCrashes) {
  const SendHandle send = submit_read(kTokyo, kLocal, {make_get(virginia_wallet_)});
  get_node(kOregon).crash_process();
  EXPECT_EQ(await_read(send), "snapshot 100");
  EXPECT_LT(send->final->latency, 1s);
  EXPECT_EQ(get_counters().snapshot_failovers, 1U);
}

TEST_F(LocalReads, FullDiskGetsClockEpochsOnlyWhileItsShardIsRead) {
  cluster_->set_disk_space(kOregon, DiskSpace::kFull);
  run_for(1s);
  const EpochIndex last_index = get_leader_status(kVirginia).last_index;
  run_for(5s);
  EXPECT_EQ(get_leader_status(kVirginia).last_index, last_index);
  EXPECT_EQ(read_snapshot(kOregon, kLocal, {make_get(virginia_wallet_)}), "snapshot 100");
}

TEST_F(LocalReads, CancelledReadLeavesItsReplica) {
  const SendHandle send = submit_read(kTokyo, {ReadMode::kLocal, UINT64_MAX}, {make_get(virginia_wallet_)});
  run_for(500ms);
  EXPECT_EQ(sum_statuses(&WorkerStatus::snapshot_read_count), 3U);
  cluster_->cancel_read(send);
  EXPECT_EQ(await_read(send), "cancelled");
  run_for(300ms);
  EXPECT_EQ(sum_statuses(&WorkerStatus::snapshot_read_count), 0U);
}

TEST_F(LocalReads, StoredRejectionHasAStampAndAToken) {
  const Operations overdraft = make_transfer(virginia_wallet_, tokyo_wallet_, 1000);
  const SendHandle first = submit_transaction(kVirginia, overdraft, "id");
  ASSERT_EQ(await_answer(first), "rejected below_min at 0");
  const SendHandle resend = submit_transaction(kTokyo, overdraft, "id");
  ASSERT_EQ(await_answer(resend), "rejected below_min at 0 (duplicate)");
  EXPECT_EQ(first->final->answer.verdict.stamp.clock, get_token(first));
  EXPECT_EQ(resend->final->answer.verdict.stamp, first->final->answer.verdict.stamp);
  EXPECT_GE(get_token(resend), get_token(first));
}

class SmallReadPool : public SnapshotReads {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.options.memory_limits.snapshot_read_bytes = size_t{64} << 10;
  }
};

TEST_F(SmallReadPool, WaitingReadsAreBoundedAndBlockNeitherWritesNorOtherShards) {
  std::vector<SendHandle> sends(1000);
  for (SendHandle& send : sends)
    send = submit_read(kVirginia, {ReadMode::kLocal, UINT64_MAX}, {make_get(virginia_wallet_)});
  EXPECT_EQ(await_read(sends.back()), "snapshot_memory");
  EXPECT_LT(sum_statuses(&WorkerStatus::snapshot_read_count), 300U);
  EXPECT_EQ(read_snapshot(kVirginia, kLocal, {make_get(oregon_wallet_)}), "snapshot 100");
  commit_write(kVirginia, {make_put(virginia_wallet_, 1)});
}

class ManyShards : public SnapshotReads {
 protected:
  static constexpr int kShardCount = 1280;

  void configure_cluster(ClusterSpec& spec) override { spec = make_cluster_spec(kSiteCount, 1, kShardCount); }
};

TEST_F(ManyShards, IdleShardsLogTheirClocksRarelyUnlessTheyAreRead) {
  const uint64_t epoch_count = get_counters().epochs_sealed;
  run_for(2s);
  EXPECT_NEAR(get_counters().epochs_sealed - epoch_count, 2 * kShardCount, 130);

  const auto submit_recent_read = [&](int /*index*/) {
    return submit_read(kOregon, {.mode = ReadMode::kLocal, .max_staleness_ms = 300},
                       {make_get(virginia_wallet_)});
  };
  EXPECT_EQ(await_read(submit_recent_read(0)), "snapshot 100");
  run_for(300ms);
  const std::vector<SendHandle> sends = run_sends(20, 200ms, submit_recent_read);
  EXPECT_THAT(await_answers(sends), Each("snapshot 100"));
  EXPECT_LT(get_max_latency(sends), 5ms);
}

TEST_F(FreshSnapshots, CoversACommitWhoseDeciderIsAheadOfTheOtherShards) {
  // Only the decision, which is late, would tell Virginia's shard the stamp.
  delay_link(kSingapore, kVirginia, 400ms);
  get_node(kSingapore).get_clock().set_wall_clock_offset(900ms);
  commit_write(kFrankfurt, make_transfer(virginia_wallet_, singapore_wallet_, 1));
  EXPECT_EQ(read_snapshot(kVirginia, kFresh, {make_get(virginia_wallet_)}), "snapshot 99");
}

TEST_F(FreshSnapshots, DeposedLeaderDoesNotChooseTheClock) {
  // Virginia keeps leading its shard, and still hears the leaders of all others.
  move_leader(kOregon, kTokyo);
  move_leader(kFrankfurt, kSingapore);
  get_node(kVirginia).get_clock().set_rate_percent(5);
  add_link_fault(
      {.senders = {kVirginia}, .receivers = {kOregon, kFrankfurt}, .is_bidirectional = true, .loss_rate = 1});
  ASSERT_EQ(execute_request(kTokyo, {make_put(virginia_wallet_, 5)}), "committed");
  ASSERT_EQ(get_status(kVirginia, kVirginia).role, Role::kLeader);
  const SendHandle send = submit_read(kVirginia, kFresh);
  run_for(3s);
  EXPECT_EQ(get_final_answer(send), "none");
  cluster_->heal_faults();
  move_leader(kOregon, kOregon);
  move_leader(kFrankfurt, kFrankfurt);
}

TEST_F(FreshSnapshots, SumIsExactBeyond64BitsThroughWritesAndACrash) {
  Operations puts;
  for (int index = 0; index < 500; ++index)
    puts.push_back(make_put(make_key(index % kSiteCount, fmt::format("account{}", index)), INT64_MAX));
  commit_write(kVirginia, puts);
  const uint64_t pin = pin_snapshot(kVirginia);
  int page_count = 0;
  const auto disturb_pass = [&] {
    submit_transaction(kVirginia, {make_add(tokyo_wallet_, 1), make_add(singapore_wallet_, 1)});
    // Oregon has the copy of Tokyo's shard that is nearest to Virginia.
    if (++page_count == 14) get_node(kOregon).crash_process();
  };
  EXPECT_EQ(sum_balances(kVirginia, pin, disturb_pass), "4611686018427387904000");
  EXPECT_GT(get_counters().snapshot_failovers, 0U);
  // The restarted node has lost its pins.
  cluster_->heal_faults();
  run_for(5s);
  EXPECT_EQ(sum_balances(kOregon, pin), "4611686018427387904000");
}

TEST_F(FreshSnapshots, PinLastsWhileItIsRenewed) {
  const uint64_t pin = pin_snapshot(kTokyo);
  for (int shard = 0; shard < kSiteCount; ++shard) {
    commit_write(shard, {make_add(make_key(shard, "wallet"), 1)});
    run_for(kPinLease / 2);
    EXPECT_EQ(read_snapshot(shard, {ReadMode::kPinned, pin}), "snapshot");
  }
  EXPECT_EQ(sum_balances(kFrankfurt, pin), "500");
  run_for(kPinLease + 1s);
  EXPECT_EQ(sum_statuses(&WorkerStatus::pin_count), 0U);
  EXPECT_EQ(sum_balances(kFrankfurt, pin), "snapshot_expired");
}

TEST_F(FreshSnapshots, PinsAreLimited) {
  const std::vector<SendHandle> sends =
      run_sends(kMaxPinCount + 1, 60ms, [&](int /*index*/) { return submit_read(kVirginia, kFresh); });
  EXPECT_EQ(await_read(sends[kMaxPinCount - 1]), "snapshot");
  EXPECT_EQ(await_read(sends[kMaxPinCount]), "snapshot_memory");
  run_for(kPinLease);
  EXPECT_EQ(sum_balances(kVirginia, pin_snapshot(kVirginia)), "500");
}

}  // namespace
}  // namespace tideline::sim
