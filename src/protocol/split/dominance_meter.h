// Detects that one partition has most of a shard's recent writes, so that halving the shard would not divide
// them. It is the majority vote of Boyer and Moore, weighted by bytes.
#pragma once

#include <cstdint>

namespace tideline {

class DominanceMeter {
 public:
  void record_write(uint64_t partition_hash, uint64_t byte_count) {
    total_bytes_ += byte_count;
    if (partition_hash == candidate_hash_) {
      margin_bytes_ += byte_count;
    } else if (margin_bytes_ >= byte_count) {
      margin_bytes_ -= byte_count;
    } else {
      candidate_hash_ = partition_hash;
      margin_bytes_ = byte_count - margin_bytes_;
    }
    if (total_bytes_ < kWindowBytes) return;
    total_bytes_ /= 2;
    margin_bytes_ /= 2;
  }

  // Always true if a partition has over 3/4 of the bytes, and never if none has over 1/2.
  bool is_dominated() const { return 2 * margin_bytes_ > total_bytes_; }

 private:
  // About a minute of writes at the default split_write_rate.
  static constexpr uint64_t kWindowBytes = uint64_t{1} << 30;

  uint64_t candidate_hash_ = 0;
  uint64_t margin_bytes_ = 0;
  uint64_t total_bytes_ = 0;
};

}  // namespace tideline
