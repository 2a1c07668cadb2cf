#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "storage/memory_budget.h"

namespace tideline {

// Each size of merge has its own threads, so that none waits for a much longer one. Indexes arrays.
enum MergeSize : uint8_t { kSmallMerge, kMediumMerge, kLargeMerge };
constexpr size_t kMergeSizeCount = 3;
constexpr std::array<MergeSize, kMergeSizeCount> kMergeSizes = {kSmallMerge, kMediumMerge, kLargeMerge};

// Of the inputs.
constexpr uint64_t get_max_merge_bytes(MergeSize size, const MemoryBudget& budget) {
  constexpr uint64_t kMediumFactor = 16;
  return size == kLargeMerge ? UINT64_MAX : budget.small_merge * (size == kMediumMerge ? kMediumFactor : 1);
}

}  // namespace tideline
