#include "server/runtime/frame_scheduler.h"

#include <algorithm>
#include <span>

namespace tideline {
namespace {

// Beyond this size, copying a packet costs more than a frame of its own.
constexpr size_t kMaxConcatenatedBytes = size_t{64} << 10;
// With this discount, a cluster of five nodes never holds the frames of a tick.
constexpr int kUnpacedPeerCount = 3;

// Returns the interval at which `peer_count` peers together get about one frame per `spacing`.
Duration compute_interval(ptrdiff_t peer_count, Duration spacing) {
  return std::clamp<Duration>((peer_count - kUnpacedPeerCount) * spacing, Duration::zero(),
                              FrameScheduler::kMaxFrameInterval);
}

// Moves the leading packets that fit one frame from `packets` to the result.
OutgoingFrame concatenate_packets(std::span<OutgoingFrame>& packets) {
  size_t byte_count = packets[0].body.size();
  size_t packet_count = 1;
  while (packet_count < packets.size() && packets[0].shared_body == nullptr &&
         packets[packet_count].shared_body == nullptr &&
         byte_count + packets[packet_count].body.size() <= kMaxConcatenatedBytes)
    byte_count += packets[packet_count++].body.size();
  OutgoingFrame frame = std::move(packets[0]);
  frame.body.reserve(byte_count);
  for (const OutgoingFrame& packet : packets.subspan(1, packet_count - 1)) frame.body += packet.body;
  packets = packets.subspan(packet_count);
  return frame;
}

}  // namespace

FrameScheduler::FrameScheduler(const Topology& topology, NodeId node, Duration frame_spacing)
    : node_(node), frame_spacing_(frame_spacing) {
  set_topology(topology);
}

void FrameScheduler::set_topology(const Topology& topology) {
  const SiteId site = topology.nodes[node_].site;
  int local_peer_count = -1;
  int remote_peer_count = 0;
  for (const Topology::Node& peer : topology.nodes) {
    if (!peer.is_removed()) ++(peer.site == site ? local_peer_count : remote_peer_count);
  }
  peers_.resize(topology.nodes.size());
  for (size_t peer = 0; peer < peers_.size(); ++peer) {
    const int group_size = topology.nodes[peer].site == site ? local_peer_count : remote_peer_count;
    peers_[peer].frame_interval = compute_interval(group_size, frame_spacing_);
  }
}

void FrameScheduler::add_packets(std::vector<OutgoingFrame>& packets) {
  for (OutgoingFrame& packet : packets) {
    Peer& peer = peers_[packet.receiver];
    peer.held_bytes += packet.get_size();
    peer.lanes[static_cast<size_t>(packet.lane)].push_back(std::move(packet));
  }
  packets.clear();
}

void FrameScheduler::add_state_packet(StatePacket packet) {
  state_packets_.resize(std::max<size_t>(state_packets_.size(), packet.worker_index + 1));
  state_packets_[packet.worker_index] = std::move(packet.body);
  for (const NodeId receiver : packet.receivers) {
    std::vector<uint16_t>& workers = peers_[receiver].state_workers;
    if (std::ranges::count(workers, packet.worker_index) == 0) workers.push_back(packet.worker_index);
  }
}

void FrameScheduler::record_epochs(NodeId peer, Time now) {
  if (peer < peers_.size()) peers_[peer].acknowledgement_end = now + kAcknowledgementDuration;
}

Time FrameScheduler::take_due_frames(Time now, std::vector<OutgoingFrame>& frames) {
  const auto awaits_acknowledgement = [&](const Peer& peer) { return now < peer.acknowledgement_end; };
  const Duration acknowledgement_interval =
      compute_interval(std::ranges::count_if(peers_, awaits_acknowledgement), frame_spacing_ / 2);
  Time next_due_time = Time::max();
  for (NodeId node = 0; node < peers_.size(); ++node) {
    Peer& peer = peers_[node];
    if (peer.held_bytes == 0 && peer.state_workers.empty()) continue;
    const Duration interval = awaits_acknowledgement(peer)
                                  ? std::min(peer.frame_interval, acknowledgement_interval)
                                  : peer.frame_interval;
    const bool has_epochs = !peer.lanes[static_cast<size_t>(Lane::kReplication)].empty();
    if (now >= peer.pacer.get_next_start() || has_epochs || peer.held_bytes >= kMaxHeldBytes) {
      if (now >= peer.pacer.get_next_start()) peer.pacer.record_iteration(now, interval);
      take_frames(node, frames);
    } else {
      next_due_time = std::min(next_due_time, peer.pacer.get_next_start());
    }
  }
  return next_due_time;
}

void FrameScheduler::take_frames(NodeId receiver, std::vector<OutgoingFrame>& frames) {
  Peer& peer = peers_[receiver];
  if (!peer.state_workers.empty()) {
    OutgoingFrame& state = peer.lanes[static_cast<size_t>(Lane::kControl)].emplace_back();
    state.receiver = receiver;
    for (const uint16_t worker_index : peer.state_workers) state.body += state_packets_[worker_index];
    peer.state_workers.clear();
  }
  for (std::vector<OutgoingFrame>& lane : peer.lanes) {
    for (std::span packets = lane; !packets.empty();) frames.push_back(concatenate_packets(packets));
    lane.clear();
  }
  peer.held_bytes = 0;
}

}  // namespace tideline
