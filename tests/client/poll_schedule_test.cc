#include "client/poll_schedule.h"

#include <gtest/gtest.h>

namespace tideline::client {
namespace {

using namespace std::chrono_literals;

struct Load {
  Clock::duration batch_interval = 400us;
  // The node answers this often.
  Clock::duration tick_period;
  Clock::duration request_interval = 25us;
  Clock::duration wake_delay = 50us;
};

struct PollStatistics {
  double polls_per_tick = 0;
  Clock::duration mean_answer_delay{};
  Clock::duration max_pause{};
};

// Runs a schedule for 2 s, and measures the second half.
PollStatistics simulate_polls(const Load& load) {
  PollSchedule schedule(load.batch_interval);
  const Clock::time_point start = Clock::time_point() + 1h;
  Clock::time_point now = start;
  Clock::time_point next_tick = start;
  PollStatistics statistics;
  int poll_count = 0;
  int tick_count = 0;
  for (size_t request_count = 2; now < start + 2s; ++poll_count) {
    if (now < start + 1s) {
      statistics = {};
      poll_count = tick_count = 0;
    }
    const Clock::duration pause = schedule.plan_poll(now, request_count, now) - now;
    statistics.max_pause = std::max(statistics.max_pause, pause);
    now += pause + load.wake_delay;
    request_count = (pause + load.wake_delay) / load.request_interval;
    schedule.record_poll(now, /*has_answers=*/next_tick <= now);
    for (; next_tick <= now; next_tick += load.tick_period, ++tick_count)
      statistics.mean_answer_delay += now - next_tick;
  }
  statistics.mean_answer_delay /= tick_count;
  statistics.polls_per_tick = static_cast<double>(poll_count) / tick_count;
  return statistics;
}

TEST(PollScheduleTest, SleepsThroughMostOfLongTickWithoutDelayingAnswers) {
  const PollStatistics statistics = simulate_polls({.tick_period = 2400us});
  EXPECT_LT(statistics.polls_per_tick, 5);
  EXPECT_LT(statistics.mean_answer_delay, 200us);
}

TEST(PollScheduleTest, KeepsShortPausesIfAnswersAreContinuousOrRare) {
  EXPECT_EQ(simulate_polls({.tick_period = 100us}).max_pause, 200us);
  EXPECT_EQ(simulate_polls({.tick_period = 70ms}).max_pause, 200us);
}

TEST(PollScheduleTest, WaitForCoreLengthensPauseOnlyOfSmallBatches) {
  const PollStatistics statistics = simulate_polls({.tick_period = 100us, .wake_delay = 300us});
  EXPECT_GE(statistics.max_pause, 1500us);
  EXPECT_LE(statistics.max_pause, 1600us);
  EXPECT_LT(simulate_polls({.tick_period = 100us, .request_interval = 2us, .wake_delay = 300us}).max_pause,
            400us);
}

TEST(PollScheduleTest, BatchIntervalBoundsPause) {
  for (const Clock::duration interval : {0us, 50us}) {
    EXPECT_LE(
        simulate_polls({.batch_interval = interval, .tick_period = 2400us, .wake_delay = 1ms}).max_pause,
        4 * interval);
  }
}

}  // namespace
}  // namespace tideline::client
