// Delivery over lossy, slow and partitioned links. Time is simulated, so the delays are exact.
#include "net/link_pair.h"

namespace tideline::net {
namespace {

class SessionTest : public testing::Test, protected LinkPair {
 protected:
  // Both nodes send in the control and replication lanes.
  void run_traffic(Duration duration, size_t replication_size = 8000) {
    run_for(duration, [&] {
      for (const NodeId sender : {0, 1}) {
        send_frame(sender, Lane::kControl, 300);
        send_frame(sender, Lane::kReplication, replication_size);
      }
    });
  }

  void expect_traffic_delivered() {
    run_for(10s);
    for (const NodeId sender : {0, 1}) {
      expect_all_delivered(sender, Lane::kControl);
      expect_all_delivered(sender, Lane::kReplication);
      EXPECT_EQ(get_statistics(sender).queued_bytes, 0);
    }
  }

  void clear_deliveries() {
    for (const NodeId sender : {0, 1}) {
      for (const Lane lane : {Lane::kControl, Lane::kReplication}) get_deliveries(sender, lane).clear();
    }
  }

  LogCapture log_;
};

TEST_F(SessionTest, LossFreeLinkHasLittleParityAndNoRetransmission) {
  connect_nodes();
  run_traffic(2s);
  expect_traffic_delivered();
  EXPECT_EQ(get_added_delay(0, Lane::kReplication, 1), 0ms);
  EXPECT_LT(get_statistics(0).parity_bytes, get_statistics(0).sent_bytes / 20);
  EXPECT_EQ(get_statistics(0).retransmitted_bytes, 0);
  EXPECT_EQ(get_statistics(0).round_trip, 2 * kDelay);
  EXPECT_EQ(get_statistics(1).received_frames, get_statistics(0).sent_frames);
}

TEST_F(SessionTest, ParityHidesRandomLoss) {
  connect_nodes();
  for (const double loss_probability : {0.001, 0.01}) {
    set_conditions({.loss_probability = loss_probability});
    run_traffic(2s);
    clear_deliveries();
    run_traffic(5s);
    EXPECT_LE(get_added_delay(0, Lane::kControl, 1), 5ms) << loss_probability;
    EXPECT_LE(get_added_delay(0, Lane::kReplication, 1), 5ms) << loss_probability;
  }
  EXPECT_GT(get_statistics(1).recovered_datagrams, 100);
  EXPECT_LT(get_statistics(0).parity_bytes, get_statistics(0).sent_bytes / 5);
}

TEST_F(SessionTest, ParityHidesRandomLossAfterStepInDelay) {
  connect_nodes();
  run_traffic(1s, 2000);
  set_conditions({.delay = 100ms, .loss_probability = 0.02});
  run_traffic(5s, 2000);
  clear_deliveries();
  run_traffic(2s, 2000);
  EXPECT_LE(get_added_delay(0, Lane::kControl, 1), 105ms);
}

TEST_F(SessionTest, ParityShrinksAfterLossEnds) {
  connect_nodes();
  set_conditions({.loss_probability = 0.01});
  run_traffic(1s);
  set_conditions({});
  run_for(90s);
  const PeerStatistics lossy = get_statistics(0);
  EXPECT_GT(lossy.parity_bytes, lossy.sent_bytes / 10);
  run_traffic(1s);
  EXPECT_LT(get_statistics(0).parity_bytes - lossy.parity_bytes,
            (get_statistics(0).sent_bytes - lossy.sent_bytes) / 20);
}

TEST_F(SessionTest, FirstLossOfLossFreeLinkCostsNoRoundTrip) {
  connect_nodes();
  run_traffic(1s, 500);
  set_conditions(0, {.loss_probability = 1});
  run_traffic(1ms, 500);
  set_conditions({});
  run_traffic(1s, 500);
  expect_traffic_delivered();
  EXPECT_GT(get_statistics(1).recovered_datagrams, 0);
  EXPECT_LE(get_added_delay(0, Lane::kControl, 1), 40ms);
}

TEST_F(SessionTest, RetransmissionRepairsLossWithoutParity) {
  get_options(0).use_error_correction = false;
  connect_nodes();
  set_conditions({.loss_probability = 0.01});
  run_traffic(3s);
  expect_traffic_delivered();
  EXPECT_EQ(get_statistics(0).parity_bytes, 0);
  EXPECT_GT(get_added_delay(0, Lane::kReplication, 0.5), kDelay);
  EXPECT_LT(get_statistics(0).retransmitted_bytes, get_statistics(0).sent_bytes / 50);
}

TEST_F(SessionTest, HeavyLossAndJitterLoseNoFrame) {
  connect_nodes();
  set_conditions({.jitter = 30ms, .loss_probability = 0.3});
  run_traffic(2s, 100);
  expect_traffic_delivered();
}

TEST_F(SessionTest, LostLastDatagramIsRetransmitted) {
  connect_nodes();
  set_conditions(0, {.is_blocked = true});
  send_frame(0, Lane::kControl, 100);
  run_for(1ms);
  set_conditions({});
  run_for(700ms);
  expect_all_delivered(0, Lane::kControl);
}

TEST_F(SessionTest, ReorderedDuplicatedAndCorruptDatagramsLoseNoFrame) {
  connect_nodes();
  std::mt19937 random(1);
  std::array<std::string, 2> held_datagrams;
  intercept_datagram = [&](NodeId sender, std::string& datagram) {
    const uint32_t choice = random() % 100;
    if (choice < 5) datagram.swap(held_datagrams[sender]);
    if (choice == 5) inject_datagram(1 - sender, held_datagrams[sender]);
    if (choice == 6) datagram[random() % datagram.size()] ^= 4;
    if (choice == 7) datagram.resize(random() % datagram.size());
  };
  run_traffic(3s);
  expect_traffic_delivered();
}

TEST_F(SessionTest, DatagramSizeFitsPathOfEachDirection) {
  get_options(0).max_datagram_bytes = get_options(1).max_datagram_bytes = 9000;
  std::array<size_t, 2> last_full_sizes{};
  intercept_datagram = [&](NodeId sender, std::string& datagram) {
    if (sender == 0 && datagram.size() > 1280) datagram.clear();
    if (datagram.size() >= kBaseDatagramBytes) last_full_sizes[sender] = datagram.size();
  };
  connect_nodes();
  run_traffic(3s, 8800);
  expect_traffic_delivered();
  EXPECT_EQ(last_full_sizes[0], kBaseDatagramBytes);
  EXPECT_EQ(last_full_sizes[1], 9000);
}

class PathMtuTest : public SessionTest {
 protected:
  void SetUp() override {
    get_options(0).max_datagram_bytes = get_options(1).max_datagram_bytes = 9000;
    intercept_datagram = [&](NodeId sender, std::string& datagram) {
      if (datagram.size() > path_limits_[sender]) datagram.clear();
    };
    connect_nodes();
    expect_datagram_size(9000);
  }

