#include "protocol/commit/piece_throttle.h"

#include <gmock/gmock.h>

#include <deque>

#include "protocol/commit/piece_limits.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr ShardId kHotShard = 3;

// A worker that executes `capacity` pieces per millisecond, and origins at five distances from it.
class PieceThrottleTest : public testing::Test {
 protected:
  struct Totals {
    int executed_count = 0;
    int refused_count = 0;
    Duration max_delay{0};
  };

  // `offered_count` is per millisecond, and a multiple of 5.
  Totals run_for(Duration duration, int offered_count, int capacity = 100) {
    Totals totals;
    for (const Time end = now_ + duration; now_ < end; now_ += 1ms) {
      for (Origin& origin : origins_) totals.refused_count += send_pieces(origin, offered_count / 5);
      const Duration delay = queue_.empty() ? Duration(0) : now_ - queue_.front().time;
      totals.max_delay = std::max(totals.max_delay, delay);
      if (capacity == 0) continue;
      throttle_.record_input_delay(delay);
      for (int count = 0; count < capacity && !queue_.empty(); ++count, ++totals.executed_count) {
        throttle_.record_piece(kHotShard, queue_.front().refused_share);
        queue_.pop_front();
      }
      if (now_.time_since_epoch() % 100ms != Duration(0)) continue;
      const PieceLimit limit = throttle_.finish_interval(now_);
      for (Origin& origin : origins_) origin.incoming_limits.emplace_back(now_ + origin.delay, limit);
    }
    return totals;
  }

  Time now_;
  PieceThrottle throttle_{now_};

 private:
  struct SentPiece {
    Time time;
    RefusedShare refused_share = 0;
  };
  struct Origin {
    Duration delay;
    PieceLimits limits;
    std::deque<std::pair<Time, PieceLimit>> incoming_limits;
    std::deque<SentPiece> pieces;
    uint64_t send_id = 0;
  };

  // Returns the number of refused sends.
  int send_pieces(Origin& origin, int count) {
    for (auto& limits = origin.incoming_limits; !limits.empty() && limits.front().first <= now_;
         limits.pop_front()) {
      if (!limits.front().second.shards.empty())
        origin.limits.record_limit(limits.front().second, now_ + 200ms);
    }
    const RefusedShare share = origin.limits.get_refused_share(kHotShard, now_);
    int refused_count = 0;
    for (; count > 0; --count) {
      if (PieceLimits::is_refused(++origin.send_id, share)) {
        ++refused_count;
      } else {
        origin.pieces.push_back({now_ + origin.delay, share});
      }
    }
    for (; !origin.pieces.empty() && origin.pieces.front().time <= now_; origin.pieces.pop_front())
      queue_.push_back(origin.pieces.front());
    return refused_count;
  }

  std::array<Origin, 5> origins_{{{0ms}, {35ms}, {45ms}, {75ms}, {110ms}}};
  std::deque<SentPiece> queue_;
};

TEST_F(PieceThrottleTest, RefusesNothingBelowTheCapacity) { EXPECT_EQ(run_for(5s, 95).refused_count, 0); }

TEST_F(PieceThrottleTest, RefusesNothingAfterAPause) {
  run_for(1s, 50);
  run_for(100ms, 50, 0);
  EXPECT_EQ(run_for(2s, 50).refused_count, 0);
}

TEST_F(PieceThrottleTest, KeepsTheWorkerBusyWithAShortQueueUnderAnyOverload) {
  for (const int offered_count : {110, 200, 1000, 150}) {
    SCOPED_TRACE(offered_count);
    run_for(6s, offered_count);
    const Totals totals = run_for(5s, offered_count);
    EXPECT_GE(totals.executed_count, 0.98 * 5000 * 100);
    EXPECT_LT(totals.max_delay, 2 * PieceThrottle::kTargetDelay);
  }
}

TEST_F(PieceThrottleTest, BoundsTheFirstQueueAndLosesLittleMeanwhile) {
  const Totals totals = run_for(4s, 200);
  EXPECT_LT(totals.max_delay, 400ms);
  EXPECT_GE(totals.executed_count, 0.93 * 4000 * 100);
}

TEST_F(PieceThrottleTest, FollowsAChangeOfTheCapacity) {
  run_for(4s, 300);
  run_for(4s, 300, 50);
  EXPECT_LT(run_for(1s, 300, 50).max_delay, 2 * PieceThrottle::kTargetDelay);
  run_for(4s, 300);
  EXPECT_GE(run_for(1s, 300).executed_count, 0.98 * 1000 * 100);
}

TEST_F(PieceThrottleTest, StopsRefusingSoonAfterTheOverload) {
  run_for(4s, 300);
  run_for(700ms, 80);
  EXPECT_EQ(run_for(2s, 80).refused_count, 0);
}

TEST_F(PieceThrottleTest, SparesTheOtherShardsOfTheWorker) {
  for (int index = 0; index < 1000; ++index) {
    throttle_.record_piece(kHotShard, 0);
    if (index % 4 == 0) throttle_.record_piece(1, 0);
  }
  throttle_.record_input_delay(50ms);
  EXPECT_THAT(throttle_.finish_interval(now_ + 100ms).shards, testing::ElementsAre(kHotShard));
}

TEST_F(PieceThrottleTest, IgnoresADelayThatFewPiecesCannotExplain) {
  run_for(1s, 5, 0);
  EXPECT_EQ(run_for(2s, 5, 2).refused_count, 0);
}

}  // namespace
}  // namespace tideline
