#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "model/ids.h"

namespace tideline {

struct PinnedLog {
  // The size of the log from the shard's oldest epoch that no checkpoint covers.
  uint64_t byte_count = 0;
  ShardId shard = 0;
};

// Returns the shard whose checkpoint should start now, if any. Shards take turns, oldest first, at equal
// distances in the log, and as late as lets each have its turn before it pins `period_bytes`. So flushes do
// not coincide, and the write buffers reach a steady total size within the first period.
inline std::optional<ShardId> pick_paced_checkpoint(std::vector<PinnedLog> logs, uint64_t period_bytes) {
  std::ranges::sort(logs, std::greater(), &PinnedLog::byte_count);
  for (size_t rank = 0; rank < logs.size(); ++rank) {
    if (logs[rank].byte_count + rank * period_bytes / logs.size() > period_bytes) return logs.front().shard;
  }
  return std::nullopt;
}

}  // namespace tideline
