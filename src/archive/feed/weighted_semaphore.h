#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

namespace tideline::archive {

// Admits callers in the order of their arrival, while the sum of their weights is within a capacity.
// Thread-safe.
class WeightedSemaphore {
 public:
  explicit WeightedSemaphore(size_t capacity) : free_weight_(capacity) {}

  // `weight` is at most the capacity. Returns false, and acquires nothing, after a stop.
  bool acquire_weight(size_t weight, const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    const auto waiter = waiters_.emplace(waiters_.end());
    waiter->wait(lock, stop_token, [&] { return waiter == waiters_.begin() && weight <= free_weight_; });
    const bool is_admitted = !stop_token.stop_requested();
    if (is_admitted) free_weight_ -= weight;
    waiters_.erase(waiter);
    notify_first_waiter();
    return is_admitted;
  }

  void release_weight(size_t weight) {
    const std::lock_guard lock(mutex_);
    free_weight_ += weight;
    notify_first_waiter();
  }

 private:
  void notify_first_waiter() {
    if (!waiters_.empty()) waiters_.front().notify_one();
  }

  std::mutex mutex_;
  size_t free_weight_;
  // One for each waiting thread, so that a release does not wake all of them.
  std::list<std::condition_variable_any> waiters_;
};

}  // namespace tideline::archive
