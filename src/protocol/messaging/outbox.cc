#include "protocol/messaging/outbox.h"

namespace tideline {
namespace {

void append_message(ByteBuffer& packet, const Envelope& envelope, std::string_view fields) {
  append_encoded(packet, get_encoded_size(envelope) + fields.size(), envelope);
  packet.append_bytes(fields);
}

}  // namespace

void Outbox::send_encoded(NodeId receiver, const Envelope& envelope, std::string_view fields) {
  append_message(get_packet(receiver, envelope, Lane::kControl), envelope, fields);
}

void Outbox::send_to_all_workers(NodeId receiver, const Envelope& envelope, std::string_view fields) {
  if (receiver == node_) append_message(loopback_, envelope, fields);
  // A link may work in this direction only, so it still gets the message.
  if (needs_relay(receiver, envelope)) append_message(relayed_packets_[receiver], envelope, fields);
  append_message(packets_[receiver][static_cast<size_t>(Lane::kControl)], envelope, fields);
}

void Outbox::send_report(const SendAddress& address, const Answer& answer,
                         const DependencyVector& dependencies) {
  if (address.node < packets_.size())
    send_message(address.node, address.worker, Report{address.id, answer, dependencies});
}

void Outbox::take_loopback_messages(ByteBuffer& packet) {
  packet.clear();
  packet.swap(loopback_);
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
  for (size_t receiver = 0; receiver < packets_.size(); ++receiver) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      ByteBuffer& packet = packets_[receiver][lane];
      if (packet.is_empty()) continue;
      host.send_packet(static_cast<NodeId>(receiver), static_cast<Lane>(lane),
                       std::string(packet.get_view()));
      packet.clear();
    }
  }
}

}  // namespace tideline
