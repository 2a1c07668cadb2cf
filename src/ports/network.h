// What the protocol expects of the network between nodes.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "model/ids.h"

namespace tideline {

// The network may lose, repeat or reorder frames without harm to safety. For speed, it should deliver the
// frames of one lane in order, and no backlog should stop another lane: kControl has priority, kBulk takes
// spare capacity, and the other lanes share the link equally.
enum class Lane : uint8_t {
  // Publications, elections and heartbeats: nothing whose size a client chooses.
  kControl,
  // Requests, the commit protocol and answers.
  kTransaction,
  // Epochs.
  kReplication,
  // Final answers with large results.
  kResult,
  // Snapshots, catch-up, and large results of snapshot reads.
  kBulk,
  kLast = kBulk,
};
constexpr size_t kLaneCount = 5;

// No packet is larger. Packets for one node and lane may be concatenated into one packet.
constexpr size_t kMaxPacketBytes = size_t{1} << 30;

// Follows from the time since the last datagram of a node. See FailureDetector.
enum class Liveness : uint8_t { kAlive, kSuspected, kFailed };

// What a node has measured about its link to another node.
struct LinkState {
  bool is_connected = false;
  Duration round_trip{0};
  // While the link is disconnected: a node that is connected to both ends, or kNoNode.
  NodeId relay = kNoNode;
  Liveness liveness = Liveness::kAlive;
  Time liveness_changed_at = Time::min();
  // The number of the peer's processes that this process has heard. It reveals a restart that was too fast to
  // disconnect the link.
  uint32_t process_count = 0;
};

}  // namespace tideline
