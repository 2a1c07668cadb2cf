#include "admission/disk_space.h"

#include <algorithm>

namespace tideline {
namespace {

constexpr Duration kReportLifetime = std::chrono::seconds(3);

// Returns the free space below which a node is kExhausted.
uint64_t get_exhaustion_bytes(const DiskUsage& usage) {
  return std::min(get_disk_reserve_bytes(usage) / 8, kDiskMarginBytes / 4);
}

}  // namespace

uint64_t get_disk_reserve_bytes(const DiskUsage& usage) {
  return std::min(usage.working_bytes + kDiskMarginBytes, usage.capacity_bytes / 2);
}

uint64_t get_usable_disk_bytes(const DiskUsage& usage, uint64_t pending_bytes) {
  // A node that is kExhausted also has to get over a restart.
  const uint64_t min_free_bytes = pending_bytes + get_exhaustion_bytes(usage) / 2;
  return usage.available_bytes - std::min(usage.available_bytes, min_free_bytes);
}

DiskSpace classify_disk_space(const DiskUsage& usage, DiskSpace previous) {
  const uint64_t reserve_bytes = get_disk_reserve_bytes(usage);
  if (usage.available_bytes < get_exhaustion_bytes(usage) / 8) return DiskSpace::kFull;
  if (usage.available_bytes < get_exhaustion_bytes(usage)) return DiskSpace::kExhausted;
  const bool has_hysteresis = previous != DiskSpace::kSufficient && !usage.is_storage_idle;
  const uint64_t min_bytes = has_hysteresis ? reserve_bytes + reserve_bytes / 8 : reserve_bytes;
  return usage.available_bytes < min_bytes ? DiskSpace::kLow : DiskSpace::kSufficient;
}

void ClusterDiskSpace::record_report(NodeId node, DiskSpace space, Time now) {
  reports_[node] = {space, now + kReportLifetime};
  if (space != DiskSpace::kSufficient) last_expiry_ = reports_[node].expiry;
}

DiskSpace ClusterDiskSpace::get_shard_space(const ReplicaNodes& copies, Time now) const {
  DiskSpace space = DiskSpace::kSufficient;
  for (const NodeId node : copies) {
    if (now < reports_[node].expiry) space = std::max(space, reports_[node].space);
  }
  return space;
}

}  // namespace tideline
