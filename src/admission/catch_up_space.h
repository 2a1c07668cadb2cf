// Limits the missed epochs that the followers of a node accept by its free disk space. Admission cannot,
// because those writes were admitted while the node was away. It is thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace tideline {

class CatchUpSpace {
 public:
  // Follows each measurement of the disk. `usable_bytes` is that of get_usable_disk_bytes, and
  // `unapplied_bytes` is the size of the accepted epochs that no write buffer holds yet.
  void record_usage(uint64_t usable_bytes, uint64_t unapplied_bytes) {
    credit_bytes_ = static_cast<int64_t>(
        (usable_bytes - std::min(usable_bytes, unapplied_bytes * kCopyCount)) / kSpacePerCreditByte);
  }
  bool has_space(uint64_t byte_count) const { return credit_bytes_ >= static_cast<int64_t>(byte_count); }
  void charge_bytes(uint64_t byte_count) { credit_bytes_ -= static_cast<int64_t>(byte_count); }

 private:
  // An epoch takes space in the log and in a table.
  static constexpr uint64_t kCopyCount = 2;
  // The next measurement may not show an epoch yet.
  static constexpr uint64_t kSpacePerCreditByte = 2 * kCopyCount;

  // What may arrive until the next measurement.
  std::atomic<int64_t> credit_bytes_ = INT64_MAX;
};

}  // namespace tideline
