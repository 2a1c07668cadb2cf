// Spreads a node's compactions over time, because a log sync queues behind their reads and writes. The rate
// grows with the number of runs beyond those that made the compactions due, so it
// settles at what the load needs. Thread-safe.
#pragma once

#include <algorithm>
#include <chrono>
#include <mutex>

namespace tideline {

class CompactionPacer {
 public:
  using Clock = std::chrono::steady_clock;

  // The rate without overdue runs, and the increase for each.
  static constexpr size_t kBytesPerSecond = size_t{24} << 20;

  // Replaces kBytesPerSecond, before any compaction.
  void set_base_rate(size_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  void add_overdue_runs(ptrdiff_t count) {
    const std::lock_guard lock(mutex_);
    overdue_run_count_ += count;
  }

  // Accounts for `byte_count` written bytes, and returns the time at which their compaction may continue.
  Clock::time_point reserve_bytes(size_t byte_count, Clock::time_point now) {
    const std::lock_guard lock(mutex_);
    const Clock::duration cost =
        Clock::duration(std::chrono::seconds(1)) * byte_count / bytes_per_second_ / (1 + overdue_run_count_);
    // The time that it took to produce these bytes counts towards their cost.
    next_time_ = std::max(next_time_ + cost, now);
    return next_time_;
  }

 private:
  size_t bytes_per_second_ = kBytesPerSecond;
  std::mutex mutex_;
  ptrdiff_t overdue_run_count_ = 0;
  Clock::time_point next_time_;
};

}  // namespace tideline
