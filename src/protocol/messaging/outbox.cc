#include "protocol/messaging/outbox.h"

namespace tideline {
namespace {

constexpr size_t kMaxReusedBytes = size_t{1} << 20;

void append_message(std::string& packet, const Envelope& envelope, std::string_view fields) {
  append_encoded(packet, get_encoded_size(envelope) + fields.size(), envelope);
  packet += fields;
}

}  // namespace

void Outbox::send_encoded(NodeId receiver, const Envelope& envelope, std::string_view fields) {
  append_message(get_packet(receiver, envelope, Lane::kControl), envelope, fields);
}

void Outbox::send_to_all_workers(NodeId receiver, const Envelope& envelope, std::string_view fields) {
  if (receiver == node_) append_message(loopback_, envelope, fields);
  append_message(packets_[receiver][static_cast<size_t>(Lane::kControl)], envelope, fields);
}

void Outbox::send_report(const SendAddress& address, const Answer& answer,
                         const DependencyVector& dependencies) {
  if (address.node < packets_.size())
    send_message(address.node, address.worker, Report{address.id, answer, dependencies});
}

void Outbox::take_loopback_messages(std::string& packet) {
  packet.clear();
  packet.swap(loopback_);
}

void Outbox::send_packets(WorkerHost& host) {
  for (size_t receiver = 0; receiver < packets_.size(); ++receiver) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      std::string& packet = packets_[receiver][lane];
      if (packet.empty()) continue;
      // The host gets a copy without spare capacity, and the buffer is reused unless it is large.
      const bool is_large = packet.capacity() > kMaxReusedBytes;
      host.send_packet(static_cast<NodeId>(receiver), static_cast<Lane>(lane),
                       is_large ? std::exchange(packet, {}) : packet);
      packet.clear();
    }
  }
}

}  // namespace tideline
