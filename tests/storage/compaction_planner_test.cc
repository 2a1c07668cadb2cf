#include "storage/store/compaction_planner.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;
using enum CompactionPlan::Kind;

constexpr uint64_t kRunBytes = uint64_t{1} << 30;

class CompactionPlannerTest : public ::testing::Test {
 protected:
  CompactionPlannerTest() { set_run_count(3); }

  void set_run_count(size_t run_count) {
    summary_.runs.assign(run_count, {kRunBytes, "a", "z"});
    summary_.garbage.total_bytes = run_count * kRunBytes;
  }
  CompactionPlan plan_compaction(uint64_t available_bytes = UINT64_MAX) const {
    return planner_.plan_compaction(summary_, now_, [&](uint64_t output_bytes) {
      return output_bytes <= available_bytes ? SpaceLedger::Result::kGranted : refusal_;
    });
  }
  // The pass takes a second.
  void run_purge(const PurgeOutcome& outcome) {
    ASSERT_EQ(plan_compaction(kRunBytes).kind, kPurge);
    schedule_.record_start();
    now_ += 1s;
    schedule_.record_end(outcome, now_ - 1s, now_);
  }

  CompactionPlanner::TimePoint now_;
  CompactionPlanner planner_{kItemFamily, /*jitter=*/0, now_};
  PurgeSchedule& schedule_ = planner_.get_purge_schedule();
  FamilySummary summary_{.garbage = {.is_idle = true}};
  SpaceLedger::Result refusal_ = SpaceLedger::Result::kNoSpace;
};

TEST_F(CompactionPlannerTest, GarbageIsMergedOnlyIfTheWholeInputFits) {
  EXPECT_EQ(plan_compaction().kind, kNone);
  summary_.garbage.garbage_bytes = 2 * kRunBytes;
  EXPECT_EQ(plan_compaction(3 * kRunBytes).kind, kFullMerge);
  EXPECT_EQ(plan_compaction(3 * kRunBytes - 1).kind, kPurge);
}

TEST_F(CompactionPlannerTest, ALowDiskCausesOnePurgeForEachChangeWhateverTheSamplesSay) {
  summary_.garbage.is_disk_low = true;
  run_purge({.has_removed_rows = true});
  EXPECT_EQ(plan_compaction().kind, kNone);
  schedule_.record_change();
  run_purge({});
  schedule_.record_change();
  now_ += 9s;
  EXPECT_EQ(plan_compaction().kind, kNone);
  now_ += 1s;
  EXPECT_EQ(plan_compaction().kind, kPurge);
}

TEST_F(CompactionPlannerTest, AFamilyThatHasChangedIsPurgedWeekly) {
  now_ += PurgeSchedule::kPeriod;
  run_purge({});
  now_ += 2 * PurgeSchedule::kPeriod;
  EXPECT_EQ(plan_compaction().kind, kNone);
  schedule_.record_change();
  run_purge({});
  schedule_.record_change();
  now_ += PurgeSchedule::kPeriod - 1s;
  EXPECT_EQ(plan_compaction().kind, kNone);
}

TEST_F(CompactionPlannerTest, AnInterruptedPurgeResumesAfterTheMergeAndThenRemovesItsTombstones) {
  now_ += PurgeSchedule::kPeriod;
  run_purge({.has_removed_rows = true, .has_kept_tombstones = true, .next_key = "m"});
  set_run_count(8);
  EXPECT_EQ(plan_compaction().kind, kTieringMerge);
  set_run_count(2);
  EXPECT_EQ(plan_compaction().purge.begin_key, "m");
  run_purge({});
  EXPECT_EQ(plan_compaction().purge.begin_key, "");
  run_purge({.has_removed_rows = true});
  EXPECT_EQ(plan_compaction().kind, kNone);
}

TEST_F(CompactionPlannerTest, APurgeThatLackedSpaceIsRepeatedOnlyWithThatSpace) {
  summary_.garbage.is_disk_low = true;
  run_purge({.required_bytes = 1000});
  now_ += 1h;
  EXPECT_EQ(plan_compaction(999).kind, kNone);
  EXPECT_TRUE(plan_compaction(999).lacks_space);
  EXPECT_EQ(plan_compaction(1000).kind, kPurge);
}

TEST_F(CompactionPlannerTest, SlowScansCauseAnExhaustivePurgeOfAnUnchangedFamily) {
  summary_.garbage.is_disk_low = true;
  EXPECT_FALSE(plan_compaction().purge.is_exhaustive);
  run_purge({.has_removed_rows = true});
  summary_.garbage.skipped_tombstone_count = 4 * kRunBytes;
  EXPECT_TRUE(plan_compaction(kRunBytes).purge.is_exhaustive);
}

TEST_F(CompactionPlannerTest, EachWindowWhoseOutputDoesNotFitIsAttemptedOnce) {
  set_run_count(8);
  for (const size_t run_count : {8, 4, 2}) {
    const CompactionPlan plan = plan_compaction(8 * kRunBytes);
    ASSERT_EQ(plan.window.run_count, run_count);
    planner_.record_overflow(plan.window, run_count * kRunBytes, 9 * kRunBytes, now_, now_ + 1s);
    now_ += 1h;
  }
  EXPECT_EQ(plan_compaction(8 * kRunBytes).kind, kNone);
  EXPECT_EQ(plan_compaction(9 * kRunBytes).window.run_count, 8U);
}

TEST_F(CompactionPlannerTest, AMergeThatWaitsForOtherWritersStaysOverdue) {
  set_run_count(10);
  refusal_ = SpaceLedger::Result::kWaitForOthers;
  const CompactionPlan plan = plan_compaction(5 * kRunBytes);
  EXPECT_EQ(plan.kind, kNone);
  EXPECT_EQ(plan.window.overdue_run_count, 2U);
}

}  // namespace
}  // namespace tideline
