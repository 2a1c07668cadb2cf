// The transport on real sockets and threads.
#include "net/transport.h"

#include <map>

#include "emulator/emulator.h"
#include "net/certificates.h"
#include "net/queued_transport.h"
#include "net/test_support.h"

namespace tideline::net {
namespace {

class TransportTest : public testing::Test {
 protected:
  // Traffic passes through the emulator if there are `rules`.
  void configure_nodes(size_t node_count, const std::vector<LinkRule>& rules = {}) {
    const std::vector<std::string> addresses = find_free_addresses(2 * node_count);
    emulator_options_ = {.base_rules = rules, .control_socket = directory_.get_path() / "control"};
    for (size_t node = 0; node < node_count; ++node) {
      const std::string name = fmt::format("node{}", node);
      emulator_options_.nodes.push_back({name, name, addresses[node], addresses[node_count + node]});
      options_.nodes.push_back({name, addresses[rules.empty() ? node : node_count + node]});
    }
    // No frame is discarded on a slow machine.
    options_.peer_timeout = 100s;
    if (!rules.empty()) emulator_ = Emulator::create_emulator(emulator_options_).value();
    transports_.resize(node_count);
  }

  void start_node(NodeId node, bool uses_tls = false) {
    TransportOptions options = options_;
    options.node = node;
    options.listen_address = emulator_options_.nodes[node].listen_address;
    if (uses_tls) {
      const std::vector<CertificateRequest> requests{{{CertificateRole::kNode, options.nodes[node].name}}};
      ASSERT_TRUE(create_certificates(directory_.get_path(), requests).ok());
      options.tls = get_tls_files(directory_.get_path(), requests[0].identity);
    }
    transports_[node].reset();
    transports_[node] =
        std::make_unique<QueuedTransport>(options, [this, node](std::vector<IncomingFrame>& frames) {
          if (node == 0) std::this_thread::sleep_for(handler_delay_.load());
          const std::lock_guard lock(mutex_);
          for (IncomingFrame& frame : frames) {
            received_[{frame.sender, node, frame.lane}].push_back(std::move(frame.bytes));
          }
        });
  }

  void expect_frames(NodeId sender, NodeId receiver, Lane lane, const std::vector<std::string>& expected) {
    ASSERT_TRUE(wait_until([&] {
      const std::lock_guard lock(mutex_);
      return received_[{sender, receiver, lane}].size() >= expected.size();
    }));
    const std::lock_guard lock(mutex_);
    EXPECT_TRUE((std::exchange(received_[{sender, receiver, lane}], {}) == expected));
  }

  // Each node sends the frames to each other node, from its own thread.
  void exchange_frames(Lane lane, const std::vector<size_t>& sizes) {
    std::vector<std::string> contents;
    for (const size_t size : sizes) contents.push_back(make_random_bytes(size, contents.size()));
    const auto visit_peers = [&](NodeId node, const auto& visit) {
      for (NodeId peer = 0; peer < transports_.size(); ++peer) {
        if (peer != node) visit(peer);
      }
    };
    std::vector<std::jthread> senders;
    for (NodeId node = 0; node < transports_.size(); ++node) {
      senders.emplace_back([&, node] {
        std::vector<OutgoingFrame> frames;
        for (const std::string& content : contents) {
          const size_t header_size = std::min<size_t>(content.size(), 10);
          visit_peers(node, [&](NodeId peer) {
            frames.push_back({peer, lane, content.substr(0, header_size), content.substr(header_size)});
          });
          transports_[node]->send_frames(frames);
        }
      });
    }
    for (NodeId node = 0; node < transports_.size(); ++node) {
      visit_peers(node, [&](NodeId peer) { expect_frames(node, peer, lane, contents); });
    }
  }

