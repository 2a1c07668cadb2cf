// The frames between nodes: a FrameKind, a FrameSender, and then the body of that kind.
#pragma once

#include "ports/network.h"
#include "protocol/session/node_record.h"

namespace tideline {

enum class FrameKind : uint8_t { kHello, kHelloReply, kData, kLast = kData };

struct FrameSender {
  StartIdentity identity;
  // The sender has compared its disk with its witnesses' records, and has saved its start count.
  bool is_verified = false;
  bool is_running = false;
  LogSequence synced_sequence = 0;

  TIDELINE_FIELDS(identity, is_verified, is_running, synced_sequence)
};

// Registers the sender's start, and measures the round trip.
struct Hello {
  int64_t sent_at = 0;
  StartHistory history;

  TIDELINE_FIELDS(sent_at, history)
};

struct HelloReply {
  StartIdentity requester;
  int64_t sent_at = 0;
  // The replier's record of the requester, whose start it has accepted if the identities are equal.
  WitnessRecord record;
  // record.progress.start_count as it is on the replier's disk.
  uint64_t saved_start_count = 0;
  // The replier's uncorrected wall clock.
  uint64_t wall_clock = 0;
  // Indexed by NodeId: the replier's round trips in milliseconds, rounded up, or 0 where it is not connected.
  std::vector<uint32_t> round_trips_ms;
  // ClockGuard::estimate_highest_clock at the time of `wall_clock`.
  uint64_t highest_clock = 0;
  TIDELINE_FIELDS(requester, sent_at, record, saved_start_count, wall_clock, round_trips_ms, highest_clock)
};

// Precedes a packet. A frame is addressed to one process, which accepts each sequence of a lane at most once.
struct DataHeader {
  uint64_t receiver_nonce = 0;
  Lane lane = Lane::kControl;
  uint64_t sequence = 0;

  TIDELINE_FIELDS(receiver_nonce, lane, sequence)
};

}  // namespace tideline
