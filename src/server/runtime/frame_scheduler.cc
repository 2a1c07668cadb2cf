#include "server/runtime/frame_scheduler.h"

#include <algorithm>
#include <span>

namespace tideline {
namespace {

// Beyond this size, copying a packet costs more than a frame of its own.
constexpr size_t kMaxConcatenatedBytes = size_t{64} << 10;
// With this discount, a cluster of five nodes never holds the frames of a tick.
constexpr int kUnpacedPeerCount = 3;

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
    const Duration interval = (group_size - kUnpacedPeerCount) * frame_spacing_;
    peers_[peer].frame_interval = std::clamp(interval, Duration::zero(), kMaxFrameInterval);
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

Time FrameScheduler::take_due_frames(Time now, std::vector<OutgoingFrame>& frames) {
  Time next_due_time = Time::max();
  for (Peer& peer : peers_) {
    if (peer.held_bytes == 0) continue;
    if (now >= peer.pacer.get_next_start()) {
      peer.pacer.record_iteration(now, peer.frame_interval);
      peer.take_frames(frames);
    } else if (peer.held_bytes >= kMaxHeldBytes) {
      peer.take_frames(frames);
    } else {
      next_due_time = std::min(next_due_time, peer.pacer.get_next_start());
    }
  }
  return next_due_time;
}

void FrameScheduler::Peer::take_frames(std::vector<OutgoingFrame>& frames) {
  for (std::vector<OutgoingFrame>& lane : lanes) {
    for (std::span packets = lane; !packets.empty();) frames.push_back(concatenate_packets(packets));
    lane.clear();
  }
  held_bytes = 0;
}

}  // namespace tideline
