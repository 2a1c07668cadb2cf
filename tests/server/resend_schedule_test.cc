#include "server/frontend/resend_schedule.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr Time kNow = Time() + 1h;

TEST(ResendScheduleTest, SchedulesOnlyConflictsRollbacksAndLeaderChanges) {
  ResendSchedule schedule(1);
  std::vector<Cause> scheduled_causes;
  for (size_t index = 0; index < kCauseCount; ++index) {
    const auto cause = static_cast<Cause>(index);
    if (schedule.try_schedule({.cause = cause}, 1, kNow + 1s, kNow)) scheduled_causes.push_back(cause);
  }
  EXPECT_THAT(scheduled_causes,
              testing::ElementsAre(Cause::kDependencyLost, Cause::kLockConflict, Cause::kLockTimeout,
                                   Cause::kDependencyTimeout, Cause::kLeaderChanged));
}

TEST(ResendScheduleTest, BackoffGrowsToItsLimitAndEndsAtTheDeadline) {
  ResendSchedule schedule(1);
  EXPECT_FALSE(schedule.try_schedule({1, Cause::kLockConflict}, 1000, kNow + 60ms, kNow));
  EXPECT_TRUE(schedule.try_schedule({2, Cause::kLockConflict}, 1000, kNow + 1s, kNow));
  EXPECT_TRUE(schedule.try_schedule({3, Cause::kLockConflict}, 1, kNow + 60ms, kNow));
  EXPECT_FALSE(schedule.take_due_resend(kNow));
  EXPECT_EQ(schedule.take_due_resend(kNow + 2ms).value().slot, 3);
  EXPECT_THAT(schedule.get_next_time(), AllOf(Ge(kNow + 64ms), Le(kNow + 256ms)));
  EXPECT_EQ(schedule.take_due_resend(Time::max()).value().slot, 2);
  EXPECT_FALSE(schedule.take_due_resend(Time::max()));
}

TEST(ResendScheduleTest, RetryHintFollowsTheRateOfRefusals) {
  ResendSchedule schedule(1);
  EXPECT_THAT(schedule.draw_retry_after_ms(Cause::kNoLeader, kNow), AllOf(Ge(1), Le(25)));
  for (int count = 0; count < 10'000; ++count) schedule.draw_retry_after_ms(Cause::kWorkerQueue, kNow);
  EXPECT_THAT(schedule.draw_retry_after_ms(Cause::kWorkerQueue, kNow), AllOf(Ge(251), Le(275)));
  EXPECT_THAT(schedule.draw_retry_after_ms(Cause::kWorkerQueue, kNow + 1s), AllOf(Ge(51), Le(75)));
}

}  // namespace
}  // namespace tideline
