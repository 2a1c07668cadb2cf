// Streams that start together share their reads of the cluster's clock, each of which connects to the nodes.
#pragma once

#include <functional>
#include <future>
#include <mutex>

namespace tideline::archive {

// Thread-safe.
class SharedClockReader {
 public:
  explicit SharedClockReader(std::function<uint64_t()> read_clock) : read_clock_(std::move(read_clock)) {}

  // Returns or throws the result of a read that has begun after this call.
  uint64_t read_clock() {
    const uint64_t previous_read_count = read_count_;
    const std::lock_guard lock(mutex_);
    if (read_count_ == previous_read_count) {
      ++read_count_;
      last_result_ = std::async(std::launch::deferred, read_clock_);
    }
    return last_result_.get();
  }

 private:
  const std::function<uint64_t()> read_clock_;
  // Held during a read.
  std::mutex mutex_;
  // Of the reads that have begun.
  std::atomic<uint64_t> read_count_ = 0;
  std::shared_future<uint64_t> last_result_;
};

}  // namespace tideline::archive
