// The lanes of a link that clients' data keeps full. Time is simulated.
#include "net/link_pair.h"

namespace tideline::net {
namespace {

// The parameters are the lane of the clients' data, the link's megabytes per second, and its loss in percent.
class FullLinkTest : public testing::TestWithParam<std::tuple<Lane, int, int>>, protected LinkPair {
 protected:
  // The shortest election timeout.
  static constexpr Duration kMaxSilence = 450ms;

  void SetUp() override {
    connect_nodes();
    set_conditions(
        {.loss_probability = std::get<2>(GetParam()) / 100.0, .bytes_per_second = get_link_rate()});
  }

  static Lane get_client_lane() { return std::get<0>(GetParam()); }
  static uint64_t get_link_rate() { return uint64_t{1'000'000} * std::get<1>(GetParam()); }

  // Sends a control frame every 10 ms in each direction. Returns the longest time in which none arrived.
  Duration run_heartbeats(
      Duration duration, const std::function<void()>& on_step = [] {}) {
    Duration max_silence{0};
    run_for(duration, [&] {
      on_step();
      ++step_count_;
      for (const NodeId sender : {0, 1}) {
        if (step_count_ % 10 == 0) send_frame(sender, Lane::kControl, 200);
        const size_t count = get_deliveries(sender, Lane::kControl).size();
        silences_[sender] = std::exchange(counts_[sender], count) == count ? silences_[sender] + 1ms : 0ms;
        max_silence = std::max(max_silence, silences_[sender]);
      }
    });
    return max_silence;
  }

  // Queues as many bytes as the link carries in `second_count` seconds.
  void send_client_data(NodeId sender, int second_count) {
    for (int count = 0; count < 4 * second_count; ++count)
      send_frame(sender, get_client_lane(), get_link_rate() / 4);
  }

  LogCapture log_;

 private:
  int step_count_ = 0;
  std::array<size_t, 2> counts_{};
  std::array<Duration, 2> silences_{};
};

INSTANTIATE_TEST_SUITE_P(, FullLinkTest,
                         testing::Combine(testing::Values(Lane::kTransaction, Lane::kResult),
                                          testing::Values(1, 3, 12), testing::Values(0, 3, 10)));

TEST_P(FullLinkTest, ControlFramesKeepArrivingDuringBursts) {
  run_heartbeats(2s);
  for (int round = 0; round < 4; ++round) {
    send_client_data(0, 3);
    if (round % 2 == 1) send_client_data(1, 3);
    EXPECT_LT(run_heartbeats(15s).count(), kMaxSilence.count()) << "round " << round;
  }
  expect_all_delivered(0, get_client_lane());
}

TEST_P(FullLinkTest, ShortBurstIsNotRetransmittedAtTheInitialRateForEver) {
  constexpr size_t kBurstBytes = 3'000'000;
  send_frame(0, get_client_lane(), kBurstBytes);
  run_heartbeats(12s);
  expect_all_delivered(0, get_client_lane());
  EXPECT_LT(get_statistics(0).retransmitted_bytes, 4 * kBurstBytes);
}

TEST_P(FullLinkTest, EpochsAndCatchUpGetAShare) {
  send_client_data(0, 12);
  for (int count = 0; count < 100; ++count) {
    send_frame(0, Lane::kReplication, get_link_rate() / 100);
    send_frame(0, Lane::kBulk, get_link_rate() / 100);
  }
  run_heartbeats(12s);
  expect_all_delivered(0, Lane::kReplication);
  expect_all_delivered(0, Lane::kBulk);
}

class HeavyLossTest : public FullLinkTest {};

INSTANTIATE_TEST_SUITE_P(, HeavyLossTest,
                         testing::Combine(testing::Values(Lane::kTransaction), testing::Values(100),
                                          testing::Values(20, 30)));

TEST_P(HeavyLossTest, ControlFramesKeepArrivingBesideLiveTraffic) {
  const Duration silence = run_heartbeats(60s, [&] { send_frame(0, get_client_lane(), 2000); });
  EXPECT_LT(silence.count(), kMaxSilence.count());
}

}  // namespace
}  // namespace tideline::net
