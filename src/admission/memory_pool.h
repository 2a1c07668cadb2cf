// Accounts for memory that the threads of a node share.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "model/limits.h"

namespace tideline {

// A limit on the bytes of several holders, such as shards or peers. All methods are thread-safe.
class MemoryPool {
 public:
  static constexpr size_t kUnlimitedBytes = SIZE_MAX / 8;

  explicit MemoryPool(size_t limit_bytes, size_t holder_count = 1)
      : limit_bytes_(static_cast<int64_t>(limit_bytes)), held_bytes_(holder_count) {}

  // A holder may add one item of any size while it holds less than is free, so small items cannot starve a
  // large one. A holder counts with at most half of the limit, so a stalled one cannot block the others.
  // `ignored_bytes` is the sum of get_counted_bytes for other holders that are not to count at all.
  bool has_capacity(size_t holder, size_t ignored_bytes = 0) const {
    return counted_bytes_ + held_bytes_[holder] < limit_bytes_ + static_cast<int64_t>(ignored_bytes);
  }
  // False if an item of `byte_count` must wait although its holder has capacity. Otherwise two holders could
  // each exceed a small pool by the largest transaction, at every stage.
  bool allows_item(size_t byte_count) const { return byte_count <= kMaxTransactionBytes / 4 || !is_full(); }
  size_t get_counted_bytes(size_t holder) const { return limit_share(held_bytes_[holder]); }
  bool is_empty() const { return total_bytes_ == 0 && counted_bytes_ == 0; }
  // True if all holders together have reached the limit plus `margin_bytes`.
  bool is_full(size_t margin_bytes = 0) const {
    return total_bytes_ >= limit_bytes_ + static_cast<int64_t>(margin_bytes);
  }
  size_t get_total_bytes() const { return total_bytes_; }
  size_t get_limit_bytes() const { return limit_bytes_; }

  void add_bytes(size_t holder, size_t byte_count) { change_bytes(holder, static_cast<int64_t>(byte_count)); }
  void remove_bytes(size_t holder, size_t byte_count) {
    change_bytes(holder, -static_cast<int64_t>(byte_count));
  }

 private:
  int64_t limit_share(int64_t held_bytes) const { return std::min(held_bytes, limit_bytes_ / 2); }
  void change_bytes(size_t holder, int64_t difference) {
    const int64_t previous_bytes = held_bytes_[holder].fetch_add(difference);
    total_bytes_ += difference;
    counted_bytes_ += limit_share(previous_bytes + difference) - limit_share(previous_bytes);
  }

  const int64_t limit_bytes_;
  std::vector<std::atomic<int64_t>> held_bytes_;
  std::atomic<int64_t> total_bytes_ = 0;
  std::atomic<int64_t> counted_bytes_ = 0;
};

// Bytes of one holder in a pool, until the charge is destroyed. The pool sees them rounded down, so small
// changes write no shared cache line.
class MemoryCharge {
 public:
  explicit MemoryCharge(MemoryPool& pool, size_t holder = 0, size_t byte_count = 0)
      : pool_(pool),
        holder_(holder),
        rounding_mask_(-std::bit_floor(
            std::clamp<size_t>(pool.get_limit_bytes() / kMinGranuleCount, 1, kMaxGranuleBytes))) {
    set_bytes(byte_count);
  }
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { set_bytes(0); }

  void set_bytes(size_t byte_count) {
    byte_count &= rounding_mask_;
    if (byte_count > byte_count_) pool_.add_bytes(holder_, byte_count - byte_count_);
    if (byte_count < byte_count_) pool_.remove_bytes(holder_, byte_count_ - byte_count);
    byte_count_ = byte_count;
  }

 private:
  static constexpr size_t kMinGranuleCount = 256;
  static constexpr size_t kMaxGranuleBytes = size_t{64} << 10;

  MemoryPool& pool_;
  const size_t holder_;
  const size_t rounding_mask_;
  size_t byte_count_ = 0;
};

}  // namespace tideline
