// The hellos between two nodes that share no shard.
#include <gmock/gmock.h>

#include "protocol/session/peer_sessions.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

class RecordingHost final : public SessionHost {
 public:
  std::vector<std::string> frames;
  std::vector<LinkState> links;

 private:
  void send_frame(NodeId /*receiver*/, std::string frame) override { frames.push_back(std::move(frame)); }
  void start_workers() override {}
  void update_links(std::span<const LinkState> states, const ClusterClock& /*clock*/) override {
    links.assign(states.begin(), states.end());
  }
  void receive_topology(std::string_view /*bytes*/) override {}
  uint64_t get_wall_clock() const override { return 0; }
};

class DeferredHelloTest : public testing::Test {
 protected:
  static constexpr Duration kOneWayDelay = 1ms;

  // Returns the number of steps in which node 0 has sent frames.
  int run_for(Duration duration) {
    int send_count = 0;
    for (const Time end = now_ + duration; now_ < end; now_ += kOneWayDelay) {
      const std::array arrivals{std::exchange(hosts_[1].frames, {}), std::exchange(hosts_[0].frames, {})};
      for (NodeId node = 0; node < 2; ++node) {
        for (const std::string& frame : arrivals[node]) sessions_[node].receive_frame(1 - node, frame, now_);
        sessions_[node].run_timers(now_);
      }
      send_count += hosts_[0].frames.empty() ? 0 : 1;
    }
    return send_count;
  }

  Time now_{1h};
  const Topology topology_{.sites = {{"a"}, {"b"}}, .nodes = {{"a-1", 0}, {"b-1", 1}}};
  std::array<RecordingHost, 2> hosts_;
  std::array<PeerSessions, 2> sessions_{
      PeerSessions({.topology = &topology_, .node = 0, .process = 1}, hosts_[0], now_),
      PeerSessions({.topology = &topology_, .node = 1, .process = 2}, hosts_[1], now_)};
};

TEST_F(DeferredHelloTest, ReplyLeavesWithTheNextHelloAndItsDelayIsNotPartOfTheRoundTrip) {
  run_for(2s);
  EXPECT_EQ(run_for(1s), 10);
  EXPECT_TRUE(hosts_[0].links[1].is_connected);
  EXPECT_EQ(hosts_[0].links[1].round_trip, 2 * kOneWayDelay);
}

TEST_F(DeferredHelloTest, DataFrameTakesTheDueHelloAndTheReplyAlong) {
  run_for(2s + 5ms);
  ASSERT_TRUE(hosts_[0].frames.empty());
  sessions_[0].send_due_hello(1, now_);
  EXPECT_EQ(hosts_[0].frames.size(), 2);
  EXPECT_EQ(run_for(90ms), 0);
}

}  // namespace
}  // namespace tideline
