#include "protocol/session/clock_guard.h"

#include <gtest/gtest.h>

#include <map>

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kYear = 365 * 24h;

// The guard of node 0, in a cluster of five sites. Nodes 5 and 6 are at site 1.
class ClockGuardTest : public testing::Test {
 protected:
  static Topology make_topology() {
    Topology topology;
    topology.sites.resize(5);
    for (const SiteId site : {0, 1, 2, 3, 4, 1, 1}) topology.nodes.push_back({.site = site});
    return topology;
  }

  uint64_t get_wall_clock(Duration error) const { return (true_time_ + error).count(); }

  void advance_time(Duration duration) {
    now_ += duration;
    true_time_ += duration;
  }

  // Exchanges one hello with each node in `errors`, which maps it to the error of its wall clock.
  void exchange_hellos(Duration own_error, const std::map<NodeId, Duration>& errors,
                       Duration request_delay = 0s, Duration reply_delay = 0s) {
    const Time request_time = now_;
    advance_time(request_delay + reply_delay);
    for (const auto& [node, error] : errors)
      guard_.add_sample(node, get_wall_clock(error - reply_delay), request_time, now_);
    clock_ = guard_.update_estimate(now_, get_wall_clock(own_error));
  }

  // Returns the error that remains in a reading with `error` after the correction.
  Duration get_corrected_error(Duration error) const {
    return Duration(clock_.correct_reading(now_, get_wall_clock(error))) - true_time_;
  }
  Duration get_reported_error(Duration error) const {
    return clock_.measure_error(now_, get_wall_clock(error));
  }

  const std::map<NodeId, Duration> correct_peers_{{1, 0s}, {2, 0s}, {3, 0s}, {4, 0s}};
  const Topology topology_ = make_topology();
  ClockGuard guard_{topology_, 0};
  ClusterClock clock_;
  Time now_{1000s};
  Duration true_time_ = 1'800'000'000s;
};

TEST_F(ClockGuardTest, IgnoresWallClockUntilMajorityOfSitesIsHeard) {
  exchange_hellos(kYear, {{1, kYear}, {5, kYear}, {6, kYear}});
  EXPECT_EQ(clock_.correct_reading(now_, get_wall_clock(kYear)), 0);
  EXPECT_EQ(get_reported_error(kYear), 0s);
  exchange_hellos(kYear, {{2, 0s}});
  EXPECT_EQ(get_corrected_error(kYear), 0s);
}

TEST_F(ClockGuardTest, EstimateThatNoClockAgreesWithHasNoBound) {
  exchange_hellos(0s, correct_peers_);
  const auto is_bounded = [&] {
    return clock_.is_reading_bounded(now_, clock_.correct_reading(now_, get_wall_clock(0s)));
  };
  advance_time(2s);
  exchange_hellos(0s, {{1, 0s}});
  EXPECT_TRUE(is_bounded());
  // The monotonic clock stops while the machine is suspended.
  true_time_ += 1min;
  exchange_hellos(0s, {{1, 0s}});
  EXPECT_FALSE(is_bounded());
  exchange_hellos(0s, correct_peers_);
  EXPECT_TRUE(is_bounded());
}

TEST_F(ClockGuardTest, IgnoresASavedOffsetThatNoClockAgreesWith) {
  const Duration offset = true_time_ - now_.time_since_epoch();
  for (const Duration error : {Duration(0), kYear}) {
    ClockGuard guard(topology_, 0, {offset + error, offset + error});
    EXPECT_EQ(guard.update_estimate(now_, get_wall_clock(0s)).correct_reading(now_, get_wall_clock(0s)),
              error == kYear ? 0 : get_wall_clock(0s));
  }
}

TEST_F(ClockGuardTest, ReplacesReadingThatJumpsBetweenSamples) {
  exchange_hellos(0s, correct_peers_);
  advance_time(50ms);
  EXPECT_EQ(get_corrected_error(1s), 1s);
  EXPECT_EQ(get_corrected_error(-1s), 0s);
  for (const Duration error : {Duration(1001ms), Duration(-1001ms), kYear, -kYear}) {
    EXPECT_EQ(get_corrected_error(error), 0s);
    EXPECT_EQ(get_reported_error(error), error);
  }
  EXPECT_EQ(clock_.correct_reading(now_, UINT64_MAX), get_wall_clock(0s));
}

