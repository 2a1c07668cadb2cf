// Progress on links that delay each datagram independently, and so reorder them. Time is simulated.
#include <map>
#include <random>

#include "net/link_pair.h"

namespace tideline::net {
namespace {

class ReorderingLinkTest : public testing::Test, protected LinkPair {
 protected:
  void SetUp() override {
    connect_nodes();
    intercept_datagram = [this](NodeId sender, std::string& datagram) {
      std::string bytes = std::exchange(datagram, {});
      if (std::bernoulli_distribution(loss_probability_)(random_)) return;
      if (std::bernoulli_distribution(stray_probability_)(stray_random_))
        next_delay_ = Duration(stray_random_() % 900'000);
      const Duration jitter =
          std::exchange(next_delay_, 0ms) + Duration(random_() % (max_jitter_.count() + 1));
      datagrams_in_flight_.emplace(elapsed_time_ + kDelay + jitter, std::pair(1 - sender, std::move(bytes)));
    };
  }

  // Both nodes send control frames, and node 0 replicates at `bytes_per_second`.
  void run_live_traffic(Duration duration, size_t bytes_per_second = 0) {
    run_for(duration, [&] {
      elapsed_time_ += 1ms;
      if (elapsed_time_ % 10ms == 0ms) {
        for (const NodeId sender : {0, 1}) send_frame(sender, Lane::kControl, 100);
        if (bytes_per_second > 0) send_frame(0, Lane::kReplication, bytes_per_second / 100);
      }
      while (!datagrams_in_flight_.empty() && datagrams_in_flight_.begin()->first <= elapsed_time_) {
        const auto [receiver, bytes] = datagrams_in_flight_.extract(datagrams_in_flight_.begin()).mapped();
        inject_datagram(receiver, bytes);
      }
    });
  }

  // Returns how much later a frame arrives if its only datagram is lost.
  Duration measure_retransmission_delay() {
    loss_probability_ = 1;
    send_frame(0, Lane::kTransaction, 100);
    run_live_traffic(50ms);
    loss_probability_ = 0;
    run_live_traffic(3s);
    expect_all_delivered(0, Lane::kTransaction);
    return get_deliveries(0, Lane::kTransaction).back().latency - kDelay;
  }

  LogCapture log_;
  Duration max_jitter_{0};
  // Added to the delay of the next datagram only.
  Duration next_delay_{0};
  double loss_probability_ = 0;
  // The share of the datagrams that are up to 900 ms late.
  double stray_probability_ = 0;

 private:
  Duration elapsed_time_{0};
  std::mt19937 random_{1};
  std::mt19937 stray_random_{2};
  std::multimap<Duration, std::pair<NodeId, std::string>> datagrams_in_flight_;
};

// The parameter is the largest additional delay of a datagram, in milliseconds.
class JitteredLinkTest : public ReorderingLinkTest, public testing::WithParamInterface<int> {
 protected:
  JitteredLinkTest() { max_jitter_ = std::chrono::milliseconds(GetParam()); }
};

INSTANTIATE_TEST_SUITE_P(, JitteredLinkTest, testing::Values(20, 50, 200, 350, 800));

TEST_P(JitteredLinkTest, LargeFrameWaitsOnlyForItsLastDatagram) {
  run_live_traffic(10s);
  send_frame(0, Lane::kReplication, 1'000'000);
  run_live_traffic(max_jitter_ + kDelay + 30ms);
  expect_all_delivered(0, Lane::kReplication);
}

TEST_P(JitteredLinkTest, LiveTrafficIsNeitherThrottledNorRetransmitted) {
  run_live_traffic(10s, 3'000'000);
  EXPECT_LE(get_added_delay(0, Lane::kReplication, 1), max_jitter_ + 1ms);
  EXPECT_LE(get_added_delay(0, Lane::kControl, 1), max_jitter_ + 1ms);
  EXPECT_LT(get_statistics(0).retransmitted_bytes, get_statistics(0).sent_bytes / 20);
}

TEST_P(JitteredLinkTest, BacklogFinishes) {
  run_live_traffic(3s, 100'000);
  for (int count = 0; count < 100; ++count) send_frame(0, Lane::kBulk, 100'000);
  run_live_traffic(60s, 100'000);
  expect_all_delivered(0, Lane::kBulk);
}

TEST_P(JitteredLinkTest, LostDatagramsAreStillRepaired) {
  loss_probability_ = 0.1;
  run_live_traffic(5s, 300'000);
  run_live_traffic(15s);
  expect_all_delivered(0, Lane::kReplication);
}

TEST_F(ReorderingLinkTest, OneStrayDatagramDelaysNoRetransmission) {
  run_live_traffic(1s);
  const Duration delay = measure_retransmission_delay();
  next_delay_ = 900ms;
  run_live_traffic(1100ms);
  EXPECT_LE(measure_retransmission_delay(), delay + 15ms);
}

TEST_F(ReorderingLinkTest, RareStrayDatagramsDoNotSlowALossyLink) {
  loss_probability_ = 0.2;
  run_live_traffic(20s, 300'000);
  const Duration delay = get_added_delay(0, Lane::kReplication, 0.9);
  get_deliveries(0, Lane::kReplication).clear();
  stray_probability_ = 0.02;
  run_live_traffic(20s, 300'000);
  EXPECT_LE(get_added_delay(0, Lane::kReplication, 0.9), delay + 2 * kDelay);
}

TEST_F(ReorderingLinkTest, RetransmissionIsPromptAgainAfterReorderingHasEnded) {
  run_live_traffic(1s);
  const Duration delay = measure_retransmission_delay();
  max_jitter_ = 800ms;
  run_live_traffic(3s, 300'000);
  max_jitter_ = 0ms;
  run_live_traffic(22s);
  EXPECT_LE(measure_retransmission_delay(), delay + 15ms);
}

}  // namespace
}  // namespace tideline::net
