#include "protocol/snapshot/age_tracker.h"

#include <gtest/gtest.h>

#include <set>

#include "base/elapsed_clock.h"
#include "protocol/records/epoch_builder.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

class AgeTrackerTest : public testing::Test {
 protected:
  AgeTrackerTest() { builder_.resume_from_state(state_); }

  void apply_epoch(uint64_t clock) {
    builder_.advance_clock(clock);
    const Epoch epoch = builder_.seal_epoch(0);
    ASSERT_TRUE(state_.apply_epoch(
        epoch, [](const RowKey&, const Value&, const RowVersion&) {}, [] {}));
    tracker_.advance_bounds(epoch.index, state_, state_.take_lowest_committed_prepare());
  }

  LogState state_;
  EpochBuilder builder_{{0, 1, 1}, {}};
  AgeTracker tracker_;
};

TEST_F(AgeTrackerTest, ProofCountsOnceItsEpochIsApplied) {
  tracker_.add_proof(5s, 2, 0);
  apply_epoch(100);
  EXPECT_EQ(tracker_.find_bound(0s), nullptr);
  apply_epoch(200);
  EXPECT_EQ(tracker_.find_bound(5s)->clock, 200U);
  EXPECT_EQ(tracker_.find_bound(5s + 1us), nullptr);
}

TEST_F(AgeTrackerTest, CommitOfAPrepareRaisesOnlyTheBoundsThatFollowThePrepare) {
  tracker_.add_proof(1s, 1, 0);
  apply_epoch(100);
  const RecordId prepare = builder_.open_record(PrepareRecord{});
  tracker_.add_proof(2s, 2, 0);
  apply_epoch(200);
  builder_.open_record(WritesRecord{.prepare = prepare});
  apply_epoch(900);
  EXPECT_EQ(tracker_.find_bound(1s)->clock, 100U);
  EXPECT_EQ(tracker_.find_bound(2s)->clock, 900U);
}

TEST_F(AgeTrackerTest, NewerProofReplacesAnIndexOrAClockThatIsNeverReached) {
  tracker_.add_proof(1s, 1, 9000);
  tracker_.add_proof(2s, 50, 0);
  apply_epoch(100);
  tracker_.add_proof(3s, 2, 0);
  apply_epoch(200);
  EXPECT_EQ(tracker_.find_bound(1s)->shared_clock, 200U);
  EXPECT_EQ(tracker_.get_newest_time(), 3s);
}

TEST_F(AgeTrackerTest, AnHourNeedsFewBoundsAndEachIsWithinAnEighthOfItsAge) {
  for (Duration time = 100ms; time <= 1h; time += 100ms) {
    tracker_.add_proof(time, 0, 0);
    tracker_.advance_bounds(0, state_, UINT64_MAX);
  }
  std::set<const AgeBound*> bounds;
  for (Duration time = 100ms; time <= 1h; time += 100ms) {
    const AgeBound* bound = *bounds.insert(tracker_.find_bound(time)).first;
    ASSERT_LE(bound->time - time, (1h - time) / 8);
  }
  EXPECT_LT(bounds.size(), 150U);
}

TEST(ElapsedClock, CountsASuspendAndIgnoresASlowedBootClock) {
  ElapsedClock clock;
  const Duration start = clock.advance_time(100s, 7s);
  const Duration after_suspend = clock.advance_time(111s, 8s);
  const Duration after_slew = clock.advance_time(120s, 18s);
  EXPECT_EQ(after_suspend - start, 11s + 5500us);
  EXPECT_EQ(after_slew - after_suspend, 10s + 5ms);
}

}  // namespace
}  // namespace tideline
