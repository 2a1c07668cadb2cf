#include "scenarios/snapshot_reads.h"

namespace tideline::sim {
namespace {

class Staleness : public SnapshotReads {
 protected:
  std::string read_wallet(NodeId gateway, uint32_t max_staleness_ms) {
    return read_snapshot(gateway, {.mode = ReadMode::kLocal, .max_staleness_ms = max_staleness_ms},
                         {make_get(virginia_wallet_)});
  }
  // Isolates Oregon, and confirms a write that it lacks.
  void write_without_oregon() {
    isolate_node(kOregon);
    commit_write(kVirginia, {make_put(virginia_wallet_, 5)});
  }
};

TEST_F(Staleness, HoldsIfAnotherSiteIsAheadWithinThePermittedError) {
  get_node(kSingapore).get_clock().set_wall_clock_offset(800ms);
  run_for(2s);
  write_without_oregon();
  run_for(250ms);
  EXPECT_EQ(read_wallet(kOregon, 1000), "snapshot 100");
  EXPECT_EQ(read_wallet(kOregon, 200), "too_stale");
}

TEST_F(Staleness, HoldsWhileStampsAreAheadOfEveryWallClock) {
  set_wall_clock_offsets(1h);
  set_wall_clock_offsets(0h);
  write_without_oregon();
  run_for(3s);
  EXPECT_EQ(read_wallet(kOregon, 4000), "snapshot 100");
  EXPECT_EQ(read_wallet(kOregon, 2000), "too_stale");
}

class StalenessWithWorkers : public Staleness {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    Staleness::configure_cluster(spec);
    spec.worker_counts.assign(kSiteCount, 3);
  }
  // Of the shards with a copy in Tokyo, that of Oregon stalls, and that of Tokyo continues to write
  // checkpoints.
  void write_in_minority() {
    for (const NodeId node : {kTokyo, kSingapore}) {
      for (const NodeId peer : {kVirginia, kOregon, kFrankfurt}) {
        block_link(node, peer);
        block_link(peer, node);
      }
    }
    run_for(200ms);
    run_sends(100, 100ms, [&](int) { return submit_transaction(kTokyo, {make_add(tokyo_wallet_, 1)}); });
    run_for(1s);
  }
};

TEST_F(StalenessWithWorkers, MinorityServesALiveAndAStalledShardTogether) {
  write_in_minority();
  ASSERT_EQ(read_snapshot(kTokyo, {.mode = ReadMode::kLocal}, {make_get(tokyo_wallet_)}), "snapshot 200");
  for (const NodeId gateway : {kTokyo, kSingapore}) {
    EXPECT_EQ(read_snapshot(gateway, {.mode = ReadMode::kLocal, .max_staleness_ms = 60'000},
                            {make_get(tokyo_wallet_), make_get(oregon_wallet_)}),
              "snapshot 100 100");
  }
}

// Every checkpoint drops the earlier versions, as on a node whose write buffers exceed their budget.
class StalenessWithEviction : public StalenessWithWorkers {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    StalenessWithWorkers::configure_cluster(spec);
    spec.disk.version_eviction_rate = 1;
  }
};

// Known issue 231. With a fix, the last read returns "snapshot 100 100".
TEST_F(StalenessWithEviction, ExpectedFailureOfAReadOfALiveAndAStalledShard) {
  write_in_minority();
  const ReadOptions options{.mode = ReadMode::kLocal, .max_staleness_ms = 60'000};
  ASSERT_EQ(read_snapshot(kTokyo, options, {make_get(tokyo_wallet_)}), "snapshot 200");
  ASSERT_EQ(read_snapshot(kTokyo, options, {make_get(oregon_wallet_)}), "snapshot 100");
  EXPECT_EQ(read_snapshot(kTokyo, options, {make_get(tokyo_wallet_), make_get(oregon_wallet_)}), "too_stale");
}

TEST_F(Staleness, HoldsAcrossASuspend) {
  write_without_oregon();
  SimulatedNode& oregon = get_node(kOregon);
  oregon.set_paused(true);
  oregon.get_clock().set_rate_percent(1);
  run_for(10s);
  oregon.get_clock().set_rate_percent(100);
  oregon.set_paused(false);
  EXPECT_EQ(read_wallet(kOregon, 12'000), "snapshot 100");
  EXPECT_EQ(read_wallet(kOregon, 2000), "too_stale");
}

TEST_F(Staleness, IsolatedSiteServesWithinTheBoundWhateverItsWallClockDoes) {
  write_without_oregon();
  for (const Duration offset : std::initializer_list<Duration>{900ms, 1h, -1h}) {
    get_node(kOregon).get_clock().set_wall_clock_offset(offset);
    EXPECT_EQ(read_wallet(kOregon, 700), "snapshot 100");
  }
}

TEST_F(Staleness, DeposedLeaderCannotShowItsAge) {
  // The slow clock keeps it from stepping down.
  get_node(kVirginia).get_clock().set_rate_percent(5);
  isolate_node(kVirginia);
  ASSERT_EQ(execute_request(kOregon, {make_put(virginia_wallet_, 5)}), "committed");
  run_for(1s);
  ASSERT_EQ(get_status(kVirginia, kVirginia).role, Role::kLeader);
  const SendHandle send = submit_read(kVirginia, {.mode = ReadMode::kLocal, .max_staleness_ms = 900},
                                      {make_get(virginia_wallet_)});
  run_for(100ms);
  get_node(kVirginia).get_clock().set_rate_percent(100);
  EXPECT_EQ(await_read(send), "too_stale");
}

TEST_F(Staleness, ReadWaitsForTheDecisionOfAConfirmedTransferWhileTheClocksStandStill) {
  set_wall_clock_offsets(1h);
  set_wall_clock_offsets(0h);
  run_for(1s);
  delay_link(kSingapore, kVirginia, 400ms);
  commit_write(kFrankfurt, make_transfer(virginia_wallet_, singapore_wallet_, 1));
  run_for(2ms);
  EXPECT_EQ(read_wallet(kVirginia, 1), "snapshot 99");
}

TEST_F(Staleness, IsolatedSiteServesAShardThatHasLoggedNoClockForLackOfDiskSpace) {
  cluster_->set_disk_space(kOregon, DiskSpace::kFull);
  run_for(8s);
  isolate_node(kVirginia);
  EXPECT_EQ(read_wallet(kVirginia, 6000), "snapshot 100");
  run_for(6s);
  EXPECT_EQ(read_wallet(kVirginia, 6000), "too_stale");
}

TEST_F(Staleness, IsolatedSiteServesSeveralShardsThatAreShortOfDiskSpace) {
  for (const DiskSpace space : {DiskSpace::kLow, DiskSpace::kExhausted}) {
    cluster_->set_disk_space(kOregon, space);
    run_for(8s);
    const LinkFaultId fault = isolate_node(kVirginia);
    run_for(4s);
    EXPECT_EQ(read_snapshot(kVirginia, {.mode = ReadMode::kLocal, .max_staleness_ms = 6000},
                            {make_get(virginia_wallet_), make_get(oregon_wallet_)}),
              "snapshot 100 100");
    remove_link_fault(fault);
    run_for(8s);
  }
}

}  // namespace
}  // namespace tideline::sim
