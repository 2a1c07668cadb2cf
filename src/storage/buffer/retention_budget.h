#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "storage/buffer/checkpoint_scheduler.h"

namespace tideline {

// Counts the memory that a node keeps only for reads at earlier clocks. The CheckpointScheduler ignores it,
// so running out of it fails reads and never delays writes. Thread-safe.
//
// It uses what the write buffers leave of their budget. When they need that, the stores drop their retained
// views. A pin keeps its buffers until it has written their items to tables, and meanwhile the row caches
// shrink instead.
class RetentionBudget {
 public:
  class Account {
   public:
    explicit Account(size_t max_bytes) : max_bytes_(max_bytes) {}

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

   private:
    const size_t max_bytes_;
    std::atomic<size_t> bytes_ = 0;
  };

  RetentionBudget(const CheckpointScheduler& scheduler, size_t write_buffer_bytes)
      : retired_buffers(write_buffer_bytes), scheduler_(scheduler), write_buffer_bytes_(write_buffer_bytes) {}

  size_t get_bytes() const { return retired_buffers.get_bytes(); }
  // These two compare all buffers, retired or not, with the budget of the write buffers.
  bool is_nearly_full() const { return get_buffer_bytes() > write_buffer_bytes_ / 8 * 7; }
  bool is_exceeded() const { return get_buffer_bytes() > write_buffer_bytes_; }
  // Excludes the little that writes add before the stores have dropped their views.
  size_t get_bytes_taken_from_caches() const {
    const size_t available_bytes = write_buffer_bytes_ + write_buffer_bytes_ / 16;
    return std::max(get_buffer_bytes(), available_bytes) - available_bytes;
  }

  // Write buffers that a checkpoint or a snapshot has replaced.
  Account retired_buffers;

 private:
  size_t get_buffer_bytes() const { return scheduler_.get_memory_bytes() + retired_buffers.get_bytes(); }

  const CheckpointScheduler& scheduler_;
  const size_t write_buffer_bytes_;
};

}  // namespace tideline
