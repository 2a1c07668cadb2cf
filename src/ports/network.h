// What the protocol expects of the network between nodes.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "model/ids.h"

namespace tideline {

// The network may lose, repeat or reorder frames without harm to safety. For speed, it should deliver the
// frames of one lane in order, and a backlog in one lane should not delay an earlier lane.
enum class Lane : uint8_t {
  // Publications, elections, heartbeats and the commit protocol.
  kControl,
  // Epochs.
  kReplication,
  // Snapshots.
  kBulk,
  kLast = kBulk,
};
constexpr size_t kLaneCount = 3;

// No packet is larger. Packets for one node and lane may be concatenated into one packet.
constexpr size_t kMaxPacketBytes = size_t{1} << 30;

// What a node has measured about its link to another node.
struct LinkState {
  bool is_connected = false;
  Duration round_trip{0};
  // While the link is disconnected: a node that is connected to both ends, or kNoNode.
  NodeId relay = kNoNode;
};

}  // namespace tideline
