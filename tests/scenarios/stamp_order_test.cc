// A snapshot is a prefix of the stamps' order, so it respects real time exactly if the stamps do.
#include "scenarios/snapshot_reads.h"

namespace tideline::sim {
namespace {

class StampOrder : public SnapshotReads {
 protected:
  // A client at `gateway` writes to `first`, and after the confirmation to `second`. Returns whether the
  // second stamp is higher.
  bool is_ordered(NodeId gateway, int first, int second) {
    SendHandle second_send;
    const std::string id = fmt::format("ordered-{}.", ++pair_count_);
    const Key first_key = make_key(first, "first");
    const SendHandle first_send = cluster_->submit_transaction(
        gateway, {.request_id = id, .operations = {make_put(first_key, 1)}}, [&](const Send& send) {
          if (send.final)
            second_send = submit_transaction(gateway, {make_put(make_key(second, "second"), 1)});
        });
    EXPECT_EQ(await_answer(first_send), "committed");
    EXPECT_EQ(await_answer(second_send), "committed");
    return get_token(first_send) < get_token(second_send);
  }
  SendHandle submit_with_token(NodeId gateway, const Operations& operations, uint64_t token) {
    const std::string id = fmt::format("ordered-{}.", ++pair_count_);
    return cluster_->submit_transaction(gateway,
                                        {.request_id = id, .operations = operations, .token_clock = token});
  }
  // Returns the clock of the stamp.
  uint64_t commit_with_token(NodeId gateway, const Operations& operations, uint64_t token) {
    const SendHandle send = submit_with_token(gateway, operations, token);
    EXPECT_EQ(await_answer(send), "committed");
    return send->final.value().answer.verdict.stamp.clock;
  }
  void expect_all_pairs_ordered() {
    for (int index = 0; index < kSiteCount * kSiteCount * kSiteCount; ++index) {
      const int gateway = index % kSiteCount;
      const int first = index / kSiteCount % kSiteCount;
      const int second = index / kSiteCount / kSiteCount;
      EXPECT_TRUE(is_ordered(gateway, first, second))
          << "gateway " << gateway << ", shards " << first << " and " << second;
    }
  }

