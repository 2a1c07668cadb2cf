#include "protocol/messaging/packet_router.h"

#include "protocol/messages/commit.h"
#include "protocol/messages/durability.h"

namespace tideline {

// Each thread reuses one.
struct PacketRouter::Batch {
  struct Worker {
    void add_message(NodeId sender, std::string_view bytes) {
      if (!packets.empty() && packets.back().sender == sender &&
          packets.back().bytes.end() == bytes.begin()) {
        packets.back().bytes = {packets.back().bytes.begin(), bytes.end()};
      } else {
        packets.push_back({sender, bytes});
      }
    }

    std::vector<ReceivedPacket> packets;
    std::vector<Publication> publications;
  };

  void broadcast_message(NodeId sender, std::string_view bytes) {
    for (Worker& worker : workers) worker.add_message(sender, bytes);
  }

  std::vector<Worker> workers;
  Publications message;
  uint64_t stamp_clock = 0;
};

WorkerInput RoutedPackets::get_input(size_t worker_index) const {
  const Offsets begin = offsets_[worker_index];
  const Offsets end = offsets_[worker_index + 1];
  return {std::span(packets_).subspan(begin.packet, end.packet - begin.packet),
          std::span(publications_).subspan(begin.publication, end.publication - begin.publication),
          watermarks_, stamp_clock_};
}

size_t RoutedPackets::get_memory_bytes() const {
  return std::span(packets_).size_bytes() + std::span(publications_).size_bytes() +
         std::span(offsets_).size_bytes() + watermarks_.capacity() * sizeof(Position);
}

RoutedPackets PacketRouter::route_packets(std::span<const ReceivedPacket> packets) {
  thread_local Batch batch;
  batch.workers.resize(worker_count_);
  batch.stamp_clock = 0;
  for (const auto& [sender, packet] : packets) {
    for (Decoder messages(packet); !messages.is_empty();) {
      const std::string_view remainder = messages.get_remainder();
      if (std::string_view bytes; messages.read(bytes)) {
        route_message(sender, {remainder.begin(), bytes.end()}, bytes, batch);
      } else {
        batch.broadcast_message(sender, remainder);
      }
    }
  }

  RoutedPackets routed;
  routed.offsets_.reserve(worker_count_ + 1);
  RoutedPackets::Offsets end;
  routed.offsets_.push_back(end);
  for (const Batch::Worker& worker : batch.workers) {
    end.packet += worker.packets.size();
    end.publication += worker.publications.size();
    routed.offsets_.push_back(end);
  }
  routed.packets_.reserve(end.packet);
  routed.publications_.reserve(end.publication);
  for (Batch::Worker& worker : batch.workers) {
    routed.packets_.insert(routed.packets_.end(), worker.packets.begin(), worker.packets.end());
    routed.publications_.insert(routed.publications_.end(), worker.publications.begin(),
                                worker.publications.end());
    worker.packets.clear();
    worker.publications.clear();
  }
  if (end.publication > 0 || batch.stamp_clock > 0) merge_batch(batch, routed);
  return routed;
}

void PacketRouter::route_message(NodeId sender, std::string_view delimited_bytes, std::string_view bytes,
                                 Batch& batch) const {
  Decoder decoder(bytes);
  Envelope envelope;
  if (!decoder.read(envelope) || !versions_.is_supported(envelope.version))
    return batch.broadcast_message(sender, delimited_bytes);
  if (const Route route = envelope.get_schema().route; route != Route::kAllWorkers) {
    if (route != Route::kGateway && envelope.target >= shard_workers_.get_shard_count()) return;
    const size_t worker_index = route == Route::kGateway ? envelope.target : shard_workers_[envelope.target];
    if (worker_index < worker_count_) batch.workers[worker_index].add_message(sender, delimited_bytes);
    return;
  }
  if (envelope.type == get_message_type<Publications>() &&
      add_publications(decoder.get_remainder(), envelope.version, batch))
    return;
  if (StampAnnouncement stamp;
      envelope.type == get_message_type<StampAnnouncement>() && decoder.read_all(stamp)) {
    batch.stamp_clock = std::max(batch.stamp_clock, stamp.clock);
    return;
  }
  batch.broadcast_message(sender, delimited_bytes);
}

bool PacketRouter::add_publications(std::string_view fields, ClusterVersion version, Batch& batch) const {
  AtVersion at_version{version};
  if (!decode(fields, at_version, batch.message) || !batch.message.is_valid()) return false;
  for (const Publication& publication : batch.message.entries)
    batch.workers[shard_workers_[publication.position.shard]].publications.push_back(publication);
  return true;
}

void PacketRouter::merge_batch(const Batch& batch, RoutedPackets& routed) {
  routed.watermarks_.reserve(routed.publications_.size());
  const std::lock_guard lock(mutex_);
  stamp_clock_ = std::max(stamp_clock_, batch.stamp_clock);
  for (const auto& [position, slot] : routed.publications_) {
    if (position.shard >= shards_.size()) shards_.resize(position.shard + 1);
    ShardState& state = shards_[position.shard];
    // A stalled worker may have lost a batch, so a heartbeat's repetition repeats the watermark too.
    const bool is_repetition = !kIsEarlier(state.publications.get_position(slot), position);
    const std::optional<Position> watermark = state.publications.record_publication(slot, position);
    const bool has_advanced = watermark.has_value() && kIsEarlier(state.watermark, *watermark);
    if (has_advanced) state.watermark = *watermark;
    if ((has_advanced || (is_repetition && state.watermark.index > 0)) &&
        !std::exchange(state.is_listed, true))
      routed.watermarks_.push_back(state.watermark);
  }
  for (Position& watermark : routed.watermarks_) {
    ShardState& state = shards_[watermark.shard];
    watermark = state.watermark;
    state.is_listed = false;
  }
  // A watermark must not reach a worker before the stamps that preceded its publications.
  if (batch.stamp_clock > 0 || !routed.watermarks_.empty()) routed.stamp_clock_ = stamp_clock_;
}

}  // namespace tideline