  void expect_datagram_size(size_t expected_size) {
    for (const NodeId sender : {0, 1}) EXPECT_EQ(get_statistics(sender).datagram_bytes, expected_size);
  }

  // Indexed by sender: the largest datagram that the path carries.
  std::array<size_t, 2> path_limits_{9000, 9000};
};

TEST_F(PathMtuTest, SizeFallsWithoutLosingFramesAndRisesAgain) {
  run_traffic(1s);
  path_limits_ = {1252, 1252};
  run_traffic(3s);
  expect_traffic_delivered();
  expect_datagram_size(kBaseDatagramBytes);
  EXPECT_THAT(log_.get_text(), testing::HasSubstr("peer west acknowledges no datagram of 9000 bytes"));
  path_limits_ = {9000, 9000};
  run_for(11s);
  expect_datagram_size(9000);
}

TEST_F(PathMtuTest, SingleFrameBelowFullSizeRevealsBlackHole) {
  path_limits_[0] = 1472;
  send_frame(0, Lane::kControl, 3000);
  run_for(2500ms);
  expect_all_delivered(0, Lane::kControl);
  EXPECT_EQ(get_statistics(1).datagram_bytes, 9000);
}

TEST_F(PathMtuTest, PathBelowBaseSizeIsNotReportedAsConnected) {
  path_limits_[0] = 1000;
  send_frame(0, Lane::kReplication, 3000);
  run_for(5s);
  EXPECT_FALSE(get_statistics(0).is_connected);
  EXPECT_THAT(log_.get_text(), testing::HasSubstr("the path to peer west passes reports but drops data"));
  path_limits_[0] = kBaseDatagramBytes;
  run_for(1s);
  EXPECT_TRUE(get_statistics(0).is_connected);
  expect_all_delivered(0, Lane::kReplication);
}

TEST_F(PathMtuTest, ParityRepairsLossAtBaseSize) {
  path_limits_ = {1252, 1252};
  set_conditions({.loss_probability = 0.01});
  run_traffic(10s, 1000);
  clear_deliveries();
  run_traffic(3s, 1000);
  EXPECT_LT(get_added_delay(0, Lane::kReplication, 0.99), kDelay);
}

TEST_F(PathMtuTest, LostProbesCauseNoExtraParity) {
  path_limits_ = {1252, 1252};
  run_traffic(50s, 1000);
  const PeerStatistics before = get_statistics(0);
  run_traffic(25s, 1000);
  EXPECT_LT(get_statistics(0).parity_bytes - before.parity_bytes,
            (get_statistics(0).sent_bytes - before.sent_bytes) / 25);
}

TEST_F(PathMtuTest, RandomLossDoesNotLowerSize) {
  set_conditions({.loss_probability = 0.1});
  for (int count = 0; count < 100; ++count) {
    for (const NodeId sender : {0, 1}) send_frame(sender, Lane::kReplication, 2000 + 100 * count);
    run_for(700ms);
  }
  EXPECT_THAT(log_.get_text(), testing::Not(testing::HasSubstr("acknowledges no datagram")));
}

TEST_F(PathMtuTest, SizeRisesSoonAfterOutage) {
  for (const Duration outage_duration : {2s, 30s}) {
    set_conditions({.is_blocked = true});
    run_traffic(outage_duration, 2000);
    set_conditions({});
    run_traffic(1s, 2000);
    expect_datagram_size(9000);
  }
}

TEST_F(PathMtuTest, EveryLaneRecoversAfterRandomNetworkEvents) {
  constexpr std::array kLanes = {Lane::kControl, Lane::kReplication, Lane::kBulk};
  std::mt19937 random(1);
  const auto send_frames = [&](size_t size) {
    for (const NodeId sender : {0, 1}) {
      for (const Lane lane : kLanes) send_frame(sender, lane, size);
    }
  };
  for (int round = 0; round < 100; ++round) {
    for (int step = 0; step < 8; ++step) {
      const NodeId node = random() % 2;
      path_limits_[node] = std::array{600, 1200, 1472, 9000}[random() % 4];
      set_conditions(node, {.delay = 1ms * std::array{0, 0, 300, 2000}[random() % 4],
                            .loss_probability = std::array{0.0, 0.01, 0.5}[random() % 3],
                            .is_blocked = random() % 4 == 0});
      if (random() % 16 == 0) start_node(node);
      run_for(1ms * (random() % 4000), [&] {
        if (random() % 50 == 0) send_frames(16 + random() % 20'000);
      });
    }
    set_conditions({});
    for (size_t& limit : path_limits_) limit = std::max(limit, kBaseDatagramBytes);
    run_for(10s);
    send_frames(20'000);
    run_for(5s);
    for (const NodeId sender : {0, 1}) {
      for (const Lane lane : kLanes) ASSERT_TRUE(is_last_frame_delivered(sender, lane)) << "round " << round;
    }
  }
}

TEST_F(SessionTest, PartitionBelowPeerTimeoutLosesNoFrame) {
  connect_nodes();
  run_traffic(1s);
  set_conditions({.is_blocked = true});
  run_traffic(2s);
  set_conditions({});
  run_traffic(1s);
  expect_traffic_delivered();
  EXPECT_EQ(get_statistics(0).reconnections, 0);
}

TEST_F(SessionTest, TrafficResumesAtOnceAfterLongPartition) {
  connect_nodes();
  run_traffic(1s);
  set_conditions({.is_blocked = true});
  run_traffic(30s, 1000);
  EXPECT_FALSE(get_statistics(0).is_connected);
  EXPECT_LT(get_statistics(0).queued_bytes, 100'000);
  clear_deliveries();
  set_conditions({});
  run_traffic(1s);
  run_for(kDelay);
  EXPECT_EQ(get_deliveries(0, Lane::kReplication).size(), 1000);
  EXPECT_EQ(get_added_delay(0, Lane::kReplication, 1), 0ms);
  EXPECT_TRUE(get_statistics(0).is_connected);
  EXPECT_EQ(get_statistics(0).reconnections, 1);
}

TEST_F(SessionTest, OneWayPartitionPassesOppositeDirection) {
  connect_nodes();
  set_conditions(1, {.is_blocked = true});
  run_traffic(10s, 1000);
  run_for(kDelay);
  expect_all_delivered(0, Lane::kControl);
  expect_all_delivered(0, Lane::kReplication);
  EXPECT_EQ(get_added_delay(0, Lane::kControl, 1), 0ms);
  EXPECT_TRUE(get_deliveries(1, Lane::kControl).empty());
}

TEST_F(SessionTest, PartitionWithinLargeFrameSkipsOnlyThatFrame) {
  connect_nodes();
  send_frame(0, Lane::kBulk, 20'000'000);
  run_for(500ms);
  set_conditions({.is_blocked = true});
  run_for(5s);
  set_conditions({});
  send_frame(0, Lane::kBulk, 1000);
  run_for(2s);
  ASSERT_EQ(get_deliveries(0, Lane::kBulk).size(), 1);
  EXPECT_EQ(get_deliveries(0, Lane::kBulk)[0].sequence, 1);
}

TEST_F(SessionTest, StepInDelayOrJitterDoesNotLowerRate) {
  connect_nodes();
  run_traffic(1s);
  set_conditions({.delay = 200ms, .jitter = 20ms});
  run_traffic(5s);
  EXPECT_LE(get_added_delay(0, Lane::kReplication, 1), 221ms);
}

TEST_F(SessionTest, TemporaryQueueWithoutLossDoesNotLowerRate) {
  connect_nodes();
  run_traffic(1s);
  for (Duration delay = 0ms; delay < 300ms; delay += 5ms) {
    set_conditions(0, {.delay = delay});
    run_traffic(10ms);
  }
  set_conditions({});
  run_traffic(500ms);
  clear_deliveries();
  run_traffic(500ms);
  EXPECT_EQ(get_added_delay(0, Lane::kReplication, 1), 0ms);
}

TEST_F(SessionTest, SnapshotOnSlowLinkDoesNotStarveControlLane) {
  connect_nodes();
  set_conditions({.bytes_per_second = 2'000'000});
  for (int count = 0; count < 30; ++count) send_frame(0, Lane::kBulk, 1'000'000);
  run_for(25s, [&] { send_frame(0, Lane::kControl, 32); });
  expect_all_delivered(0, Lane::kBulk);
  EXPECT_LT(get_added_delay(0, Lane::kControl, 0.5), 50ms);
  EXPECT_LT(get_added_delay(0, Lane::kControl, 1), 500ms);
}

// The parameter is the link's capacity in bytes per second, of which live traffic takes 40%.
class SpareCapacityTest : public SessionTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    connect_nodes();
    set_conditions({.bytes_per_second = GetParam()});
    run_live_traffic(1s);
  }

  void run_live_traffic(Duration duration) {
    run_for(duration, [&] {
      send_frame(0, Lane::kControl, GetParam() / 20'000);
      send_frame(0, Lane::kReplication, GetParam() * 7 / 20'000);
    });
  }

  // Queues as many bytes as the whole link carries in `second_count` seconds.
  void send_backlog(int second_count) {
    for (int count = 0; count < 100 * second_count; ++count) send_frame(0, Lane::kBulk, GetParam() / 100);
  }
};

INSTANTIATE_TEST_SUITE_P(, SpareCapacityTest, testing::Values(2'000'000, 30'000'000));

TEST_P(SpareCapacityTest, BacklogUsesSpareCapacityWithoutDelayingOtherLanes) {
  send_backlog(3);
  run_live_traffic(8s);
  expect_all_delivered(0, Lane::kBulk);
  EXPECT_EQ(get_statistics(0).retransmitted_bytes, 0);
  for (const Lane lane : {Lane::kControl, Lane::kReplication}) {
    EXPECT_LE(get_added_delay(0, lane, 0.5), 3ms);
    EXPECT_LE(get_added_delay(0, lane, 1), 20ms);
  }
}

TEST_P(SpareCapacityTest, BacklogYieldsWhenCapacityFalls) {
  send_backlog(5);
  run_live_traffic(3s);
  set_conditions({.bytes_per_second = GetParam() * 6 / 10});
  run_live_traffic(2s);
  clear_deliveries();
  run_live_traffic(2s);
  EXPECT_LE(get_added_delay(0, Lane::kControl, 1), 20ms);
}

TEST_P(SpareCapacityTest, BacklogContinuesAfterStepInDelay) {
  send_backlog(3);
  run_live_traffic(1s);
  set_conditions({.delay = 50ms, .bytes_per_second = GetParam()});
  run_live_traffic(11s);
  expect_all_delivered(0, Lane::kBulk);
}

// A machine that is short of processor time delays datagrams in bursts, whatever the send rate is.
TEST_P(SpareCapacityTest, BacklogContinuesThroughRandomStalls) {
  std::mt19937 random(1);
  send_backlog(3);
  for (int step = 0; step < 600; ++step) {
    set_conditions({.delay = 1ms * (random() % 80), .bytes_per_second = GetParam()});
    run_live_traffic(25ms);
  }
  expect_all_delivered(0, Lane::kBulk);
}

TEST_P(SpareCapacityTest, RetransmissionAfterOutageDoesNotDelayControlLane) {
  set_conditions({.bytes_per_second = GetParam(), .is_blocked = true});
  run_live_traffic(1500ms);
  set_conditions({.bytes_per_second = GetParam()});
  run_live_traffic(600ms);
  clear_deliveries();
  run_live_traffic(2400ms);
  EXPECT_LE(get_added_delay(0, Lane::kControl, 1), 20ms);
  clear_deliveries();
  run_live_traffic(500ms);
  EXPECT_LE(get_added_delay(0, Lane::kReplication, 1), 20ms);
}

TEST_F(SessionTest, ReplicationBacklogOnSlowLinkDoesNotStarveControlLane) {
  connect_nodes();
  set_conditions({.bytes_per_second = 2'000'000});
  run_traffic(20s);
  EXPECT_GT(get_deliveries(0, Lane::kReplication).size() * 8000, 26'000'000);
  EXPECT_LT(get_added_delay(0, Lane::kControl, 0.5), 50ms);
  EXPECT_LT(get_added_delay(0, Lane::kControl, 1), 800ms);
}

TEST_F(SessionTest, RateRecoversAfterBandwidthLimitEnds) {
  connect_nodes();
  set_conditions({.bytes_per_second = 1'000'000});
  run_traffic(3s);
  set_conditions({});
  run_traffic(6s);
  clear_deliveries();
  run_traffic(500ms);
  EXPECT_LE(get_added_delay(0, Lane::kReplication, 1), 5ms);
}

TEST_F(SessionTest, FullQueueDropsFramesOfItsLaneOnly) {
  get_options(0).max_queued_bytes = 100'000;
  connect_nodes();
  for (int count = 0; count < 10; ++count) send_frame(0, Lane::kBulk, 60'000);
  send_frame(0, Lane::kControl, 100);
  run_for(2s);
  EXPECT_EQ(get_deliveries(0, Lane::kBulk).size(), 2);
  EXPECT_EQ(get_statistics(0).dropped_frames, 8);
  expect_all_delivered(0, Lane::kControl);
}

}  // namespace
}  // namespace tideline::net
