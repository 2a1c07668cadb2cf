#pragma once

#include <condition_variable>
#include <mutex>

namespace tideline::client {

// Blocks one thread until another completes a task. Unlike std::latch, it does not spin, and the waiter may
// destroy it as soon as the wait returns.
class CompletionFlag {
 public:
  void mark_complete() {
    const std::lock_guard lock(mutex_);
    is_complete_ = true;
    condition_.notify_one();
  }

  void wait_until_complete() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_complete_; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_complete_ = false;
};

}  // namespace tideline::client
