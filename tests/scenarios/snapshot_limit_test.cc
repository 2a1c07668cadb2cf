// Snapshot reads within the limits succeed, whatever they or other clients hold.
#include "scenarios/snapshot_reads.h"

namespace tideline::sim {
namespace {

class SmallestPools : public SnapshotReads {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.options.memory_limits.snapshot_read_bytes = size_t{1} << 20;
  }
  // Returns `count` gets of 15 kB on each of `shards`.
  Operations make_large_read(const std::vector<int>& shards, size_t count) {
    Operations gets;
    for (const int shard : shards) {
      const Key key = make_key(shard, "large");
      commit_write(shard, {make_put(key, std::string(15'000, 'x'))});
      gets.resize(gets.size() + count, make_get(key));
    }
    run_for(1s);
    return gets;
  }
};

TEST_F(SmallestPools, ReadOfOneShardIsNotRefusedForItsOwnResults) {
  const Operations gets = make_large_read({kVirginia}, 500);
  EXPECT_THAT(read_snapshot(kOregon, kLocal, gets).substr(0, 30), StartsWith("snapshot 'xxx"));
  EXPECT_THAT(read_snapshot(kOregon, kFresh, gets).substr(0, 30), StartsWith("snapshot 'xxx"));
}

TEST_F(SmallestPools, ReadOfSeveralShardsSucceedsOrIsRejectedWithOneCopyOfEach) {
  const Operations fitting_gets = make_large_read({kVirginia, kOregon, kTokyo}, 180);
  const Operations excessive_gets = make_large_read({kVirginia, kOregon, kTokyo}, 300);
  isolate_node(kOregon);
  run_for(2s);
  constexpr ReadOptions kOptions{.mode = ReadMode::kLocal, .max_staleness_ms = 60'000};
  EXPECT_THAT(read_snapshot(kOregon, kOptions, fitting_gets).substr(0, 30), StartsWith("snapshot 'xxx"));
  EXPECT_THAT(read_snapshot(kOregon, kOptions, excessive_gets), StartsWith("rejected result_too_large"));
}

using RepeatedKeys = SnapshotReads;

TEST_F(RepeatedKeys, CountOnceAndFailInTheOrderOfOperations) {
  const Key document = make_key(kVirginia, "document");
  commit_write(kVirginia, {make_put(document, std::string(kMaxValueBytes, 'x'))});
  Operations checks(kMaxOperationCount, {OperationKind::kCheckExists, document.partition, document.item});
  checks[100] = make_get(document);
  EXPECT_THAT(read_snapshot(kVirginia, kFresh, checks).substr(0, 30), StartsWith("snapshot 'xxx"));
  checks[300].kind = OperationKind::kCheckAbsent;
  EXPECT_EQ(read_snapshot(kVirginia, kFresh, checks), "rejected check_failed at 300");
  checks[200].item = "absent";
  EXPECT_EQ(read_snapshot(kVirginia, kFresh, checks), "rejected check_failed at 200");
}

using Pins = FreshSnapshots;

TEST_F(Pins, EveryGrantedPinIsReadableWhenAllSitesReachTheLimitTogether) {
  const std::vector<SendHandle> sends =
      run_sends(200, 11ms, [&](int index) { return submit_read(index % kSiteCount, kFresh, {}, index); });
  EXPECT_THAT(await_answers(sends), testing::Contains(StartsWith("aborted")));
  std::vector<SendHandle> pages;
  for (const SendHandle& send : sends) {
    for (ShardId shard = 0; shard < kSiteCount && get_token(send) != 0; ++shard) {
      pages.push_back(submit_read(
          send->gateway,
          {.mode = ReadMode::kPinned, .clock = get_token(send), .page = {PageKind::kSum, shard}}));
    }
  }
  EXPECT_GE(pages.size(), kMaxPinCount * kSiteCount);
  for (const SendHandle& page : pages) EXPECT_THAT(await_read(page), StartsWith("snapshot "));
}

TEST_F(Pins, ClientAtTheLimitDoesNotLockOthersOut) {
  const std::vector<SendHandle> sends =
      run_sends(kMaxPinCount + 1, 60ms, [&](int /*index*/) { return submit_read(kVirginia, kFresh, {}, 7); });
  EXPECT_EQ(await_read(sends.back()), "snapshot_memory");
  EXPECT_EQ(sum_balances(kTokyo, pin_snapshot(kTokyo)), "500");
  EXPECT_EQ(sum_balances(kVirginia, pin_snapshot(kVirginia)), "500");
}

class ShortRetention : public FreshSnapshots {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.disk.checkpoint_interval = 2s;
    spec.disk.version_retention = 0s;
  }
};

TEST_F(ShortRetention, PinIsNotExpiredWhileACopyCannotBeAsked) {
  const uint64_t pin = pin_snapshot(kVirginia);
  run_sends(30, 100ms,
            [&](int /*index*/) { return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)}); });
  get_node(kVirginia).crash_process();
  cluster_->heal_faults();
  run_for(3s);
  isolate_node(kVirginia);
  run_for(2s);
  EXPECT_EQ(sum_balances(kVirginia, pin), "no_replica");
  EXPECT_EQ(sum_balances(kOregon, pin), "500");
}

class RareCheckpoints : public ShortRetention {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    ShortRetention::configure_cluster(spec);
    spec.disk.checkpoint_interval = 20s;
  }
};

TEST_F(RareCheckpoints, IsolatedSiteReadsSeveralShardsAfterACheckpoint) {
  for (int count = 0; count < 200; ++count)
    schedule_task(count * 5ms, [&] { submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)}); });
  run_for(880ms);
  isolate_node(kOregon);
  run_for(45s);
  EXPECT_THAT(read_snapshot(kOregon, {.mode = ReadMode::kLocal, .max_staleness_ms = 60'000},
                            {make_get(virginia_wallet_), make_get(oregon_wallet_), make_get(tokyo_wallet_)}),
              StartsWith("snapshot "));
}

// A pin and its pages take less time than a heartbeat interval.
class NearbySites : public FreshSnapshots {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    for (std::vector<Duration>& round_trips : spec.round_trips) {
      for (Duration& round_trip : round_trips) round_trip /= 50;
    }
  }
};

TEST_F(NearbySites, PinRightAfterAJumpOfTheClocksIsReadable) {
  for (int jump_count = 1; jump_count <= 20; ++jump_count) {
    for (const NodeId node : {kFrankfurt, kTokyo, kSingapore})
      get_node(node).get_clock().set_wall_clock_offset(jump_count * 30s);
    run_for(jump_count * 10ms);
    ASSERT_EQ(sum_balances(kVirginia, pin_snapshot(kVirginia)), "500") << "after jump " << jump_count;
    run_for(2s);
  }
}

}  // namespace
}  // namespace tideline::sim
