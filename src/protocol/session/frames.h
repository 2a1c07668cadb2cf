// The frames between nodes: a FrameKind, the sender's ProcessId, and then the body of that kind.
#pragma once

#include "ports/network.h"
#include "protocol/session/node_start.h"

namespace tideline {

enum class FrameKind : uint8_t {
  kHello,
  kHelloReply,
  kData,
  // It has no body. See FailureDetector.
  kBeacon,
  // It has no body. The answer is a kTopology.
  kTopologyRequest,
  // The body is the sender's encoded Topology.
  kTopology,
  // The body is for the controller. See src/server/topology/controller_thread.h.
  kLoadReport,
  kLast = kLoadReport,
};

// Announces the sender's process, and measures the round trip.
struct Hello {
  int64_t sent_at = 0;
  // The sender may need a relay. Otherwise the reply may omit HelloReply::round_trips_ms.
  bool needs_round_trips = false;

  TIDELINE_FIELDS(sent_at, needs_round_trips)
};

struct HelloReply {
  ProcessId requester = 0;
  int64_t sent_at = 0;
  // The replier has started its workers.
  bool is_running = false;
  // The replier's uncorrected wall clock.
  uint64_t wall_clock = 0;
  // Indexed by NodeId: the replier's round trips in milliseconds, rounded up, or 0 where it is not connected.
  std::vector<uint32_t> round_trips_ms;
  // ClockGuard::estimate_highest_clock at the time of `wall_clock`.
  uint64_t highest_clock = 0;
  // Topology::version of the replier.
  uint64_t topology_version = 0;
  // The time from the arrival of the hello to this reply.
  uint32_t delay_us = 0;

  TIDELINE_FIELDS(requester, sent_at, is_running, wall_clock, round_trips_ms, highest_clock, topology_version,
                  delay_us)
};

// Precedes a packet. A frame is addressed to one process, which accepts each sequence of a lane at most once.
struct DataHeader {
  ProcessId receiver = 0;
  Lane lane = Lane::kControl;
  uint64_t sequence = 0;

  TIDELINE_FIELDS(receiver, lane, sequence)
};

}  // namespace tideline
