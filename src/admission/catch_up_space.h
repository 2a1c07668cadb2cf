// Limits the missed epochs that the followers of a node accept by its free disk space. Admission cannot,
// because those writes were admitted while the node was away. It is thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

namespace tideline {

class CatchUpSpace {
 public:
  // Follows each measurement of the disk, on one thread. `reserve_bytes` is that of get_disk_reserve_bytes.
  void record_usage(uint64_t available_bytes, uint64_t reserve_bytes);
  bool has_space() const { return credit_bytes_ > 0; }
  void charge_bytes(uint64_t byte_count) {
    credit_bytes_ -= static_cast<int64_t>(byte_count);
    charged_bytes_ += byte_count;
  }

 private:
  // What may arrive until the next measurement.
  std::atomic<int64_t> credit_bytes_ = INT64_MAX;
  // What has arrived since the node became short of space.
  std::atomic<uint64_t> charged_bytes_ = 0;
  // The free space without those bytes. It follows a decrease that they cannot explain.
  uint64_t initial_available_bytes_ = 0;
};

}  // namespace tideline
