// Counts unfinished asynchronous requests, so that a thread can wait for them all.
#pragma once

#include <atomic>
#include <chrono>
#include <thread>

namespace tideline::bench {

class PendingCounter {
 public:
  void add_request() { count_.fetch_add(1, std::memory_order_relaxed); }
  // Publishes the caller's writes to the thread that waits.
  void remove_request() { count_.fetch_sub(1, std::memory_order_release); }
  size_t get_count() const { return count_.load(std::memory_order_acquire); }

  // Polls, so that remove_request needs no lock and no system call.
  void wait_until_zero() const {
    while (get_count() > 0) std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }

 private:
  std::atomic<size_t> count_ = 0;
};

}  // namespace tideline::bench
