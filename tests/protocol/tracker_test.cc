#include "protocol/durability/tracker.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

struct RecordingWaiter final : DurabilityWaiter {
  void on_settled(Durability durability) override { result = durability; }
  Durability result = Durability::kPending;
};

TEST(DurabilityTracker, WatermarkNeedsTwoPublicationsInOneTerm) {
  DurabilityTracker tracker(1);
  tracker.record_publication(0, {0, 2, 9});
  tracker.record_publication(1, {0, 1, 9});
  EXPECT_EQ(tracker.classify_position({0, 2, 1}), Durability::kPending);
  tracker.record_publication(2, {0, 2, 7});
  EXPECT_EQ(tracker.classify_position({0, 2, 7}), Durability::kDurable);
  EXPECT_EQ(tracker.classify_position({0, 2, 8}), Durability::kPending);
}

TEST(DurabilityTracker, CutTableTakesEffectWithItsTermsFirstDurableEpoch) {
  DurabilityTracker tracker(1);
  tracker.record_cut_table(0, {3, {{1, 5}}}, false);
  EXPECT_EQ(tracker.classify_position({0, 1, 6}), Durability::kPending);
  tracker.record_watermark({0, 3, 6});
  EXPECT_EQ(tracker.classify_position({0, 1, 5}), Durability::kDurable);
  EXPECT_EQ(tracker.classify_position({0, 1, 6}), Durability::kLost);
  EXPECT_EQ(tracker.classify_position({0, 2, 1}), Durability::kLost);
}

TEST(DurabilityTracker, EarlierFinalTableDoesNotReplaceAnAnnouncedOne) {
  DurabilityTracker tracker(1);
  tracker.record_cut_table(0, {2, {{1, 5}}}, false);
  tracker.record_cut_table(0, {1, {}}, true);
  tracker.record_watermark({0, 2, 6});
  EXPECT_EQ(tracker.classify_position({0, 1, 5}), Durability::kDurable);
}

TEST(DurabilityTracker, LossOfAnyEntrySettlesAWaiterAtOnce) {
  DurabilityTracker tracker(2);
  RecordingWaiter waiter;
  waiter.dependencies.add_position({0, 1, 4});
  waiter.dependencies.add_position({1, 1, 4});
  tracker.watch_dependencies(waiter);
  tracker.record_cut_table(1, {2, {{1, 3}}}, true);
  tracker.notify_waiters(Time());
  EXPECT_EQ(waiter.result, Durability::kLost);
}

}  // namespace
}  // namespace tideline
