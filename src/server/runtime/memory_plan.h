// Divides a node's memory budget between storage and the work in flight.
#pragma once

#include <algorithm>
#include <cstdint>

#include "model/limits.h"
#include "protocol/options.h"
#include "storage/memory_budget.h"

namespace tideline {

class MemoryPlan {
 public:
  // `budget_bytes` exceeds MemoryBudget::kMinTotalBytes.
  explicit MemoryPlan(uint64_t budget_bytes)
      : budget_bytes_(budget_bytes),
        reserved_bytes_(
            std::min({kFixedBytes + budget_bytes / 2, std::max(kAmpleReservedBytes, budget_bytes / 4),
                      budget_bytes - MemoryBudget::kMinTotalBytes})) {}

  uint64_t get_storage_bytes() const { return budget_bytes_ - reserved_bytes_; }

  // Lowers the per-shard limits of `options` to what the budget leaves for each of `replica_count` replicas.
  ProtocolOptions limit_options(ProtocolOptions options, size_t replica_count) const {
    const size_t in_flight_bytes = reserved_bytes_ - std::min(reserved_bytes_, kFixedBytes);
    const size_t share = std::max(in_flight_bytes / std::max<size_t>(replica_count, 1), kMaxTransactionBytes);
    options.max_unconfirmed_bytes = std::min(options.max_unconfirmed_bytes, share);
    options.max_in_flight_bytes = std::min(options.max_in_flight_bytes, share / 2);
    options.max_cached_epoch_bytes = std::min(options.max_cached_epoch_bytes, share / 4);
    return options;
  }

 private:
  // Libraries, thread stacks and the allocator's free memory.
  static constexpr uint64_t kFixedBytes = uint64_t{48} << 20;
  // Enough for a healthy node at full load.
  static constexpr uint64_t kAmpleReservedBytes = uint64_t{768} << 20;

  const uint64_t budget_bytes_;
  const uint64_t reserved_bytes_;
};

}  // namespace tideline
