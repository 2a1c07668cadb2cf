// Concatenates the packets of a node's workers into frames, and limits the rate of frames to each peer.
//
// A busy node has something for every other node in each iteration, so without a limit the datagrams of a
// cluster grow with the square of its node count. journal/decisions/scale-out.md has the measurements.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "model/topology.h"
#include "net/transport.h"
#include "server/runtime/iteration_pacer.h"

namespace tideline {

// The arguments of one WorkerHost::send_state_packet.
struct StatePacket {
  uint16_t worker_index = 0;
  std::vector<NodeId> receivers;
  std::string body;
};

// The packets of one peer and lane keep their order. A peer with little traffic gets its packets at once.
class FrameScheduler {
 public:
  // A peer's packets are due at once if they have this many bytes, since waiting would save few datagrams.
  static constexpr size_t kMaxHeldBytes = size_t{32} << 10;
  // Keeps heartbeats and votes timely in a cluster of any size.
  static constexpr Duration kMaxFrameInterval = std::chrono::milliseconds(10);
  // After a peer's epochs, its frames carry their acknowledgements for about this long.
  static constexpr Duration kAcknowledgementDuration = std::chrono::milliseconds(20);

  // The peers at the site of `node` together get about one turn per `frame_spacing`, and so do the others.
  // The leaders that await an acknowledgement get twice as many, and an epoch is never held.
  FrameScheduler(const Topology& topology, NodeId node, Duration frame_spacing);

  // `topology` is a successor of the last one. Held packets stay.
  void set_topology(const Topology& topology);
  // Takes the bodies of `packets`, and clears the vector.
  void add_packets(std::vector<OutgoingFrame>& packets);
  // The next frame of each receiver ends with the worker's latest state packet.
  void add_state_packet(StatePacket packet);
  // `peer` has sent a frame in Lane::kReplication.
  void record_epochs(NodeId peer, Time now);
  // Appends the frames that are due at `now` to `frames`. Returns when the next are due.
  Time take_due_frames(Time now, std::vector<OutgoingFrame>& frames);

 private:
  struct Peer {
    Duration frame_interval{0};
    IterationPacer pacer;
    std::array<std::vector<OutgoingFrame>, kLaneCount> lanes;
    size_t held_bytes = 0;
    // The workers whose state packets are held.
    std::vector<uint16_t> state_workers;
    Time acknowledgement_end = Time::min();
  };

  void take_frames(NodeId receiver, std::vector<OutgoingFrame>& frames);

  NodeId node_;
  Duration frame_spacing_;
  // Indexed by NodeId.
  std::vector<Peer> peers_;
  // Indexed by worker.
  std::vector<std::string> state_packets_;
};

}  // namespace tideline
