// Concatenates the packets of a node's workers into frames, and limits the rate of frames to each peer.
//
// Every node publishes to every other node in each iteration, so without a limit the datagrams of a cluster
// grow with the square of its node count. journal/decisions/scale-out.md has the measurements.
#pragma once

#include <array>
#include <vector>

#include "model/topology.h"
#include "net/transport.h"
#include "server/runtime/iteration_pacer.h"

namespace tideline {

// The packets of one peer and lane keep their order. A peer with little traffic gets its packets at once.
class FrameScheduler {
 public:
  // A peer's packets are due at once if they have this many bytes, since waiting would save few datagrams.
  static constexpr size_t kMaxHeldBytes = size_t{32} << 10;
  // Keeps heartbeats and votes timely in a cluster of any size.
  static constexpr Duration kMaxFrameInterval = std::chrono::milliseconds(10);

  // The peers at the site of `node` together get about one turn per `frame_spacing`, and so do the others.
  FrameScheduler(const Topology& topology, NodeId node, Duration frame_spacing);

  // `topology` is a successor of the last one. Held packets stay.
  void set_topology(const Topology& topology);
  // Takes the bodies of `packets`, and clears the vector.
  void add_packets(std::vector<OutgoingFrame>& packets);
  // Appends the frames that are due at `now` to `frames`. Returns when the next are due.
  Time take_due_frames(Time now, std::vector<OutgoingFrame>& frames);

 private:
  struct Peer {
    Duration frame_interval{0};
    IterationPacer pacer;
    std::array<std::vector<OutgoingFrame>, kLaneCount> lanes;
    size_t held_bytes = 0;

    void take_frames(std::vector<OutgoingFrame>& frames);
  };

  NodeId node_;
  Duration frame_spacing_;
  // Indexed by NodeId.
  std::vector<Peer> peers_;
};

}  // namespace tideline
