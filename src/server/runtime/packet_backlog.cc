#include "server/runtime/packet_backlog.h"

#include <utility>

#include "base/check.h"
#include "protocol/messages/commit.h"
#include "protocol/messages/durability.h"
#include "protocol/messages/status.h"

namespace tideline {
namespace {

// The structures of a batch of heartbeats are larger than its packets.
size_t get_memory_bytes(const PacketBatch& batch) {
  size_t byte_count = sizeof(batch) + batch.frames.capacity() * sizeof(IncomingFrame) +
                      batch.local_frames.capacity() * sizeof(OutgoingFrame) +
                      batch.packets.capacity() * sizeof(ReceivedPacket);
  if (batch.routed_packets) byte_count += batch.routed_packets->get_memory_bytes();
  for (const IncomingFrame& frame : batch.frames) byte_count += frame.bytes.capacity();
  for (const OutgoingFrame& frame : batch.local_frames) byte_count += frame.get_size();
  return byte_count;
}

// The heartbeats in the batches that have not expired repeat the state that these messages carry.
bool is_repeated_by_heartbeats(const Envelope& envelope) {
  return envelope.type == get_message_type<LeaderStatus>() ||
         envelope.type == get_message_type<StampAnnouncement>() ||
         envelope.type == get_message_type<Publications>() ||
         envelope.type == get_message_type<PublicationDemand>() ||
         envelope.type == get_message_type<HotPartitionList>() ||
         envelope.type == get_message_type<DiskStatus>() || envelope.type == get_message_type<PieceLimit>();
}

}  // namespace

PacketBacklog::PacketBacklog(size_t limit_bytes, const Timeouts& timeouts, EnvelopeFilter is_for_worker)
    : limit_bytes_(limit_bytes),
      expiry_timeout_(timeouts.worker_stall),
      is_for_worker_(std::move(is_for_worker)) {}

void PacketBacklog::add_batch(SharedPacketBatch batch, Time now) {
  const size_t batch_bytes = get_memory_bytes(*batch);
  entries_.push_back({std::move(batch), now, batch_bytes});
  memory_bytes_ += batch_bytes;
  // The new entry has not waited, so it ends the loop.
  while (memory_bytes_ > limit_bytes_ && now - entries_.front().arrival_time >= expiry_timeout_) {
    expire_batch(*entries_.front().batch);
    memory_bytes_ -= entries_.front().memory_bytes;
    entries_.pop_front();
  }
}

size_t PacketBacklog::take_batches(std::vector<SharedPacketBatch>& batches, size_t max_bytes) {
  if (!local_frame_.body.empty()) {
    std::vector<OutgoingFrame> frames;
    frames.push_back(std::exchange(local_frame_, {}));
    batches.push_back(make_local_batch(std::move(frames)));
  }
  size_t taken_bytes = 0;
  for (; !entries_.empty() && taken_bytes < max_bytes; entries_.pop_front()) {
    taken_bytes += entries_.front().memory_bytes;
    batches.push_back(std::move(entries_.front().batch));
  }
  memory_bytes_ -= taken_bytes;
  return std::exchange(lost_packet_count_, 0);
}

void PacketBacklog::expire_batch(const PacketBatch& batch) {
  if (batch.local_frames.empty()) {
    lost_packet_count_ += batch.packets.size();
  } else {
    for (const ReceivedPacket& packet : batch.packets) copy_local_messages(packet);
  }
}

void PacketBacklog::copy_local_messages(const ReceivedPacket& packet) {
  local_frame_.receiver = packet.sender;
  for (Decoder messages(packet.bytes); !messages.is_empty();) {
    std::string_view message;
    Envelope envelope;
    TIDELINE_CHECK(messages.read(message) && Decoder(message).read(envelope));
    if (is_for_worker_(envelope) && !is_repeated_by_heartbeats(envelope))
      local_frame_.body += encode(message);
  }
}

}  // namespace tideline