  int pair_count_ = 0;
};

TEST_F(StampOrder, RespectsRealTimeUnderThePermittedClockError) {
  get_node(kVirginia).get_clock().set_wall_clock_offset(500ms);
  get_node(kTokyo).get_clock().set_wall_clock_offset(-450ms);
  run_for(1s);
  expect_all_pairs_ordered();
}

TEST_F(StampOrder, RespectsRealTimeUnderThePermittedClockErrorAndASlowLink) {
  get_node(kVirginia).get_clock().set_wall_clock_offset(800ms);
  run_for(1s);
  delay_link(kVirginia, kTokyo, 300ms);
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(is_ordered(kOregon, kVirginia, kTokyo));
}

TEST_F(StampOrder, RespectsRealTimeRightAfterAClockIsSet) {
  get_node(kVirginia).get_clock().set_wall_clock_offset(800ms);
  EXPECT_TRUE(is_ordered(kOregon, kVirginia, kOregon));
}

TEST_F(StampOrder, RespectsRealTimeWhileStampsAreAheadOfEveryWallClock) {
  set_wall_clock_offsets(1h);
  set_wall_clock_offsets(0h);
  expect_all_pairs_ordered();
}

// A client that is at both sites at once, as in a test on one machine.
TEST_F(StampOrder, RespectsRealTimeIfTheClientIsFasterThanTheNetwork) {
  get_node(kTokyo).get_clock().set_wall_clock_offset(500ms);
  run_for(1s);
  for (int count = 0; count < 10; ++count) {
    const uint64_t token = commit_write(kTokyo, {make_put(tokyo_wallet_, 1)});
    EXPECT_LT(token, commit_write(kFrankfurt, {make_put(frankfurt_wallet_, 1)}));
  }
}

TEST_F(StampOrder, RespectsRealTimeIfAClockIsSetWhileItsLinkIsSlow) {
  delay_link(kVirginia, kTokyo, 300ms);
  get_node(kVirginia).get_clock().set_wall_clock_offset(800ms);
  EXPECT_TRUE(is_ordered(kOregon, kVirginia, kTokyo));
}

TEST_F(StampOrder, RespectsRealTimeThroughOneGatewayIfNoAnnouncementReachesTheSecondLeader) {
  add_link_fault({.receivers = {kTokyo}, .lane = Lane::kControl, .delay = 200ms});
  get_node(kVirginia).get_clock().set_wall_clock_offset(800ms);
  EXPECT_TRUE(is_ordered(kOregon, kVirginia, kTokyo));
}

TEST_F(StampOrder, RespectsRealTimeThroughOneGatewayIfNoAnnouncementReachesIt) {
  add_link_fault({.senders = {kVirginia}, .lane = Lane::kControl, .delay = 200ms});
  get_node(kVirginia).get_clock().set_wall_clock_offset(800ms);
  EXPECT_TRUE(is_ordered(kTokyo, kVirginia, kSingapore));
}

TEST_F(StampOrder, RespectsRealTimeIfAClockIsSetAsItsLinkFails) {
  block_link(kVirginia, kTokyo);
  block_link(kTokyo, kVirginia);
  get_node(kVirginia).get_clock().set_wall_clock_offset(800ms);
  EXPECT_TRUE(is_ordered(kOregon, kVirginia, kTokyo));
}

TEST_F(StampOrder, RespectsRealTimeForAFastClientIfTheHighestClockIsNotHeard) {
  block_link(kVirginia, kSingapore);
  block_link(kSingapore, kVirginia);
  get_node(kVirginia).get_clock().set_wall_clock_offset(800ms);
  run_for(3s);
  for (int count = 0; count < 10; ++count) {
    const uint64_t token = commit_write(kVirginia, {make_put(virginia_wallet_, 1)});
    EXPECT_LT(token, commit_write(kSingapore, {make_put(singapore_wallet_, 1)}));
    run_for(230ms);
  }
}

// The client reaches Tokyo sooner than any message of a node can tell it of the step.
class StampOrderBehindSlowLinks : public StampOrder {
 protected:
  uint64_t commit_after_clock_step() {
    for (const Site site : {kVirginia, kOregon, kFrankfurt, kSingapore}) delay_link(site, kTokyo, 300ms);
    get_node(kVirginia).get_clock().set_wall_clock_offset(800ms);
    return commit_write(kVirginia, {make_put(virginia_wallet_, 1)});
  }
};

TEST_F(StampOrderBehindSlowLinks, WriteIsStampedAboveItsToken) {
  const uint64_t token = commit_after_clock_step();
  EXPECT_GT(commit_with_token(kTokyo, {make_put(tokyo_wallet_, 1)}, token), token);
}

// The remainder that docs/guarantees.md states. It also shows that the previous test needs its token.
TEST_F(StampOrderBehindSlowLinks, WriteWithoutTokenIsStampedLower) {
  const uint64_t token = commit_after_clock_step();
  EXPECT_LT(commit_with_token(kTokyo, {make_put(tokyo_wallet_, 1)}, /*token=*/0), token);
}

TEST_F(StampOrder, CrossShardWriteIsStampedAboveATokenThatNoNodeKnows) {
  const uint64_t token = commit_write(kTokyo, {make_put(tokyo_wallet_, 1)}) + Duration(2s).count();
  EXPECT_GT(commit_with_token(kTokyo, {make_put(tokyo_wallet_, 2), make_put(oregon_wallet_, 2)}, token),
            token);
}

TEST_F(StampOrder, KnownTokenDelaysNoWriteWhileStampsAreAheadOfEveryWallClock) {
  set_wall_clock_offsets(1h);
  set_wall_clock_offsets(0h);
  const uint64_t token = commit_write(kVirginia, {make_put(virginia_wallet_, 1)});
  const SendHandle send = submit_with_token(kVirginia, {make_put(oregon_wallet_, 1)}, token);
  EXPECT_EQ(await_answer(send), "committed");
  EXPECT_LT(get_max_latency({send}), 300ms);
}

TEST_F(StampOrder, ForgedTokenAdvancesNoClockAndDelaysNoOtherWrite) {
  for (const uint64_t lead_us : {uint64_t{5'000'000}, uint64_t{1} << 63}) {
    const uint64_t start_clock = commit_write(kTokyo, {make_put(tokyo_wallet_, 1)});
    const SendHandle forged_send =
        submit_with_token(kTokyo, {make_put(tokyo_wallet_, 2)}, start_clock + lead_us);
    run_for(10ms);
    EXPECT_LT(commit_write(kTokyo, {make_put(tokyo_wallet_, 3)}), start_clock + Duration(500ms).count());
    EXPECT_THAT(await_answer(forged_send), StartsWith("aborted"));
    EXPECT_EQ(read_values({tokyo_wallet_}), "3");
    EXPECT_LT(commit_write(kTokyo, {make_put(tokyo_wallet_, 4)}), start_clock + Duration(4s).count());
  }
}

}  // namespace
}  // namespace tideline::sim
