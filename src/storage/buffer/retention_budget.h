#pragma once

#include <atomic>
#include <cstddef>

namespace tideline {

// Counts the memory that a node keeps only for reads at earlier clocks. It is separate from the budget of the
// write buffers, so that exceeding it fails reads and never delays writes. Thread-safe.
class RetentionBudget {
 public:
  explicit RetentionBudget(size_t max_bytes) : max_bytes_(max_bytes) {}

  [[nodiscard]] bool try_add_bytes(size_t byte_count) {
    for (size_t bytes = get_bytes(); bytes + byte_count <= max_bytes_;) {
      if (bytes_.compare_exchange_weak(bytes, bytes + byte_count)) return true;
    }
    return false;
  }
  // For memory that is already allocated.
  void add_bytes(size_t byte_count) { bytes_ += byte_count; }
  void remove_bytes(size_t byte_count) { bytes_ -= byte_count; }
  size_t get_bytes() const { return bytes_.load(std::memory_order_relaxed); }
  bool is_exceeded() const { return get_bytes() > max_bytes_; }

 private:
  const size_t max_bytes_;
  std::atomic<size_t> bytes_ = 0;
};

}  // namespace tideline
