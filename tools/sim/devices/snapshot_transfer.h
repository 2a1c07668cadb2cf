// The simulated store's format of snapshot requests and chunks.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "sim/devices/disk.h"

namespace tideline::sim {

class SnapshotSource {
 public:
  // Returns the chunk that `request` asks for, or else the first chunk of the checkpoint on `disk`.
  // Returns none if the index of that checkpoint is less than `min_index`.
  std::optional<std::string> read_chunk(const ShardDisk& disk, EpochIndex min_index, std::string_view request,
                                        size_t chunk_bytes);

 private:
  struct Image {
    uint64_t id = 0;
    EpochIndex index = 0;
    std::string bytes;
  };

  // The most recent snapshots, so that a transfer survives later checkpoints.
  std::deque<Image> images_;
};

// Returns the checkpoint index of the snapshot to which a chunk of read_chunk belongs.
EpochIndex get_snapshot_index(std::string_view chunk);
std::string make_snapshot_request(const ShardDisk& disk);
// Returns true if `chunk` completed a snapshot, which has then replaced the checkpoint and rows on `disk`.
bool persist_snapshot_chunk(ShardDisk& disk, EpochIndex min_index, std::string_view chunk);

}  // namespace tideline::sim
