#include "protocol/messaging/outbox.h"

namespace tideline {

struct Outbox::LargePacket {
  LargePacket(const Outbox& outbox, NodeId receiver, Lane lane, ByteBuffer packet)
      : receiver(receiver),
        lane(lane),
        bytes(std::move(packet)),
        memory(outbox.memory_),
        charge(outbox.get_pool(lane), receiver, bytes.get_size()) {}

  NodeId receiver;
  Lane lane;
  ByteBuffer bytes;
  // The host may keep the packet after the worker is destroyed.
  std::shared_ptr<NodeMemory> memory;
  MemoryCharge charge;
};

void Outbox::close_packet(ByteBuffer& packet, NodeId receiver, Lane lane) {
  // After a copy, `packet` keeps its capacity for the next iteration.
  auto closed = std::make_shared<LargePacket>(
      *this, receiver, lane, packet.get_size() > max_open_bytes_ ? std::exchange(packet, {}) : packet);
  packet.clear();
  if (&packet == &loopback_) {
    closed_loopback_.push_back(std::move(closed));
  } else {
    large_packets_.push_back(std::move(closed));
  }
}

void Outbox::append_message(ByteBuffer& packet, NodeId receiver, const Envelope& envelope,
                            std::string_view fields) {
  append_encoded(packet, get_encoded_size(envelope) + fields.size(), envelope);
  packet.append_bytes(fields);
  close_if_full(packet, receiver, Lane::kControl);
}

bool Outbox::has_capacity(NodeId receiver, Lane lane) const {
  if (receiver >= packets_.size()) return true;
  const MemoryPool& pool = get_pool(lane);
  const size_t uncharged_bytes = packets_[receiver][static_cast<size_t>(lane)].get_size() +
                                 (receiver == node_ ? loopback_ : relayed_packets_[receiver]).get_size();
  if (uncharged_bytes >= pool.get_limit_bytes() / 2) return false;
  if (pool.has_capacity(receiver)) return true;
  // The host keeps the packets for a failed peer for seconds, and those of two peers can fill the pool.
  return directory_.is_connected(receiver) && pool.has_capacity(receiver, count_disconnected_bytes(pool));
}

size_t Outbox::count_disconnected_bytes(const MemoryPool& pool) const {
  size_t byte_count = 0;
  for (size_t peer = 0; peer < packets_.size(); ++peer) {
    if (!directory_.is_connected(static_cast<NodeId>(peer))) byte_count += pool.get_counted_bytes(peer);
  }
  return byte_count;
}

void Outbox::send_encoded(NodeId receiver, const Envelope& envelope, std::string_view fields) {
  append_message(get_packet(receiver, envelope, Lane::kControl), receiver, envelope, fields);
}

void Outbox::send_to_all_workers(NodeId receiver, const Envelope& envelope, std::string_view fields) {
  if (receiver == node_) append_message(loopback_, receiver, envelope, fields);
  // A link may work in this direction only, so it still gets the message.
  if (needs_relay(receiver, envelope)) append_message(relayed_packets_[receiver], receiver, envelope, fields);
  append_message(get_open_packet(receiver, Lane::kControl), receiver, envelope, fields);
}

void Outbox::send_report(const SendAddress& address, const Answer& answer,
                         const DependencyVector& dependencies) {
  if (address.node < packets_.size())
    send_message(address.node, address.worker, Report{address.id, answer, dependencies});
}

size_t Outbox::get_loopback_bytes() const {
  return (closed_loopback_.empty() ? loopback_ : closed_loopback_.front()->bytes).get_size();
}

void Outbox::take_loopback_messages(ByteBuffer& packet) {
  packet.clear();
  if (closed_loopback_.empty()) return packet.swap(loopback_);
  packet.swap(closed_loopback_.front()->bytes);
  closed_loopback_.pop_front();
}

void Outbox::send_packets(WorkerHost& host) {
  for (size_t index = 0; index < relayed_packets_.size(); ++index) {
    ByteBuffer& packet = relayed_packets_[index];
    if (packet.is_empty()) continue;
    const auto receiver = static_cast<NodeId>(index);
    const NodeId relay = directory_.get_relay(receiver);
    send_message(relay == kNoNode ? receiver : relay, 0, RelayedPacket{node_, receiver, packet.get_view()});
    packet.clear();
  }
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
    host.send_large_packet(packet->receiver, packet->lane, {packet, &packet->bytes});
  large_packets_.clear();
}

}  // namespace tideline
