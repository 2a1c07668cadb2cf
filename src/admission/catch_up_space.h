// Limits the missed epochs that the followers of a node accept by its free disk space. Admission cannot,
// because those writes were admitted while the node was away. It is thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

namespace tideline {

class CatchUpSpace {
 public:
  // Follows each measurement of the disk. `reserve_bytes` is that of get_disk_reserve_bytes.
  void record_usage(uint64_t available_bytes, uint64_t reserve_bytes);
  bool has_space() const { return credit_bytes_ > 0 || allowance_bytes_ > 0; }
  void charge_bytes(uint64_t byte_count) {
    (credit_bytes_ > 0 ? credit_bytes_ : allowance_bytes_) -= static_cast<int64_t>(byte_count);
  }

 private:
  // What may arrive until the next measurement.
  std::atomic<int64_t> credit_bytes_ = INT64_MAX;
  // What may arrive in all while there is no credit. With it, a node that is short of space gets over a
  // restart, and then receives the deletes that free its disk.
  std::atomic<int64_t> allowance_bytes_ = INT64_MAX;
};

}  // namespace tideline
