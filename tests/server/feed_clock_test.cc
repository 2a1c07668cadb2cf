#include "server/runtime/feed_clock.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;

class FeedClockTest : public testing::Test {
 protected:
  uint64_t get_trailing_clock() const { return (now_.time_since_epoch() + offset_).count(); }

  void advance_time(Duration duration, Duration step = 0s) {
    now_ += duration;
    offset_ += step;
    clock_.record_trailing_clock(now_, get_trailing_clock());
  }

  // Returns the FeedRequest.start_time of a call at `call_time`.
  Duration compute_start_time(Time call_time) {
    const FeedClockReading reading = clock_.read_clock(now_, get_trailing_clock());
    EXPECT_LE(reading.clock_steps.size(), FeedClock::kMaxStepCount);
    Duration start_time = Duration(reading.node_time) - (now_ - call_time);
    for (const auto& [age, size] : reading.clock_steps) start_time -= age <= now_ - call_time ? size : 0s;
    return start_time;
  }

  FeedClock clock_;
  Time now_{1h};
  Duration offset_ = 1000h;
};

TEST_F(FeedClockTest, StepDuringAPauseOfTheNodeMovesOnlyLaterCalls) {
  advance_time(0s);
  const Time call_time = now_ + 5s;
  const Duration call_clock = Duration(get_trailing_clock()) + 5s;
  clock_.record_trailing_clock(now_ + 1s, 0);
  advance_time(10s, 1h);
  advance_time(1s);
  EXPECT_EQ(compute_start_time(call_time), call_clock);
  EXPECT_EQ(compute_start_time(now_), Duration(get_trailing_clock()));
}

TEST_F(FeedClockTest, FollowsTheStampsAfterACorrectedJump) {
  advance_time(0s);
  const Time call_time = now_;
  const Duration call_clock(get_trailing_clock());
  advance_time(1s, 1h);
  const Duration stamp(get_trailing_clock());
  clock_.set_applied_clock(stamp.count());
  advance_time(1s, -1h);
  advance_time(10s);
  EXPECT_EQ(compute_start_time(call_time), call_clock);
  EXPECT_EQ(compute_start_time(now_), stamp - 1s);
  EXPECT_EQ(clock_.read_clock(now_, 0).node_time, 0);
}

TEST_F(FeedClockTest, DriftNeverMakesAStartLateAndCostsAFractionOfTheCallsAge) {
  std::vector<std::pair<Time, Duration>> calls;
  for (int index = 0; index < 100'000; ++index) {
    advance_time(100ms, index == 50'000 ? 1h : 50us);
    calls.emplace_back(now_ + 1us, Duration(get_trailing_clock()) + 1us);
  }
  advance_time(100ms);
  for (const auto& [call_time, call_clock] : calls) {
    const Duration start_time = compute_start_time(call_time);
    ASSERT_LE(start_time, call_clock);
    ASSERT_LE(call_clock - start_time, (now_ - call_time) / 100);
  }
}

}  // namespace
}  // namespace tideline