  LogCapture log_;
  TemporaryDirectory directory_;
  TransportOptions options_;
  EmulatorOptions emulator_options_;
  std::unique_ptr<Emulator> emulator_;
  // Blocks the thread of node 0 at each batch of frames that it receives.
  std::atomic<Duration> handler_delay_{};
  std::mutex mutex_;
  std::map<std::tuple<NodeId, NodeId, Lane>, std::vector<std::string>> received_;
  std::vector<std::unique_ptr<QueuedTransport>> transports_;
};

TEST_F(TransportTest, DeliversFramesOfAllSizesInEachLane) {
  configure_nodes(2);
  for (const NodeId node : {0, 1}) start_node(node);
  for (const Lane lane : {Lane::kControl, Lane::kReplication, Lane::kBulk}) {
    exchange_frames(lane, {0, 1, 1372, 0, 65'000, 20'000'000, 100});
  }
  ASSERT_TRUE(wait_until([&] { return transports_[0]->get_statistics()[1].received_frames == 21; }));
  EXPECT_GT(transports_[0]->get_statistics()[1].received_bytes, 60'000'000);
}

// The busy thread of node 0 stays between two polls until the test clears is_blocked_.
class BusyTransportTest : public TransportTest {
 protected:
  void SetUp() override {
    configure_nodes(2);
    start_node(1);
    options_.get_next_poll_time = [this](Time now) {
      while (is_blocked_) {
        is_sleeping_ = true;
        std::this_thread::sleep_for(1ms);
      }
      return now;
    };
    start_node(0);
    exchange_frames(Lane::kControl, {10});
    is_blocked_ = true;
    for (std::vector<OutgoingFrame> frames; !is_sleeping_;) transports_[0]->send_frames(frames);
  }
  void TearDown() override {
    is_blocked_ = false;
    transports_[0].reset();
  }

  void send_frame(NodeId sender, std::string body) {
    std::vector<OutgoingFrame> frames;
    frames.push_back({.receiver = static_cast<NodeId>(1 - sender), .body = std::move(body)});
    transports_[sender]->send_frames(frames);
  }
  bool has_received_frames() {
    const std::lock_guard lock(mutex_);
    return !received_[{1, 0, Lane::kControl}].empty();
  }

  std::atomic<bool> is_blocked_ = false;
  std::atomic<bool> is_sleeping_ = false;
};

TEST_F(BusyTransportTest, FlushSendsFramesWhileTheThreadSleeps) {
  send_frame(0, "flushed");
  transports_[0]->flush_frames();
  expect_frames(0, 1, Lane::kControl, {"flushed"});
}

TEST_F(BusyTransportTest, PollReceivesFramesAndSuspendsTheThreadUntilItIsResumed) {
  send_frame(1, "polled");
  ASSERT_TRUE(wait_until([&] {
    transports_[0]->poll_socket(read_monotonic_clock() + 1h);
    return has_received_frames();
  }));
  expect_frames(1, 0, Lane::kControl, {"polled"});
  is_blocked_ = false;
  send_frame(1, "resumed");
  std::this_thread::sleep_for(50ms);
  EXPECT_FALSE(has_received_frames());
  transports_[0]->resume_polling();
  expect_frames(1, 0, Lane::kControl, {"resumed"});
}

TEST_F(BusyTransportTest, SuspensionExpiresAndPollsWithoutFlushesDoNotExtendIt) {
  transports_[0]->poll_socket(read_monotonic_clock() + 20ms);
  transports_[0]->poll_socket(read_monotonic_clock() + 1h);
  is_blocked_ = false;
  send_frame(0, "sent");
  expect_frames(0, 1, Lane::kControl, {"sent"});
}

TEST_F(BusyTransportTest, DestructorEndsASuspension) {
  transports_[0]->poll_socket(read_monotonic_clock() + 1h);
}

TEST_F(TransportTest, DeliversLargestDatagrams) {
  options_.max_datagram_bytes = kMaxBatchBytes;
  configure_nodes(2);
  for (const NodeId node : {0, 1}) start_node(node);
  exchange_frames(Lane::kReplication, {1'000'000, 5});
}

TEST_F(TransportTest, DeliversWithTlsThroughLossyEmulator) {
  configure_nodes(3, {{.delay = 5ms, .loss_probability = 0.02}});
  for (const NodeId node : {0, 1, 2}) start_node(node, /*uses_tls=*/true);
  exchange_frames(Lane::kReplication, std::vector<size_t>(100, 20'000));
  EXPECT_TRUE(wait_until([&] { return transports_[1]->get_statistics()[0].recovered_datagrams > 0; }));
}

TEST_F(TransportTest, ConnectsFortyNodes) {
  configure_nodes(40, {{.delay = 1ms}});
  for (NodeId node = 0; node < 40; ++node) start_node(node);
  exchange_frames(Lane::kControl, {100, 3000});
}

// Congestion control would otherwise mistake a node that lacks CPU time for a slow link.
TEST_F(TransportTest, RoundTripExcludesTimeInSocketBuffer) {
  configure_nodes(2, {{.delay = 100ms}});
  for (const NodeId node : {0, 1}) start_node(node);
  const auto get_statistics = [&] { return transports_[0]->get_statistics()[1]; };
  ASSERT_TRUE(wait_until([&] { return get_statistics().is_connected; }));
  const Duration initial_round_trip = get_statistics().round_trip;
  // The frame of node 1 blocks node 0, and the report of the other frame waits in the socket meanwhile.
  handler_delay_ = 4s;
  exchange_frames(Lane::kControl, {100});
  ASSERT_TRUE(wait_until([&] {
    const PeerStatistics statistics = get_statistics();
    return statistics.received_frames == 1 && statistics.queued_bytes == 0;
  }));
  // A sample has a weight of 1/8 in round_trip.
  EXPECT_LT(get_statistics().round_trip - initial_round_trip, handler_delay_.load() / 16);
}

TEST_F(TransportTest, ReconnectsAfterRestart) {
  configure_nodes(2);
  for (const NodeId node : {0, 1}) start_node(node, /*uses_tls=*/true);
  exchange_frames(Lane::kControl, {100});
  ASSERT_TRUE(wait_until([&] { return transports_[0]->get_statistics()[1].is_connected; }));
  start_node(1, /*uses_tls=*/true);
  ASSERT_TRUE(wait_until([&] { return transports_[0]->get_statistics()[1].reconnections == 1; }));
  exchange_frames(Lane::kControl, {200});
}

TEST_F(TransportTest, IgnoresMalformedDatagrams) {
  configure_nodes(2);
  for (const NodeId node : {0, 1}) start_node(node);
  UdpSocket socket = bind_loopback_socket();
  const SocketAddress address = SocketAddress::resolve_address(options_.nodes[0].address).value();
  for (size_t size = 1; size < 500; ++size) {
    const std::string bytes = make_random_bytes(size, size);
    socket.send_batches(std::array{DatagramBatch{address, bytes, size}});
  }
  exchange_frames(Lane::kControl, {100});
  EXPECT_THAT(log_.get_text(), testing::HasSubstr("is not a peer"));
}

TEST_F(TransportTest, CountsAndLogsSendErrors) {
  configure_nodes(3);
  // The kernel refuses to send to port 0.
  options_.nodes[1].address = "127.0.0.1:0";
  for (const NodeId node : {0, 2}) start_node(node);
  ASSERT_TRUE(wait_until([&] {
    const std::vector<PeerStatistics> statistics = transports_[0]->get_statistics();
    return statistics[1].send_errors > 0 && statistics[2].is_connected;
  }));
  EXPECT_EQ(transports_[0]->get_statistics()[2].send_errors, 0);
  EXPECT_THAT(log_.get_text(),
              testing::HasSubstr("cannot send to peer node1 at 127.0.0.1:0: Invalid argument"));
}

TEST(TransportOptionsTest, RejectsInvalidOptions) {
  const auto create_transport = [](TransportOptions options) {
    options.nodes.insert(options.nodes.begin(), {"self"});
    return Transport::create_transport(
               options, [](auto&) {}, [](auto&) { return Time::max(); })
        .status();
  };
  EXPECT_THAT(create_transport({.listen_address = "0.0.0.0:0"}), HasErrorText("not loopback and TLS is not"));
  EXPECT_TRUE(create_transport({.listen_address = "0.0.0.0:0", .insecure = true}).ok());
  EXPECT_THAT(create_transport({.listen_address = "127.0.0.1"}), HasErrorText("is not HOST:PORT"));
  EXPECT_THAT(create_transport({.nodes = {{"peer", "127.0.0.1:65536"}}, .listen_address = "127.0.0.1:0"}),
              HasErrorText("is not HOST:PORT"));
  EXPECT_THAT(create_transport({.nodes = {{"peer", "0.0.0.0:0"}}, .listen_address = "127.0.1.1:0"}),
              HasErrorText("the loopback address 127.0.1.1:0, which cannot reach peer peer"));
  EXPECT_THAT(create_transport({.node = 1, .listen_address = "127.0.0.1:0"}), HasErrorText("node id 1"));
  EXPECT_THAT(create_transport({.listen_address = "127.0.0.1:0", .max_datagram_bytes = 100}),
              HasErrorText("max_datagram_bytes is 100"));
  const UdpSocket socket = bind_loopback_socket();
  EXPECT_THAT(create_transport({.listen_address = socket.get_local_address().format_text()}),
              HasErrorText("Address already in use"));
}

}  // namespace
}  // namespace tideline::net
