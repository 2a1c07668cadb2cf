#include "server/runtime/feed_clock.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;

class FeedClockTest : public testing::Test {
 protected:
  uint64_t get_trailing_clock() const { return (now_.time_since_epoch() + offset_).count(); }
  ClusterClock get_estimate() const {
    return {.trailing_offset = offset_, .may_have_late_stamps = has_silent_node_};
  }

  void advance_time(Duration duration, Duration step = 0s) {
    now_ += duration;
    offset_ += step;
    clock_.record_estimate(now_, get_estimate());
  }

  // Returns the FeedRequest.start_time of a call at `call_time`.
  Duration compute_start_time(Time call_time) {
    const FeedClockReading reading = clock_.read_clock(now_, get_estimate());
    EXPECT_LE(reading.clock_steps.size(), FeedClock::kMaxStepCount);
    Duration start_time = Duration(reading.node_time) - (now_ - call_time);
    for (const auto& [age, size] : reading.clock_steps) start_time -= age <= now_ - call_time ? size : 0s;
    return start_time;
  }

  FeedClock clock_;
  Time now_{1h};
  Duration offset_ = 1000h;
  bool has_silent_node_ = false;
};

TEST_F(FeedClockTest, StepDuringAPauseOfTheNodeMovesOnlyLaterCalls) {
  advance_time(0s);
  const Time call_time = now_ + 5s;
  const Duration call_clock = Duration(get_trailing_clock()) + 5s;
  clock_.record_estimate(now_ + 1s, {});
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
  EXPECT_EQ(clock_.read_clock(now_, {}).node_time, 0);
}

TEST_F(FeedClockTest, CallWhileANodeIsSilentIgnoresTheLeadOfTheOtherStamps) {
  clock_.set_applied_clock((Duration(get_trailing_clock()) + 1h).count());
  has_silent_node_ = true;
  advance_time(1s);
  const Time call_time = now_;
  const Duration call_clock(get_trailing_clock());
  has_silent_node_ = false;
  advance_time(5s);
  EXPECT_EQ(compute_start_time(call_time), call_clock - 1s);
}

// Nodes 3 and 4 hear only each other. A fix makes the start precede their next stamp.
TEST_F(FeedClockTest, ExpectedFailureIfTheCopiesOfAShardRebootAndAreCutOff) {
  Topology topology;
  topology.sites.resize(5);
  for (const SiteId site : {0, 1, 2, 3, 4}) topology.nodes.push_back({.site = site});
  const uint64_t last_stamp = get_trailing_clock();
  now_ += 10s;
  const uint64_t wall_clock = get_trailing_clock();
  ClockGuard connected_guard(topology, 0);
  for (const NodeId peer : {1, 2}) connected_guard.add_sample(peer, wall_clock, now_, now_, wall_clock);
  const uint64_t slow_clock = (Duration(wall_clock) - 30s).count();
  ClockGuard rebooted_guard(topology, 3);
  rebooted_guard.add_sample(4, wall_clock, now_, now_);
  const uint64_t next_stamp = std::max(
      last_stamp + 1, rebooted_guard.update_estimate(now_, slow_clock).correct_reading(now_, slow_clock));
  EXPECT_GT(clock_.read_clock(now_, connected_guard.update_estimate(now_, wall_clock)).node_time, next_stamp);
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
