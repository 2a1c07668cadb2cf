#include "protocol/session/failure_detector.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;

// Node 0 shares a shard with nodes 1 and 2, but not with node 3.
class FailureDetectorTest : public testing::Test {
 protected:
  FailureDetectorTest() {
    detector_.set_topology({.nodes = std::vector<Topology::Node>(4), .shards = {{{0, 1, 2}}, {{1, 2, 3}}}});
    for (const NodeId peer : {1, 2, 3}) detector_.record_arrival(peer, now_);
    detector_.update_liveness(now_);
  }

  void run_for(Duration duration) {
    for (const Time end = now_ + duration; now_ < end;) detector_.update_liveness(now_ += 1ms);
  }
  void receive_beacons(Duration duration) {
    for (Duration elapsed{0}; elapsed < duration; elapsed += 20ms) {
      run_for(20ms);
      detector_.record_arrival(1, now_);
    }
  }
  Liveness get_liveness(NodeId peer) const {
    LinkState link;
    detector_.describe_link(peer, link);
    return link.liveness;
  }
  Duration measure_timeout(Liveness liveness) {
    const Time start = now_;
    do {
      run_for(1ms);
    } while (get_liveness(1) != liveness);
    return now_ - start;
  }

  Time now_{1000s};
  FailureDetector detector_{0, 250ms, now_};
};

TEST_F(FailureDetectorTest, SuspectsAndThenFailsOnlyWatchedPeers) {
  EXPECT_EQ(measure_timeout(Liveness::kSuspected), 100ms);
  EXPECT_EQ(measure_timeout(Liveness::kFailed), 150ms);
  EXPECT_EQ(get_liveness(3), Liveness::kAlive);
  detector_.record_arrival(1, now_);
  EXPECT_TRUE(detector_.update_liveness(now_));
  EXPECT_EQ(get_liveness(1), Liveness::kAlive);
}

TEST_F(FailureDetectorTest, OwnStallIsNoSilence) {
  now_ += 400ms;
  run_for(50ms);
  EXPECT_EQ(get_liveness(1), Liveness::kAlive);
}

TEST_F(FailureDetectorTest, TimeoutIsTwiceTheLongestRecentSilence) {
  run_for(200ms);
  detector_.record_arrival(1, now_);
  receive_beacons(20s);
  EXPECT_EQ(measure_timeout(Liveness::kFailed), 400ms);
  run_for(1s);
  receive_beacons(60s);
  EXPECT_EQ(measure_timeout(Liveness::kFailed), 250ms);
}

TEST_F(FailureDetectorTest, OutageDoesNotLengthenTheTimeout) {
  run_for(2s);
  receive_beacons(100ms);
  EXPECT_EQ(measure_timeout(Liveness::kFailed), 250ms);
}

TEST_F(FailureDetectorTest, AnyOtherFrameReplacesABeacon) {
  EXPECT_THAT(detector_.take_beacon_receivers(now_), testing::ElementsAre(1, 2));
  EXPECT_THAT(detector_.take_beacon_receivers(now_ + 10ms), testing::IsEmpty());
  detector_.record_send(1);
  EXPECT_THAT(detector_.take_beacon_receivers(now_ + 20ms), testing::ElementsAre(2));
}

}  // namespace
}  // namespace tideline
