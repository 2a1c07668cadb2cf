#pragma once

#include <poll.h>

#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"

namespace tideline::net {

// Lets one thread wait for readable descriptors, a deadline with microsecond resolution, or another thread.
class Poller {
 public:
  // While events follow each other closely, the thread should run once in `batch_period` instead of waiting
  // for each. A wake-up costs tens of microseconds of processor time, and this shares it among events.
  explicit Poller(Duration batch_period = Duration::zero());

  void add_descriptor(int descriptor);
  // True if the last wait_until was shorter than `batch_period`. While it finds events, the thread should
  // then sleep on a timer, and read its descriptors without wait_until.
  bool is_busy() const { return is_busy_; }
  // Returns at `deadline`, when a descriptor is readable, or after a call of wake_thread.
  void wait_until(Time deadline);
  // Thread-safe.
  void wake_thread() const;

 private:
  FileDescriptor event_;
  std::vector<pollfd> entries_;
  Duration batch_period_;
  bool is_busy_ = false;
};

}  // namespace tideline::net
