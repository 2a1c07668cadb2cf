// A snapshot is a prefix of the stamps' order, so it respects real time exactly if the stamps do.
#include <gtest/gtest-spi.h>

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

// A known issue: the client reaches Tokyo sooner than any message of a node can tell it of the step.
TEST_F(StampOrder, ExpectedFailureIfAClockIsSetWhileAllLinksToALeaderAreSlow) {
  for (const Site site : {kVirginia, kOregon, kFrankfurt, kSingapore}) delay_link(site, kTokyo, 300ms);
  get_node(kVirginia).get_clock().set_wall_clock_offset(800ms);
  const uint64_t token = commit_write(kVirginia, {make_put(virginia_wallet_, 1)});
  const bool is_pair_ordered = token < commit_write(kTokyo, {make_put(tokyo_wallet_, 1)});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_pair_ordered), "is_pair_ordered");
}

}  // namespace
}  // namespace tideline::sim
