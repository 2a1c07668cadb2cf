// Lets one holder of a node at a time exceed a memory pool. Work that needs more than the pool's limit, and
// acquires it in parts, then always completes, where several such holders would wait for each other.
#pragma once

#include <deque>
#include <mutex>

namespace tideline {

// Holders get the permit in the order of their requests. All methods are thread-safe.
class OverdraftQueue {
 public:
  // `holder` must not be in the queue.
  void add_request(size_t holder) {
    const std::lock_guard lock(mutex_);
    holders_.push_back(holder);
  }
  // Also releases the permit if `holder` has it.
  void remove_request(size_t holder) {
    const std::lock_guard lock(mutex_);
    std::erase(holders_, holder);
  }
  bool has_permit(size_t holder) const {
    const std::lock_guard lock(mutex_);
    return !holders_.empty() && holders_.front() == holder;
  }

 private:
  mutable std::mutex mutex_;
  std::deque<size_t> holders_;
};

}  // namespace tideline
