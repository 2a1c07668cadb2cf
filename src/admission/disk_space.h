// Decides which writes a node's free disk space allows.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "model/topology.h"

namespace tideline {

// The part of the reserve for deletes, and for the writes that are admitted before every node has heard of a
// shortage.
constexpr uint64_t kDiskMarginBytes = uint64_t{512} << 20;

enum class DiskSpace : uint8_t {
  kSufficient,
  // Less than the reserve is free. Of the writes, only deletes are admitted.
  kLow,
  // Most of the reserve is used. Even a delete takes space until it is compacted, so no write is admitted.
  kExhausted,
  // The log has little room left even for reuse of its segments, so an idle leader does not log its clock.
  kFull,
  kLast = kFull,
};

struct DiskUsage {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  // What the log, checkpoints and compactions may take without any new data.
  uint64_t working_bytes = 0;
  // No checkpoint or compaction is queued or running, so waiting frees no space.
  bool is_storage_idle = false;
};

// Returns the free space below which a node is kLow.
uint64_t get_disk_reserve_bytes(const DiskUsage& usage);
// Returns the free space that missed epochs may take. `pending_bytes` is what write buffers, compactions and
// snapshot transfers have yet to write to the volume.
uint64_t get_usable_disk_bytes(const DiskUsage& usage, uint64_t pending_bytes);
// Until the storage is idle, leaving kLow takes more free space than entering it, so that the state does not
// alternate with each table of a compaction.
DiskSpace classify_disk_space(const DiskUsage& usage, DiskSpace previous);

// What one worker has heard about the disks of all nodes. A write fills the disks of all replicas of its
// shards.
class ClusterDiskSpace {
 public:
  explicit ClusterDiskSpace(size_t node_count) : reports_(node_count) {}

  void set_node_count(size_t node_count) { reports_.resize(node_count); }
  void record_report(NodeId node, DiskSpace space, Time now);
  // True if no node is short of space.
  bool is_ample(Time now) const { return now >= last_expiry_; }
  // Returns the worst state among the `copies` of a shard.
  DiskSpace get_shard_space(const ReplicaNodes& copies, Time now) const;

 private:
  struct Report {
    DiskSpace space = DiskSpace::kSufficient;
    // A node that has stopped takes no writes, so it must not block those of the other replicas.
    Time expiry;
  };

  std::vector<Report> reports_;
  Time last_expiry_ = Time::min();
};

}  // namespace tideline