TEST_F(ClockGuardTest, WrongMinorityDoesNotMoveEstimateWhileOtherSitesAreDown) {
  exchange_hellos(0s, correct_peers_);
  advance_time(10s);
  for (const Duration error : {kYear, -kYear}) {
    exchange_hellos(error, {{1, error}, {5, error}, {6, error}, {2, 0s}});
    EXPECT_EQ(get_corrected_error(error), 0s);
    EXPECT_EQ(get_reported_error(error), error);
  }
}

TEST_F(ClockGuardTest, SampleOfUnreachableNodeExpires) {
  exchange_hellos(0s, {{1, kYear}, {2, kYear}, {3, 0s}, {4, 0s}});
  advance_time(2s);
  exchange_hellos(kYear, {{3, 0s}, {4, 0s}});
  EXPECT_EQ(get_corrected_error(kYear), 0s);
}

TEST_F(ClockGuardTest, CorrectNodesOutvoteWrongNodeOfTheirSite) {
  exchange_hellos(kYear, {{1, kYear}, {5, 0s}, {6, 0s}, {2, kYear}, {3, 0s}, {4, 0s}});
  EXPECT_EQ(get_corrected_error(kYear), 0s);
}

TEST_F(ClockGuardTest, FollowsMajorityInBothDirections) {
  exchange_hellos(0s, correct_peers_);
  for (const Duration error : {kYear, -kYear}) {
    exchange_hellos(0s, {{1, error}, {2, error}, {3, error}, {4, 0s}});
    EXPECT_EQ(get_corrected_error(0s), error);
  }
}

// A paused process has the same effect as a delayed reply.
TEST_F(ClockGuardTest, AsymmetricDelayNeitherMovesEstimateNorReportsError) {
  exchange_hellos(0s, correct_peers_, /*request_delay=*/0s, /*reply_delay=*/5s);
  EXPECT_EQ(get_reported_error(0s), 0s);
  EXPECT_LE(get_corrected_error(4s), 0s);
  exchange_hellos(0s, correct_peers_);
  for (const auto& [request_delay, reply_delay] : {std::pair(1h, 0h), std::pair(0h, 1h)}) {
    exchange_hellos(0s, correct_peers_, request_delay, reply_delay);
    EXPECT_EQ(get_reported_error(0s), 0s);
    EXPECT_EQ(get_corrected_error(30min), 0s);
  }
}

TEST_F(ClockGuardTest, FollowsTheHighestClockThatIsNotWrong) {
  const std::map<NodeId, Duration> errors{{1, 800ms}, {2, 0s}, {3, 0s}, {4, kYear}};
  exchange_hellos(0s, errors, /*request_delay=*/30ms, /*reply_delay=*/30ms);
  EXPECT_EQ(get_corrected_error(0s), 800ms);
  exchange_hellos(0s, errors, /*request_delay=*/30ms, /*reply_delay=*/370ms);
  EXPECT_EQ(get_corrected_error(0s), 800ms - 100us);
  exchange_hellos(0s, correct_peers_);
  EXPECT_EQ(get_corrected_error(0s), 0s);
}

// Without samples no peer's clock raises a reading, so only the threshold of a wrong clock applies.
TEST_F(ClockGuardTest, ThresholdOfWrongClockIsOneSecondInBothDirections) {
  exchange_hellos(0s, correct_peers_);
  advance_time(10s);
  for (const Duration error : {Duration(1s), Duration(-1s)}) {
    exchange_hellos(error, {});
    EXPECT_EQ(get_corrected_error(error), error);
    EXPECT_FALSE(is_clock_wrong(get_reported_error(error)));
  }
  for (const Duration error : {Duration(-1001ms), Duration(1001ms)}) {
    exchange_hellos(-1s, {});
    EXPECT_EQ(get_corrected_error(error), 0s);
    EXPECT_TRUE(is_clock_wrong(get_reported_error(error)));
  }
}

