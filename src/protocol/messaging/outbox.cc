#include "protocol/messaging/outbox.h"

#include <algorithm>

#include "protocol/messages/commit.h"
#include "protocol/messages/relay.h"
#include "protocol/messages/replication.h"
#include "protocol/options.h"

namespace tideline {

struct Outbox::LargePacket {
  LargePacket(const Outbox& outbox, NodeId receiver, Lane lane, SharedPacket packet)
      : receiver(receiver),
        lane(lane),
        packet(std::move(packet)),
        memory(outbox.memory_),
        charge(outbox.get_pool(lane), receiver, this->packet.get_size()) {}

  NodeId receiver;
  Lane lane;
  SharedPacket packet;
  // The host may keep the packet after the worker is destroyed.
  std::shared_ptr<NodeMemory> memory;
  MemoryCharge charge;
};

void Outbox::set_nodes(const Topology& topology) {
  shard_count_ = topology.shards.size();
  const size_t node_count = topology.nodes.size();
  packets_.resize(node_count);
  relayed_packets_.resize(node_count);
  passed_stamp_clocks_.resize(node_count);
  is_removed_.clear();
  for (const Topology::Node& node : topology.nodes) is_removed_.push_back(node.is_removed());
}

void Outbox::close_packet(ByteBuffer& packet, NodeId receiver, Lane lane) {
  // After a copy, `packet` keeps its capacity for the next iteration.
  auto closed = std::make_shared<LargePacket>(
      *this, receiver, lane,
      SharedPacket{packet.get_size() > max_open_bytes_ ? std::exchange(packet, {}) : packet});
  packet.clear();
  if (&packet == &loopback_) {
    closed_loopback_.push_back(std::move(closed));
  } else {
    large_packets_.push_back(std::move(closed));
  }
}

void Outbox::send_epoch(NodeId receiver, ShardId shard, const Append& append,
                        const std::shared_ptr<const std::string>& payload, Lane lane) {
  static_assert(Append::kSchema.relay == Relay::kNever);
  if (payload->size() <= max_open_bytes_) return send_message(receiver, shard, append, lane);
  SharedPacket packet{std::exchange(get_open_packet(receiver, lane), {}), payload};
  packet.payload_offset = append_delimited_without(
      packet.bytes, append.payload, Envelope{get_message_type<Append>(), shard, versions_.active}, append);
  large_packets_.push_back(std::make_shared<LargePacket>(*this, receiver, lane, std::move(packet)));
}

void Outbox::append_message(ByteBuffer& packet, NodeId receiver, Lane lane, Envelope envelope,
                            std::string_view fields) {
  TIDELINE_CHECK(envelope.get_schema().min_version <= versions_.active);
  envelope.version = versions_.active;
  std::string converted_fields;
  if (versions_.active < versions_.newest) {
    converted_fields = convert_to_version(versions_.active, envelope.type, fields);
    fields = converted_fields;
  }
  append_encoded(packet, get_encoded_size(envelope) + fields.size(), envelope);
  packet.append_bytes(fields);
  close_if_full(packet, receiver, lane);
}

void Outbox::append_stamp_announcement(ByteBuffer& packet) const {
  append_delimited(packet, Envelope{get_message_type<StampAnnouncement>(), 0, versions_.active},
                   StampAnnouncement{heard_stamp_clock_});
}

bool Outbox::has_capacity(NodeId receiver, Lane lane) const {
  if (receiver >= packets_.size()) return true;
  // Relayed packets are charged to the relay.
  const NodeId next_hop = get_next_hop(receiver);
  return has_link_capacity(receiver, lane) &&
         (next_hop == receiver || lane == Lane::kReplication || has_link_capacity(next_hop, lane));
}

bool Outbox::has_link_capacity(NodeId receiver, Lane lane) const {
  const MemoryPool& pool = get_pool(lane);
  size_t uncharged_bytes = receiver == node_ ? loopback_.get_size() : 0;
  for (size_t index = 0; index < kLaneCount; ++index) {
    if (&get_pool(static_cast<Lane>(index)) == &pool)
      uncharged_bytes += packets_[receiver][index].get_size() + relayed_packets_[receiver][index].get_size();
  }
  if (uncharged_bytes >= pool.get_limit_bytes() / 2) return false;
  if (pool.has_capacity(receiver)) return true;
  // The host keeps the packets for a failed peer for seconds, and those of two peers can fill the pool.
  return cluster_view_.is_connected(receiver) && pool.has_capacity(receiver, count_disconnected_bytes(pool));
}

size_t Outbox::count_disconnected_bytes(const MemoryPool& pool) const {
  size_t byte_count = 0;
  for (size_t peer = 0; peer < packets_.size(); ++peer) {
    if (!cluster_view_.is_connected(static_cast<NodeId>(peer))) byte_count += pool.get_counted_bytes(peer);
  }
  return byte_count;
}

void Outbox::send_encoded(NodeId receiver, const Envelope& envelope, std::string_view fields) {
  const Lane lane = envelope.get_schema().default_lane;
  append_message(get_packet(receiver, envelope, lane), receiver, lane, envelope, fields);
}

void Outbox::send_to_all_workers(NodeId receiver, const Envelope& envelope, std::string_view fields) {
  if (is_removed_[receiver]) return;
  const Lane lane = envelope.get_schema().default_lane;
  if (receiver == node_) append_message(loopback_, receiver, lane, envelope, fields);
  // A link may work in this direction only, so it still gets the message.
  if (needs_relay(receiver, envelope))
    append_message(get_relayed_packet(receiver, lane), receiver, lane, envelope, fields);
  append_message(get_open_packet(receiver, lane), receiver, lane, envelope, fields);
}

void Outbox::forward_packet(const RelayedPacket& relayed) {
  // The source sees only the first link, which may be faster than the second.
  const bool is_large = relayed.lane != Lane::kControl && relayed.packet.size() > max_uncharged_bytes_;
  if (is_large && !has_link_capacity(relayed.destination, relayed.lane)) return;
  send_message(relayed.destination, 0, relayed, relayed.lane);
}

void Outbox::send_report(const SendAddress& address, const Report& report) {
  // A gateway ignores the reports of a send after the final one, so only that may overtake others.
  const bool is_large = report.answer.is_final && report.answer.verdict.results.size() >
                                                      std::min(kSmallOutputBytes, max_uncharged_bytes_);
  send_to_gateway(address, report, is_large ? Lane::kResult : Lane::kTransaction);
}

void Outbox::report_abort(const SendAddress& address, Cause cause) {
  send_report(address, {address.id, make_abort_answer(cause)});
}

size_t Outbox::get_loopback_bytes() const {
  return (closed_loopback_.empty() ? loopback_ : closed_loopback_.front()->packet.bytes).get_size();
}

void Outbox::take_loopback_messages(ByteBuffer& packet) {
  packet.clear();
  if (closed_loopback_.empty()) return packet.swap(loopback_);
  packet.swap(closed_loopback_.front()->packet.bytes);
  closed_loopback_.pop_front();
}

void Outbox::send_relayed_packets() {
  for (size_t index = 0; index < relayed_packets_.size(); ++index) {
    const auto receiver = static_cast<NodeId>(index);
    for (size_t lane_index = 0; lane_index < kLaneCount; ++lane_index) {
      const auto lane = static_cast<Lane>(lane_index);
      ByteBuffer& packet = get_relayed_packet(receiver, lane);
      if (packet.is_empty()) continue;
      send_message(get_next_hop(receiver), 0, RelayedPacket{node_, receiver, packet.get_view(), lane}, lane);
      packet.clear();
    }
  }
}

bool Outbox::has_packets() const {
  const auto has_bytes = [](const LanePackets& packets) {
    return !std::ranges::all_of(packets, &ByteBuffer::is_empty);
  };
  return !large_packets_.empty() || std::ranges::any_of(packets_, has_bytes) ||
         std::ranges::any_of(relayed_packets_, has_bytes);
}

void Outbox::send_packets(WorkerHost& host) {
  send_relayed_packets();
  send_large_packets(host);
  for (size_t receiver = 0; receiver < packets_.size(); ++receiver) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      ByteBuffer& packet = packets_[receiver][lane];
      if (packet.get_size() > max_uncharged_bytes_) {
        close_packet(packet, static_cast<NodeId>(receiver), static_cast<Lane>(lane));
      } else if (!packet.is_empty()) {
        host.send_packet(static_cast<NodeId>(receiver), static_cast<Lane>(lane),
                         std::string(packet.get_view()));
        packet.clear();
      }
    }
  }
  send_large_packets(host);
}

void Outbox::send_large_packets(WorkerHost& host) {
  for (const std::shared_ptr<LargePacket>& packet : large_packets_)
    host.send_large_packet(packet->receiver, packet->lane, {packet, &packet->packet});
  large_packets_.clear();
}

}  // namespace tideline
