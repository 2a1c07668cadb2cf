#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

namespace tideline {

// Bounds the results of background reads that no worker has taken yet. Thread-safe, and lock-free below the
// limit.
class CompletedReadLimiter {
 public:
  explicit CompletedReadLimiter(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Blocks while the results exceed the limit, until stop_waiting is called.
  void wait_for_capacity() {
    if (has_capacity()) return;
    std::unique_lock lock(mutex_);
    may_continue_.wait(lock, [this] { return is_stopped_ || has_capacity(); });
  }
  void add_bytes(size_t byte_count) { byte_count_ += byte_count; }
  void remove_bytes(size_t byte_count) {
    if (byte_count_.fetch_sub(byte_count) > max_bytes_) notify_waiters();
  }
  void stop_waiting() {
    is_stopped_ = true;
    notify_waiters();
  }

 private:
  bool has_capacity() const { return byte_count_ <= max_bytes_; }
  void notify_waiters() {
    // The lock waits for a thread that has tested its condition but does not sleep yet.
    const std::lock_guard lock(mutex_);
    may_continue_.notify_all();
  }

  const size_t max_bytes_;
  std::atomic<size_t> byte_count_ = 0;
  std::atomic<bool> is_stopped_ = false;
  std::mutex mutex_;
  std::condition_variable may_continue_;
};

}  // namespace tideline
