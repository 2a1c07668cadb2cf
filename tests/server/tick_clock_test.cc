#include "server/runtime/tick_clock.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr Time kStartTime(1h);
constexpr Duration kPeriod = 600us;

class TickClockTest : public testing::Test {
 protected:
  // Runs a thread on each core at every tick for a second, for `percent` of each period.
  void run_ticks(int percent) { run_ticks(clock_, kCoreCount, percent); }
  void run_ticks(TickClock& clock, int thread_count, int percent, int overhead_percent = 0) {
    for (const Time end = now_ + 1s; now_ < end;) {
      const Time tick = clock.join_next_tick(now_).time;
      for (int index = 1; index < thread_count; ++index) ASSERT_EQ(clock.join_next_tick(now_).time, tick);
      const Duration period = clock.get_period();
      now_ = tick + period * percent / 100;
      for (int index = 0; index < thread_count; ++index)
        clock.finish_iteration(tick, tick, now_, period * overhead_percent / 100);
    }
  }

  static constexpr int kCoreCount = TickClock::kSaturatedCoreCount;
  TickClock clock_{kPeriod, kCoreCount};
  Time now_ = kStartTime;
};

TEST_F(TickClockTest, InputsAreReadShortlyBeforeEachTick) {
  const Time tick = clock_.join_next_tick(kStartTime).time;
  const Time input_time = clock_.get_next_input_time(kStartTime + 1us);
  EXPECT_GT(input_time, tick - kPeriod / 2);
  EXPECT_LT(input_time, tick);
  EXPECT_EQ(clock_.get_next_input_time(input_time), input_time + kPeriod);
  // A late wake-up does not move the ticks.
  EXPECT_EQ(clock_.join_next_tick(tick + 100us).time, tick + kPeriod);
}

TEST_F(TickClockTest, FirstThreadOfATickPollsBeforeTheOthersWake) {
  const TickClock::Tick first = clock_.join_next_tick(kStartTime);
  const TickClock::Tick second = clock_.join_next_tick(kStartTime);
  EXPECT_EQ(first.wakeup_time, first.time);
  EXPECT_GT(second.wakeup_time, first.time);
  EXPECT_GT(clock_.try_start_poll(/*is_in_tick=*/true, first.wakeup_time), first.time + 2 * kPeriod);
  EXPECT_FALSE(clock_.try_start_poll(/*is_in_tick=*/true, second.wakeup_time));
  EXPECT_FALSE(clock_.try_start_poll(/*is_in_tick=*/false, first.time + kPeriod - 1us));
  EXPECT_TRUE(clock_.try_start_poll(/*is_in_tick=*/false, first.time + kPeriod));
}

TEST_F(TickClockTest, OnlyTheLastThreadOfATickFlushes) {
  const Time tick = clock_.join_next_tick(kStartTime).time;
  ASSERT_EQ(clock_.join_next_tick(kStartTime + 100us).time, tick);
  EXPECT_FALSE(clock_.finish_iteration(tick, tick, tick + 100us).is_due);
  const TickClock::Flush flush = clock_.finish_iteration(tick, tick, tick + 200us);
  EXPECT_TRUE(flush.is_due);
  EXPECT_GT(flush.next_deadline, tick + 200us + kPeriod);
  EXPECT_LE(flush.next_deadline, tick + 200us + 2 * kPeriod);
}

TEST_F(TickClockTest, LaterTicksDoNotWaitForASlowThread) {
  const Time first_tick = clock_.join_next_tick(kStartTime).time;
  clock_.join_next_tick(kStartTime);
  EXPECT_FALSE(clock_.finish_iteration(first_tick, first_tick, first_tick + 100us).is_due);
  const Time second_tick = clock_.join_next_tick(first_tick + 100us).time;
  EXPECT_TRUE(clock_.finish_iteration(second_tick, second_tick, second_tick + 100us).is_due);
}

TEST_F(TickClockTest, IterationsOutsideTheTicksFlushAtOnceUntilTheyAreFrequent) {
  const TickClock::Flush flush = clock_.finish_iteration(std::nullopt, kStartTime, kStartTime);
  EXPECT_TRUE(flush.is_due);
  EXPECT_LE(flush.next_deadline, kStartTime);
  int flush_count = 0;
  for (Time now = kStartTime; now < kStartTime + 100 * kPeriod; now += 50us)
    flush_count += clock_.finish_iteration(std::nullopt, now, now).is_due;
  EXPECT_NEAR(flush_count, 100, 10);
}

TEST_F(TickClockTest, NodeCountRaisesOnlyTheShortestPeriod) {
  for (const auto& [node_count, factor] : {std::pair(20, 2), std::pair(1000, TickClock::kMaxPeriodFactor)}) {
    clock_.set_node_count(node_count);
    run_ticks(10);
    EXPECT_NEAR(clock_.get_period().count(), factor * kPeriod.count(), 1);
    run_ticks(90);
    EXPECT_NEAR(clock_.get_period().count(), TickClock::kMaxPeriodFactor * kPeriod.count(), 1);
  }
  clock_.set_node_count(3);
  run_ticks(10);
  EXPECT_EQ(clock_.get_period(), kPeriod);
}

TEST_F(TickClockTest, PeriodFollowsTheUtilization) {
  run_ticks(30);
  EXPECT_EQ(clock_.get_period(), kPeriod);
  run_ticks(60);
  EXPECT_GT(clock_.get_period(), kPeriod * 3 / 2);
  EXPECT_LT(clock_.get_period(), kPeriod * 3);
  run_ticks(95);
  EXPECT_GT(clock_.get_period(), kPeriod * 3);
  EXPECT_LE(clock_.get_period(), kPeriod * TickClock::kMaxPeriodFactor);
  run_ticks(10);
  EXPECT_EQ(clock_.get_period(), kPeriod);
}

TEST_F(TickClockTest, PeriodOfASmallNodeGrowsFurtherWhileItsThreadsHardlySleep) {
  const Duration max_period = kPeriod * TickClock::kMaxPeriodFactor;
  for (const int core_count : {1, 2}) {
    TickClock clock(kPeriod, core_count);
    run_ticks(clock, core_count, 75);
    EXPECT_LE(clock.get_period(), max_period);
    run_ticks(clock, core_count, 82, /*overhead_percent=*/15);
    EXPECT_NEAR(clock.get_period().count(), (max_period * kCoreCount / core_count).count(), 10);
    run_ticks(clock, core_count, 10);
    EXPECT_EQ(clock.get_period(), kPeriod);
  }
}

TEST_F(TickClockTest, OnePauseDoesNotSaturateASmallNode) {
  TickClock clock(kPeriod, 1);
  run_ticks(clock, 1, 10);
  clock.finish_iteration(std::nullopt, now_, now_ + 2s);
  EXPECT_LE(clock.get_period(), kPeriod * TickClock::kMaxPeriodFactor);
}

}  // namespace
}  // namespace tideline
