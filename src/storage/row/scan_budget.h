#pragma once

#include <atomic>
#include <cstddef>

namespace tideline {

// Limits one attempt of a scan. Its unit of work is a visited row, or kBytesPerWorkUnit bytes of one.
struct ScanBudget {
  static constexpr size_t kBytesPerWorkUnit = 256;

  // Returns false if the attempt must stop.
  bool add_work(size_t amount) {
    work += amount;
    return !is_exhausted();
  }
  bool is_exhausted() const { return work > max_work || is_cancelled.load(std::memory_order_relaxed); }

  const size_t max_work;
  const std::atomic<bool>& is_cancelled;
  size_t work = 0;
  // The part of `work` that a checkpoint would save.
  size_t buffered_row_count = 0;
  size_t tombstone_count = 0;
};

}  // namespace tideline
