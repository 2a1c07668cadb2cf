#pragma once

#include <chrono>
#include <map>

#include "storage/store/snapshot_format.h"
#include "storage/store/version_set.h"

namespace tideline {

// Answers snapshot requests from pinned Versions. One thread at a time may call it.
class SnapshotSender {
 public:
  SnapshotSender(StoreContext& context, const VersionSet& versions)
      : context_(context), versions_(versions) {}

  // Returns the chunk for `request`. The store's checkpoint is at least `min_index`.
  std::string read_chunk(NodeId follower, EpochIndex min_index, std::string_view request);
  // The index of the snapshot from which read_chunk has just served `follower`.
  EpochIndex get_snapshot_index(NodeId follower) const { return snapshots_.at(follower).index; }
  // Releases the snapshots that have not been requested for `timeout`.
  void release_idle_snapshots(std::chrono::milliseconds timeout);

 private:
  struct PinnedSnapshot {
    EpochIndex index = 0;
    std::string manifest;
    uint64_t manifest_checksum = 0;
    // By table_id.
    std::map<uint64_t, std::shared_ptr<Table>> tables;
    std::chrono::steady_clock::time_point last_request_time;
  };

  PinnedSnapshot pin_current_version() const;
  std::string read_range(const PinnedSnapshot& snapshot, const FileRequest::Range& range, size_t max_bytes);
  void verify_piece(const Table& table, uint64_t offset, std::string_view bytes);

  StoreContext& context_;
  const VersionSet& versions_;
  std::map<NodeId, PinnedSnapshot> snapshots_;
  // For each table being sent, by table_id: the length and the CRC-64 of the prefix that has been read.
  std::map<uint64_t, std::pair<uint64_t, uint64_t>> verified_prefixes_;
};

}  // namespace tideline
