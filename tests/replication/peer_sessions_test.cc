#include "protocol/session/peer_sessions.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

Time make_time(int seconds) { return Time(std::chrono::seconds(seconds)); }

TEST(PeerChannel, ReplacedProcessIsChosenAgainOnlyByAReplyAndRepeatsNoFrame) {
  PeerChannel channel;
  channel.record_frame(1, make_time(1));
  EXPECT_TRUE(channel.accept_frame(1, {.sequence = 5}));
  channel.record_frame(2, make_time(3));
  EXPECT_TRUE(channel.accept_frame(2, {.sequence = 1}));

  channel.record_frame(1, make_time(4));
  channel.record_reply(1, /*sent_at=*/make_time(2), make_time(4));
  EXPECT_FALSE(channel.accept_frame(1, {.sequence = 6}));
  EXPECT_EQ(channel.make_header(Lane::kReplication).receiver, 2);

  channel.record_reply(1, /*sent_at=*/make_time(4), make_time(5));
  EXPECT_FALSE(channel.accept_frame(1, {.sequence = 5}));
  EXPECT_TRUE(channel.accept_frame(1, {.sequence = 6}));
  EXPECT_EQ(channel.make_header(Lane::kReplication).receiver, 1);
}

TEST(LinkMonitor, ForgetsTheRoundTripOfAPauseOnceTheLinkIsDisconnected) {
  const Topology topology{.sites = {{"a"}, {"b"}}, .nodes = {{"a-1", 0}, {"b-1", 1}}};
  LinkMonitor monitor(topology, 0);
  monitor.record_reply(1, {.is_running = true}, std::chrono::seconds(15), make_time(20));
  EXPECT_EQ(monitor.update_links(make_time(20))[1].round_trip, std::chrono::seconds(15));
  EXPECT_LT(monitor.update_links(make_time(21))[1].round_trip, std::chrono::seconds(1));
}

class IdleSessionHost : public SessionHost {
  void send_frame(NodeId /*receiver*/, std::string /*frame*/) override {}
  void start_workers() override {}
  void update_links(std::span<const LinkState> /*links*/, const ClusterClock& /*clock*/) override {}
  void receive_topology(std::string_view /*bytes*/) override {}
  uint64_t get_wall_clock() const override { return 0; }
};

TEST(PeerSessions, SendsANewTopologyToAllPeersUnlessOneHasSentIt) {
  struct RecordingHost : IdleSessionHost {
    void send_frame(NodeId receiver, std::string frame) override { frames[receiver] = std::move(frame); }
    std::map<NodeId, std::string> frames;
  };
  Topology topology{.sites = {{"a"}, {"b"}, {"c"}}, .nodes = {{"a-1", 0}, {"b-1", 1}, {"c-1", 2}}};
  RecordingHost origin_host;
  RecordingHost peer_host;
  PeerSessions origin({.topology = &topology, .node = 0, .process = 7}, origin_host, make_time(1));
  PeerSessions peer({.topology = &topology, .node = 1, .process = 8}, peer_host, make_time(1));
  topology.version = 2;
  origin.set_topology(topology);
  const std::string frame = encode(FrameKind::kTopology, ProcessId{7}, topology);
  EXPECT_THAT(origin_host.frames, testing::ElementsAre(testing::Pair(1, frame), testing::Pair(2, frame)));
  peer.receive_frame(0, frame, make_time(2));
  peer.set_topology(topology);
  EXPECT_THAT(peer_host.frames, testing::IsEmpty());
}

TEST(PeerSessions, DeliversAFrameOnlyToTheProcessThatItAddresses) {
  const Topology topology{.sites = {{"a"}, {"b"}}, .nodes = {{"a-1", 0}, {"b-1", 1}}};
  IdleSessionHost host;
  PeerSessions sessions({.topology = &topology, .node = 0, .process = 7}, host, make_time(1));
  sessions.run_timers(make_time(5));
  for (const ProcessId receiver : {6, 7}) {
    const std::string frame =
        encode(FrameKind::kData, ProcessId{9}, DataHeader{receiver, Lane::kReplication, 1}) + "packet";
    EXPECT_EQ(sessions.receive_frame(1, frame, make_time(5)), receiver == 7 ? "packet" : "");
  }
}

}  // namespace
}  // namespace tideline
