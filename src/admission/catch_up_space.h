// Limits the missed epochs that the followers of a node accept by its free disk space. Admission cannot,
// because those writes were admitted while the node was away. It is thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace tideline {

// The least get_usable_disk_bytes of a node's volumes.
struct UsableDiskBytes {
  uint64_t on_all_volumes = UINT64_MAX;
  // Without a volume that has only the log, which reuses its segments.
  uint64_t on_store_volumes = UINT64_MAX;
  // A compaction is about to free space, or a checkpoint may make one due.
  bool is_writing_tables = false;
};

class CatchUpSpace {
 public:
  // Follows each measurement of the disk. `unapplied_bytes` is the size of the accepted epochs that no write
  // buffer holds yet.
  void record_usage(UsableDiskBytes usable, uint64_t unapplied_bytes, uint64_t largest_store_bytes) {
    const uint64_t usable_bytes = usable.on_all_volumes;
    usable_bytes_ = usable.on_store_volumes;
    largest_store_bytes_ = largest_store_bytes;
    is_writing_tables_ = usable.is_writing_tables;
    credit_bytes_ = static_cast<int64_t>(
        (usable_bytes - std::min(usable_bytes, unapplied_bytes * kCopyCount)) / kSpacePerCreditByte);
  }
  bool has_space(uint64_t byte_count) const { return credit_bytes_ >= static_cast<int64_t>(byte_count); }
  void charge_bytes(uint64_t byte_count) {
    credit_bytes_ -= static_cast<int64_t>(byte_count);
    charged_bytes_ += byte_count;
  }
  // True if the largest store can be compacted.
  bool has_compaction_space() const { return usable_bytes_ > largest_store_bytes_; }
  bool is_writing_tables() const { return is_writing_tables_; }
  // The sum of all charges.
  uint64_t get_charged_bytes() const { return charged_bytes_; }
  // True if the epochs since get_charged_bytes returned `start_bytes` take half as much space as is left.
  bool is_running_out(uint64_t start_bytes) const {
    return (charged_bytes_ - start_bytes) * kCopyCount > usable_bytes_ / 2;
  }

 private:
  // An epoch takes space in the log and in a table.
  static constexpr uint64_t kCopyCount = 2;
  // The next measurement may not show an epoch yet.
  static constexpr uint64_t kSpacePerCreditByte = 2 * kCopyCount;

  // What may arrive until the next measurement.
  std::atomic<int64_t> credit_bytes_ = INT64_MAX;
  // For tables.
  std::atomic<uint64_t> usable_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> largest_store_bytes_ = 0;
  std::atomic<bool> is_writing_tables_ = false;
  std::atomic<uint64_t> charged_bytes_ = 0;
};

}  // namespace tideline
