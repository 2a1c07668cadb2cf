#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <optional>

namespace tideline {

// The division of a node's memory budget, in bytes. The remaining 10% is for the temporary memory of sorts,
// compactions, snapshots and reads.
struct MemoryBudget {
  static constexpr size_t kMinTotalBytes = size_t{32} << 20;
  static constexpr size_t kMaxCompletedReadBytes = size_t{16} << 20;
  static constexpr size_t kBytesPerScanThread = size_t{64} << 20;
  static constexpr size_t kMaxScanThreadCount = 8;
  // Four blocks of 64 KiB, for the rows and the indexes of items and of request ids. Open buffers may use
  // three quarters of `write_buffers`. With less, checkpoints write very small tables.
  static constexpr size_t kMinWriteBufferBytesPerReplica = size_t{384} << 10;

  explicit MemoryBudget(size_t total_bytes, size_t replica_count = 0,
                        std::optional<size_t> small_merge_bytes = {})
      : total(total_bytes) {
    small_merge = small_merge_bytes.value_or(small_merge);
    write_buffers = std::max(write_buffers, replica_count * kMinWriteBufferBytesPerReplica);
  }

  size_t total;
  size_t row_caches = total / 100 * 42;
  size_t write_buffers = total / 100 * 26;
  size_t filters = total / 100 * 12;
  size_t open_tables = total / 100 * 5;
  size_t log_queue = total / 100 * 3;
  size_t log_index = total / 100 * 2;
  // The part of `row_caches` that tables of small items may take.
  size_t resident_tables = row_caches / 5 * 2;
  // What the node may keep between sorts.
  size_t retained_sort_memory = total / 20;
  // Store threads wait while the results that no worker has taken exceed this.
  size_t completed_reads = std::min(total / 16, kMaxCompletedReadBytes);
  // This many scan threads may hold the largest result at once.
  size_t scan_thread_count = std::clamp<size_t>(total / kBytesPerScanThread, 2, kMaxScanThreadCount);
  // Not memory, but the largest input of a kSmallMerge, since the runs of flushes grow with the budget.
  size_t small_merge = total / 4;
  // The buffer of each sequential reader of a table: a power of two. A log sync may queue behind one read.
  size_t read_window = std::bit_floor(std::clamp(total / 2048, size_t{32} << 10, size_t{128} << 10));
};

}  // namespace tideline
