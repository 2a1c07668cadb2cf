#pragma once

#include <poll.h>

#include <vector>

#include "base/file_descriptor.h"
#include "base/time.h"

namespace tideline::net {

inline Time read_clock() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

// Lets one thread wait for readable descriptors, a deadline with microsecond resolution, or another thread.
class Poller {
 public:
  // While events follow each other closely, wait_until returns at most once in `batch_period`. A wake-up
  // costs tens of microseconds of processor time, and this shares it among events.
  explicit Poller(Duration batch_period = Duration::zero());

  void add_descriptor(int descriptor);
  // Returns at `deadline`, when a descriptor is readable, or after a call of wake_thread.
  void wait_until(Time deadline);
  // Whether the last wait_until found readable the descriptor that was added at `index`.
  bool is_readable(size_t index) const { return entries_[index + 1].revents != 0; }
  // Thread-safe.
  void wake_thread() const;

 private:
  FileDescriptor event_;
  std::vector<pollfd> entries_;
  Duration batch_period_;
  Time last_return_time_;
  bool is_batching_ = false;
};

}  // namespace tideline::net
