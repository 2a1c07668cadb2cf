#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "net/transport.h"
#include "protocol/messaging/packet_router.h"

namespace tideline {

// Packets that all workers of a node read without copying them.
struct PacketBatch {
  WorkerInput get_input(size_t worker_index) const {
    return routed_packets ? routed_packets->get_input(worker_index) : WorkerInput{packets};
  }

  std::vector<IncomingFrame> frames;
  // From another worker of this node.
  std::vector<OutgoingFrame> local_frames;
  // They point into `frames` or `local_frames`.
  std::vector<ReceivedPacket> packets;
  // Absent if only one worker reads the batch.
  std::optional<RoutedPackets> routed_packets;
  // All packets are from Lane::kTransaction of peers. An overloaded worker reads other batches first.
  bool is_deferrable = false;
};

using SharedPacketBatch = std::shared_ptr<const PacketBatch>;

// The receiver of `frames` is also their sender.
inline std::shared_ptr<PacketBatch> make_local_batch(std::vector<OutgoingFrame> frames) {
  auto batch = std::make_shared<PacketBatch>();
  batch->local_frames = std::move(frames);
  // Only packets for other nodes have a shared payload.
  for (const OutgoingFrame& frame : batch->local_frames)
    batch->packets.push_back({frame.receiver, frame.get_body_parts().back()});
  return batch;
}

}  // namespace tideline