TEST_F(ClockGuardTest, TrailingClockDependsOnNoSingleClock) {
  const auto get_trailing_error = [&] { return Duration(clock_.get_trailing_clock(now_)) - true_time_; };
  exchange_hellos(0s, {{1, 0s}});
  EXPECT_EQ(clock_.get_trailing_clock(now_), 0);
  // The peers do not follow this node's clock yet. An error of 30 ms is below the delay.
  for (const Duration own_error : std::initializer_list<Duration>{0s, 30ms, 900ms}) {
    exchange_hellos(own_error, correct_peers_, 50ms, 50ms);
    EXPECT_EQ(get_trailing_error(), 0s) << own_error.count();
  }
  for (const Duration error : {kYear, -kYear}) {
    exchange_hellos(error, correct_peers_, 50ms, 50ms);
    EXPECT_TRUE(get_trailing_error() <= 0s && get_trailing_error() >= -50ms) << error.count();
    exchange_hellos(0s, {{1, error}, {2, 0s}, {3, 0s}, {4, 0s}}, 50ms, 50ms);
    EXPECT_TRUE(get_trailing_error() <= 0s && get_trailing_error() >= -50ms) << error.count();
  }
  advance_time(10s);
  exchange_hellos(0s, {});
  EXPECT_EQ(clock_.get_trailing_clock(now_), 0);
}

// A feed subtracts the age of its call from this clock, so a step after the call would skip commits.
TEST_F(ClockGuardTest, TrailingClockDoesNotStepWhenAllNodesFollowOneFastClock) {
  for (const NodeId peer : {1, 2, 3, 4})
    guard_.add_sample(peer, get_wall_clock(peer == 4 ? 800ms : 0ms), now_, now_,
                      /*highest_clock=*/get_wall_clock(800ms));
  clock_ = guard_.update_estimate(now_, get_wall_clock(0s));
  EXPECT_EQ(get_corrected_error(0s), 800ms);
  EXPECT_EQ(Duration(clock_.get_trailing_clock(now_)), true_time_);
}

TEST_F(ClockGuardTest, SlowClockInABareMajorityDoesNotMoveTheTrailingClock) {
  exchange_hellos(0s, {{1, 0s}, {2, -1h}, {3, 0s}, {4, 0s}});
  advance_time(10s);
  exchange_hellos(0s, {{1, 0s}, {2, -1h}});
  EXPECT_EQ(Duration(clock_.get_trailing_clock(now_)), true_time_);
}

TEST_F(ClockGuardTest, SilentNodeOrOneThatFollowsASlowClockMayHaveLateStamps) {
  exchange_hellos(0s, correct_peers_);
  EXPECT_TRUE(clock_.may_have_late_stamps);
  exchange_hellos(0s, {{5, 0s}, {6, -30s}});
  EXPECT_FALSE(clock_.may_have_late_stamps);
  for (const Duration followed_error : {0s, -29s}) {
    guard_.add_sample(6, get_wall_clock(-30s), now_, now_, get_wall_clock(followed_error));
    EXPECT_EQ(guard_.update_estimate(now_, get_wall_clock(0s)).may_have_late_stamps, followed_error != 0s);
  }
}

TEST_F(ClockGuardTest, DelayedRequestsDoNotAdvanceTheTrailingClock) {
  exchange_hellos(0s, correct_peers_, /*request_delay=*/800ms);
  EXPECT_EQ(Duration(clock_.get_trailing_clock(now_)), true_time_);
}

// The monotonic clock does not count the time for which a machine is suspended.
TEST_F(ClockGuardTest, CatchesUpAfterSuspension) {
  exchange_hellos(0s, correct_peers_);
  true_time_ += 1h;
  EXPECT_LE(get_corrected_error(0s), 0s);
  exchange_hellos(0s, correct_peers_);
  EXPECT_EQ(get_corrected_error(0s), 0s);
  EXPECT_EQ(get_reported_error(0s), 0s);
}

}  // namespace
}  // namespace tideline
