#include "net/link_pair.h"

#include <algorithm>

namespace tideline::net {
namespace {

struct FrameHeader {
  uint64_t sequence;
  Time send_time;
};

struct DatagramList final : DatagramSink {
  char* reserve_datagram(size_t max_size) override { return datagrams.emplace_back(max_size, '\0').data(); }
  void commit_datagram(size_t size) override { datagrams.back().resize(size); }

  std::vector<std::string> datagrams;
};

// Repeats a suffix of `content` that depends on `sequence`.
std::string make_body(std::string_view content, uint64_t sequence, size_t size) {
  std::string body;
  while (body.size() < size) body.append(content.substr(sequence % 997, size - body.size()));
  return body;
}

}  // namespace

LinkPair::LinkPair() {
  for (const NodeId node : {0, 1}) {
    nodes_[node].options = {.node = node, .nodes = {{"east"}, {"west"}}, .cluster_id = "cluster"};
    nodes_[node].outgoing_link = emulator::EmulatedLink(node);
  }
  set_conditions({});
}

void LinkPair::start_node(NodeId node) {
  Node& state = nodes_[node];
  state.make_key_exchange = make_key_exchange_factory(state.options, state.options.tls).value();
  state.hello_limiter = {};
  state.link = std::make_unique<PeerLink>(state.options, 1 - node, state.make_key_exchange,
                                          state.hello_limiter, *state.uplink_pacer);
}

void LinkPair::connect_nodes() {
  start_node(0);
  start_node(1);
  run_for(1s);
  ASSERT_TRUE(get_statistics(0).is_connected && get_statistics(1).is_connected);
}

void LinkPair::set_conditions(NodeId sender, emulator::LinkConditions conditions) {
  conditions.delay += kDelay;
  nodes_[sender].outgoing_link.set_conditions(conditions);
}

void LinkPair::set_conditions(const emulator::LinkConditions& conditions) {
  for (const NodeId sender : {0, 1}) set_conditions(sender, conditions);
}

void LinkPair::send_frame(NodeId sender, Lane lane, size_t size) {
  const FrameHeader header{nodes_[sender].sent_counts[static_cast<size_t>(lane)]++, now_};
  nodes_[sender].link->queue_frame({static_cast<NodeId>(1 - sender), lane,
                                    std::string(reinterpret_cast<const char*>(&header), sizeof header),
                                    make_body(content_, header.sequence, size - sizeof header)},
                                   now_);
}

void LinkPair::run_for(Duration duration, const std::function<void()>& on_step) {
  for (const Time end = now_ + duration; now_ < end; now_ += 1ms) {
    on_step();
    for (const NodeId sender : {0, 1}) {
      emulator::EmulatedLink& link = nodes_[sender].outgoing_link;
      while (link.get_next_delivery_time() <= now_) inject_datagram(1 - sender, link.take_batch().bytes);
    }
    for (const NodeId sender : {0, 1}) write_datagrams(sender);
  }
}

void LinkPair::write_datagrams(NodeId sender) {
  Node& node = nodes_[sender];
  if (!node.link) return;
  DatagramList list;
  // A time in the past would make the transport's thread spin.
  ASSERT_GT(node.link->write_datagrams(now_, list), now_);
  for (std::string& datagram : list.datagrams) {
    ASSERT_LE(datagram.size(), node.options.max_datagram_bytes);
    intercept_datagram(sender, datagram);
    if (!datagram.empty()) node.outgoing_link.add_batch({{}, datagram, datagram.size()}, now_);
  }
}

void LinkPair::inject_datagram(NodeId receiver, std::string_view datagram) {
  std::vector<IncomingFrame> frames;
  if (nodes_[receiver].link) nodes_[receiver].link->receive_datagram(datagram, now_, frames);
  for (const IncomingFrame& frame : frames) {
    ASSERT_GE(frame.bytes.size(), sizeof(FrameHeader));
    const auto header = load_value<FrameHeader>(frame.bytes);
    const std::string_view body = std::string_view(frame.bytes).substr(sizeof header);
    ASSERT_TRUE(body == make_body(content_, header.sequence, body.size())) << "frame " << header.sequence;
    std::vector<Delivery>& deliveries = get_deliveries(frame.sender, frame.lane);
    ASSERT_TRUE(deliveries.empty() || deliveries.back().sequence < header.sequence);
    deliveries.push_back({header.sequence, now_ - header.send_time});
  }
}

std::vector<Delivery>& LinkPair::get_deliveries(NodeId sender, Lane lane) {
  return nodes_[sender].deliveries[static_cast<size_t>(lane)];
}

void LinkPair::expect_all_delivered(NodeId sender, Lane lane) {
  EXPECT_EQ(get_deliveries(sender, lane).size(), nodes_[sender].sent_counts[static_cast<size_t>(lane)]);
}

bool LinkPair::is_last_frame_delivered(NodeId sender, Lane lane) {
  const std::vector<Delivery>& deliveries = get_deliveries(sender, lane);
  return !deliveries.empty() &&
         deliveries.back().sequence + 1 == nodes_[sender].sent_counts[static_cast<size_t>(lane)];
}

Duration LinkPair::get_added_delay(NodeId sender, Lane lane, double quantile) {
  std::vector<Delivery> deliveries = get_deliveries(sender, lane);
  std::ranges::sort(deliveries, {}, &Delivery::latency);
  return deliveries.at(static_cast<size_t>(quantile * static_cast<double>(deliveries.size() - 1))).latency -
         kDelay;
}

}  // namespace tideline::net
