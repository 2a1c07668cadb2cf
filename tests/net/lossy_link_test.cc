// Progress on links with heavy random loss, and the response to loss that is congestion. Time is simulated.
#include "net/link_pair.h"

namespace tideline::net {
namespace {

using emulator::LinkConditions;

// The parameter is the loss in percent, in both directions.
class RandomLossTest : public testing::TestWithParam<int>, protected LinkPair {
 protected:
  void SetUp() override { connect_nodes(); }

  void set_lossy_conditions(LinkConditions conditions = {}) {
    conditions.loss_probability = GetParam() / 100.0;
    set_conditions(conditions);
  }
  void run_live_traffic(Duration duration, size_t bytes_per_second) {
    run_for(duration, [&] { send_frame(0, Lane::kReplication, bytes_per_second / 1000); });
  }
  void send_backlog(int megabyte_count) {
    for (int count = 0; count < 10 * megabyte_count; ++count) send_frame(0, Lane::kBulk, 100'000);
  }

  LogCapture log_;
};

INSTANTIATE_TEST_SUITE_P(, RandomLossTest, testing::Values(5, 8, 12, 20, 30, 40));

TEST_P(RandomLossTest, BacklogFinishesOnIdleLink) {
  set_lossy_conditions();
  send_backlog(20);
  run_for(25s);
  expect_all_delivered(0, Lane::kBulk);
}

TEST_P(RandomLossTest, BacklogFinishesBesideLiveTraffic) {
  set_lossy_conditions();
  run_live_traffic(3s, 1'000'000);
  send_backlog(20);
  run_live_traffic(25s, 1'000'000);
  expect_all_delivered(0, Lane::kBulk);
}

TEST_P(RandomLossTest, BacklogFinishesAfterOutage) {
  set_lossy_conditions();
  send_backlog(5);
  run_live_traffic(1s, 100'000);
  set_conditions({.is_blocked = true});
  run_live_traffic(5s, 100'000);
  set_lossy_conditions();
  send_backlog(20);
  run_live_traffic(30s, 100'000);
  EXPECT_TRUE(is_last_frame_delivered(0, Lane::kBulk));
}

TEST_P(RandomLossTest, BacklogFinishesIfDelayAndJitterBeginWithLoss) {
  send_backlog(20);
  run_live_traffic(500ms, 100'000);
  set_lossy_conditions({.delay = 80ms, .jitter = 20ms});
  run_live_traffic(45s, 100'000);
  expect_all_delivered(0, Lane::kBulk);
}

TEST_P(RandomLossTest, BacklogFinishesOnSlowLink) {
  set_lossy_conditions({.bytes_per_second = 4'000'000});
  send_backlog(20);
  run_live_traffic(40s, 200'000);
  expect_all_delivered(0, Lane::kBulk);
}

TEST_P(RandomLossTest, LiveTrafficKeepsItsRate) {
  set_lossy_conditions();
  run_live_traffic(20s, 4'000'000);
  EXPECT_GT(get_deliveries(0, Lane::kReplication).size(), 16'000);
}

// A policer drops what exceeds its rate, and has no queue whose delay would reveal it.
TEST_P(RandomLossTest, PolicerIsNotTakenForRandomLoss) {
  set_lossy_conditions();
  send_backlog(10);
  run_live_traffic(15s, 100'000);
  set_conditions({});
  constexpr size_t kBytesPerMillisecond = 3000;
  size_t token_count = 0;
  size_t dropped_bytes = 0;
  intercept_datagram = [&](NodeId sender, std::string& datagram) {
    if (sender != 0) return;
    if (datagram.size() <= token_count) {
      token_count -= datagram.size();
    } else {
      dropped_bytes += std::exchange(datagram, {}).size();
    }
  };
  const auto add_tokens = [&] {
    token_count = std::min(token_count + kBytesPerMillisecond, 10 * kBytesPerMillisecond);
  };
  send_backlog(80);
  run_for(10s, add_tokens);
  dropped_bytes = 0;
  const uint64_t previous_sent_bytes = get_statistics(0).sent_bytes;
  run_for(10s, add_tokens);
  const uint64_t sent_bytes = get_statistics(0).sent_bytes - previous_sent_bytes;
  EXPECT_GT(sent_bytes, 10'000 * kBytesPerMillisecond / 2);
  EXPECT_LT(dropped_bytes, sent_bytes / 10);
}

}  // namespace
}  // namespace tideline::net
