// Links whose capacity other links or a stalled machine take for a while. Time is simulated.
#include "net/link_pair.h"

namespace tideline::net {
namespace {

// Eight links of one node, which share an interface. Each carries 1 MB/s of transactions.
class SharedUplinkTest : public testing::Test {
 protected:
  static constexpr double kUplinkBytesPerMillisecond = 30'000;
  static constexpr double kUplinkBufferBytes = 10 * kUplinkBytesPerMillisecond;
  static constexpr size_t kBacklogLinkCount = 4;
  static constexpr size_t kBacklogFrameBytes = 100'000;

  void SetUp() override {
    for (LinkPair& link : links_) {
      link.share_uplink_pacer(links_[0]);
      link.connect_nodes();
      link.intercept_datagram = [this](NodeId sender, std::string& datagram) {
        if (sender != 0) return;
        const auto size = static_cast<double>(datagram.size());
        sent_bytes_ += size;
        if (size <= free_bytes_) {
          free_bytes_ -= size;
        } else {
          dropped_bytes_ += size;
          datagram.clear();
        }
      };
    }
  }

  void run_links(Duration duration) {
    for (Duration time{0}; time < duration; time += 1ms) {
      free_bytes_ = std::min(free_bytes_ + kUplinkBytesPerMillisecond, kUplinkBufferBytes);
      // No link is always the first.
      for (size_t count = 0; count < links_.size(); ++count) {
        LinkPair& link = links_[(count + time / 1ms) % links_.size()];
        link.run_for(1ms, [&] { link.send_frame(0, Lane::kTransaction, 1000); });
      }
    }
  }
  void send_backlogs() {
    for (size_t index = 0; index < kBacklogLinkCount; ++index) {
      for (int count = 0; count < 600; ++count) links_[index].send_frame(0, Lane::kBulk, kBacklogFrameBytes);
    }
  }
  size_t get_backlog_bytes(size_t index) {
    return links_[index].get_deliveries(0, Lane::kBulk).size() * kBacklogFrameBytes;
  }

  LogCapture log_;
  std::array<LinkPair, 8> links_;
  double free_bytes_ = 0;
  double sent_bytes_ = 0;
  double dropped_bytes_ = 0;
};

TEST_F(SharedUplinkTest, BacklogsLeaveRoomForTheOtherLinks) {
  run_links(2s);
  send_backlogs();
  run_links(10s);
  EXPECT_LT(dropped_bytes_ / sent_bytes_, 0.02);
  // A retransmission takes two such delays.
  EXPECT_LT(links_.back().get_added_delay(0, Lane::kTransaction, 0.9), LinkPair::kDelay);
  for (size_t index = 0; index < kBacklogLinkCount; ++index) EXPECT_GT(get_backlog_bytes(index), 25'000'000);
}

TEST_F(SharedUplinkTest, RandomLossOnTheOtherLinksDoesNotStopBacklogs) {
  run_links(2s);
  send_backlogs();
  for (LinkPair& link : links_) link.set_conditions({.loss_probability = 0.01});
  run_links(10s);
  for (size_t index = 0; index < kBacklogLinkCount; ++index) EXPECT_GT(get_backlog_bytes(index), 15'000'000);
}

class TransientBottleneckTest : public testing::Test, protected LinkPair {
 protected:
  void run_traffic(Duration duration) {
    run_for(duration, [&] { send_frame(0, Lane::kTransaction, 1500); });
  }

  LogCapture log_;
};

TEST_F(TransientBottleneckTest, RateReturnsToTheEarlierTrafficWithinSecondsOfItsEnd) {
  connect_nodes();
  run_traffic(8s);
  set_conditions(0, {.bytes_per_second = 300'000});
  run_traffic(1500ms);
  ASSERT_LT(get_statistics(0).send_rate_limit, 500'000);
  set_conditions({});
  run_traffic(3s);
  EXPECT_LT(get_deliveries(0, Lane::kTransaction).back().latency, kDelay + 20ms);
}

}  // namespace
}  // namespace tideline::net
