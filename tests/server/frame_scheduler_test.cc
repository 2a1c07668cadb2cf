#include "server/runtime/frame_scheduler.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;

constexpr Time kStartTime(1h);
constexpr NodeId kLocalPeer = 1;
constexpr NodeId kRemotePeer = 39;

class FrameSchedulerTest : public testing::Test {
 protected:
  static Topology make_topology() {
    Topology topology;
    for (int node = 0; node < 40; ++node) topology.nodes.push_back({.site = static_cast<SiteId>(node / 8)});
    return topology;
  }

  // Returns when the next frames are due.
  Time send_packets(Time now, std::vector<OutgoingFrame> packets) {
    scheduler_.add_packets(packets);
    return scheduler_.take_due_frames(now, frames_);
  }

  // Sends packets until one is held, and returns when that is due.
  Time exhaust_burst() {
    Time due_time = Time::max();
    for (int count = 0; count < 100 && due_time == Time::max(); ++count) {
      due_time = send_packets(kStartTime, {{.receiver = kRemotePeer, .body = "held"}});
    }
    frames_.clear();
    return due_time;
  }

  FrameScheduler scheduler_{make_topology(), 0, 250us};
  std::vector<OutgoingFrame> frames_;
};

auto has_body(const std::string& body) { return Field(&OutgoingFrame::body, body); }

TEST_F(FrameSchedulerTest, SendsToAnIdlePeerAtOnceWithOneFramePerLane) {
  EXPECT_EQ(send_packets(kStartTime, {{.receiver = kRemotePeer, .lane = Lane::kReplication, .body = "a"},
                                      {.receiver = kRemotePeer, .body = "b"},
                                      {.receiver = kRemotePeer, .lane = Lane::kReplication, .body = "c"}}),
            Time::max());
  EXPECT_THAT(frames_, ElementsAre(has_body("b"), has_body("ac")));
}

TEST_F(FrameSchedulerTest, SharesOneFrameRateAmongLocalPeersAndAnotherAmongRemotePeers) {
  for (Time now = kStartTime; now < kStartTime + 1s; now += 500us) {
    send_packets(now, {{.receiver = kLocalPeer, .body = "p"}, {.receiver = kRemotePeer, .body = "p"}});
  }
  EXPECT_NEAR(std::ranges::count(frames_, kLocalPeer, &OutgoingFrame::receiver), 1s / 1000us, 10);
  EXPECT_NEAR(std::ranges::count(frames_, kRemotePeer, &OutgoingFrame::receiver), 1s / 7250us, 10);
  send_packets(kStartTime + 1s + FrameScheduler::kMaxFrameInterval, {});
  size_t byte_count = 0;
  for (const OutgoingFrame& frame : frames_) byte_count += frame.body.size();
  EXPECT_EQ(byte_count, 4000);
}

TEST_F(FrameSchedulerTest, SendsAHeldPacketAtItsDueTime) {
  const Time due_time = exhaust_burst();
  ASSERT_EQ(due_time, kStartTime + 7250us);
  EXPECT_EQ(send_packets(due_time - 1us, {}), due_time);
  EXPECT_TRUE(frames_.empty());
  EXPECT_EQ(send_packets(due_time, {}), Time::max());
  EXPECT_THAT(frames_, ElementsAre(has_body("held")));
}

TEST_F(FrameSchedulerTest, DoesNotHoldAnEpoch) {
  exhaust_burst();
  EXPECT_EQ(
      send_packets(kStartTime, {{.receiver = kRemotePeer, .lane = Lane::kReplication, .body = "epoch"}}),
      Time::max());
  EXPECT_THAT(frames_, ElementsAre(has_body("held"), has_body("epoch")));
}

TEST_F(FrameSchedulerTest, LeadersThatAwaitAcknowledgementsShareAHigherFrameRate) {
  for (Time now = kStartTime; now < kStartTime + 1s; now += 500us) {
    for (NodeId leader = 29; leader <= kRemotePeer; ++leader) scheduler_.record_epochs(leader, now);
    send_packets(now, {{.receiver = kRemotePeer, .body = "p"}});
  }
  EXPECT_NEAR(std::ssize(frames_), 1s / 1000us, 10);
}

TEST_F(FrameSchedulerTest, FrameEndsWithOnlyTheLastStatePacketOfEachWorker) {
  const Time due_time = exhaust_burst();
  scheduler_.add_state_packet({0, {kRemotePeer}, ",old"});
  scheduler_.add_state_packet({1, {kRemotePeer}, ",other"});
  scheduler_.add_state_packet({0, {kRemotePeer, kLocalPeer}, ",new"});
  EXPECT_EQ(send_packets(kStartTime, {{.receiver = kRemotePeer, .body = ",later"}}), due_time);
  EXPECT_EQ(send_packets(due_time, {}), Time::max());
  EXPECT_THAT(frames_, ElementsAre(has_body(",new"), has_body("held,later,new,other")));
}

TEST_F(FrameSchedulerTest, DoesNotHoldManyBytes) {
  exhaust_burst();
  const std::string large_body(size_t{1} << 20, 'x');
  EXPECT_EQ(send_packets(kStartTime, {{.receiver = kRemotePeer, .body = large_body}}), Time::max());
  EXPECT_THAT(frames_, ElementsAre(has_body("held"), has_body(large_body)));
}

}  // namespace
}  // namespace tideline
