#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "net/transport.h"

namespace tideline {

// Packets that all workers of a node read without copying them.
struct PacketBatch {
  struct Packet {
    NodeId sender = 0;
    // Points into `frames` or `local_frames`.
    std::string_view bytes;
  };

  std::vector<IncomingFrame> frames;
  // From another worker of this node.
  std::vector<OutgoingFrame> local_frames;
  std::vector<Packet> packets;
  // All packets are from Lane::kTransaction of peers. An overloaded worker reads other batches first.
  bool is_deferrable = false;
};

using SharedPacketBatch = std::shared_ptr<const PacketBatch>;

// The receiver of `frames` is also their sender.
inline SharedPacketBatch make_local_batch(std::vector<OutgoingFrame> frames) {
  auto batch = std::make_shared<PacketBatch>();
  batch->local_frames = std::move(frames);
  // Only packets for other nodes have a shared payload.
  for (const OutgoingFrame& frame : batch->local_frames)
    batch->packets.push_back({frame.receiver, frame.get_body_parts().back()});
  return batch;
}

}  // namespace tideline
