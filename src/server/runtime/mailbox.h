#pragma once

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "server/runtime/iteration_pacer.h"

namespace tideline {

// The inputs of one thread, which any thread may add to. post_input makes a system call only if the consumer
// is blocked in wait_and_swap.
template <typename Inputs>
class Mailbox {
 public:
  // Calls `add_input` with the pending Inputs, under the lock.
  void post_input(auto add_input) {
    bool was_signaled = false;
    {
      const std::lock_guard lock(mutex_);
      add_input(inputs_);
      was_signaled = std::exchange(is_signaled_, true);
    }
    if (!was_signaled) condition_.notify_one();
  }

  void wake_consumer() {
    post_input([](Inputs&) {});
  }

  // Waits for a post or for `deadline`, and then swaps the pending inputs with `inputs`, which are empty.
  void wait_and_swap(Time deadline, Inputs& inputs) {
    const Time now = read_monotonic_clock();
    std::unique_lock lock(mutex_);
    if (deadline > now) {
      condition_.wait_until(lock, std::min(deadline, now + kMaxWait), [this] { return is_signaled_; });
    }
    is_signaled_ = false;
    std::swap(inputs, inputs_);
  }

 private:
  // Time::max() would overflow the clock's nanoseconds.
  static constexpr Duration kMaxWait = std::chrono::seconds(1);

  std::mutex mutex_;
  std::condition_variable condition_;
  Inputs inputs_;
  bool is_signaled_ = false;
};

}  // namespace tideline
