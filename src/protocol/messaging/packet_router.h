// Divides the packets that arrive at a node among its workers, so that each message is scanned once.
//
// Every worker needs the watermarks of all shards and the highest stamp, and every worker of the cluster
// sends its part of them in each tick. The router decodes and merges those messages for the whole node. A
// worker gets publications only for its own shards, because it combines them with its own at once.
#pragma once

#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "model/shard_workers.h"
#include "protocol/durability/publication_set.h"

namespace tideline {

struct ReceivedPacket {
  NodeId sender = 0;
  std::string_view bytes;
};

// What one worker receives of a batch of packets.
struct WorkerInput {
  // Runs of whole messages, in their order of arrival.
  std::span<const ReceivedPacket> packets;
  std::span<const Publication> publications;
  std::span<const Position> watermarks;
  // The highest stamp that the node has received, or 0 if the batch has neither a stamp nor a watermark.
  uint64_t stamp_clock = 0;

  bool is_empty() const {
    return packets.empty() && publications.empty() && watermarks.empty() && stamp_clock == 0;
  }
};

// It points into the packets that were routed.
class RoutedPackets {
 public:
  WorkerInput get_input(size_t worker_index) const;
  size_t get_memory_bytes() const;

 private:
  friend class PacketRouter;

  struct Offsets {
    uint32_t packet = 0;
    uint32_t publication = 0;
  };

  // These two are ordered by worker.
  std::vector<ReceivedPacket> packets_;
  std::vector<Publication> publications_;
  // Where the entries of each worker begin, and then where those of the last end.
  std::vector<Offsets> offsets_;
  std::vector<Position> watermarks_;
  uint64_t stamp_clock_ = 0;
};

// Thread-safe.
class PacketRouter {
 public:
  PacketRouter(ShardWorkers shard_workers, size_t worker_count, ClusterVersions versions = {})
      : shard_workers_(std::move(shard_workers)), worker_count_(worker_count), versions_(versions) {}

  // Every worker gets the messages that cannot be decoded, and counts them as malformed.
  RoutedPackets route_packets(std::span<const ReceivedPacket> packets);

 private:
  struct Batch;
  struct ShardState {
    PublicationSet publications;
    Position watermark;
    // The current batch passes `watermark` on.
    bool is_listed = false;
  };

  void route_message(NodeId sender, std::string_view delimited_bytes, std::string_view bytes,
                     Batch& batch) const;
  bool add_publications(std::string_view fields, ClusterVersion version, Batch& batch) const;
  void merge_batch(const Batch& batch, RoutedPackets& routed);

  const ShardWorkers shard_workers_;
  const size_t worker_count_;
  const ClusterVersions versions_;

  std::mutex mutex_;
  // Indexed by ShardId.
  std::vector<ShardState> shards_;
  uint64_t stamp_clock_ = 0;
};

}  // namespace tideline
