// Two PeerLinks that are joined by emulated links, in simulated time.
#pragma once

#include <array>
#include <functional>

#include "emulator/emulated_link.h"
#include "net/link/peer_link.h"
#include "net/test_support.h"

namespace tideline::net {

struct Delivery {
  uint64_t sequence = 0;
  Duration latency{0};
};

class LinkPair {
 public:
  static constexpr Duration kDelay = 100ms;

  LinkPair();

  // These take effect when the node next starts.
  TransportOptions& get_options(NodeId node) { return nodes_[node].options; }
  // Node 0 then stands for the same machine as node 0 of `other`.
  void share_uplink_pacer(const LinkPair& other) { nodes_[0].uplink_pacer = other.nodes_[0].uplink_pacer; }
  void start_node(NodeId node);
  // Starts both nodes and runs until they are connected.
  void connect_nodes();
  // The delay of the link is kDelay plus conditions.delay.
  void set_conditions(NodeId sender, emulator::LinkConditions conditions);
  void set_conditions(const emulator::LinkConditions& conditions);

  // Sends a frame of at least 16 bytes, whose content the receiver verifies.
  void send_frame(NodeId sender, Lane lane, size_t size);
  // Calls `on_step` once in each simulated millisecond.
  void run_for(
      Duration duration, const std::function<void()>& on_step = [] {});
  // Advances the time without running the nodes.
  void skip_time(Duration duration) { now_ += duration; }
  void inject_datagram(NodeId receiver, std::string_view datagram);

  std::vector<Delivery>& get_deliveries(NodeId sender, Lane lane);
  // Expects that each frame of the lane has arrived once, in order.
  void expect_all_delivered(NodeId sender, Lane lane);
  bool is_last_frame_delivered(NodeId sender, Lane lane);
  Duration get_added_delay(NodeId sender, Lane lane, double quantile);
  HelloLimiter& get_hello_limiter(NodeId node) { return nodes_[node].hello_limiter; }
  const PeerStatistics& get_statistics(NodeId node) const { return nodes_[node].link->get_statistics(); }

  // Sees each datagram before the emulated link does, and may change it.
  std::function<void(NodeId sender, std::string& datagram)> intercept_datagram = [](NodeId, std::string&) {};

 private:
  struct Node {
    TransportOptions options;
    KeyExchangeFactory make_key_exchange;
    HelloLimiter hello_limiter;
    std::shared_ptr<UplinkPacer> uplink_pacer = std::make_shared<UplinkPacer>();
    std::unique_ptr<PeerLink> link;
    emulator::EmulatedLink outgoing_link{1};
    std::array<uint64_t, kLaneCount> sent_counts{};
    std::array<std::vector<Delivery>, kLaneCount> deliveries;
  };

  void write_datagrams(NodeId sender);

  const std::string content_ = make_random_bytes(1 << 16, 0);
  std::array<Node, 2> nodes_;
  Time now_{1000s};
};

}  // namespace tideline::net
