// The last archiver or command that has read from this node, and lacks the node's newest cluster version.
// Finalizing the upgrade would stop it.
#pragma once

#include <mutex>
#include <string>

#include "base/time.h"

namespace tideline {

// Thread-safe.
class OutdatedReader {
 public:
  // Longer than a running archiver pauses between its calls, also if one of them times out.
  static constexpr Duration kLifetime = std::chrono::seconds(10);

  void record_call(std::string address, Time now) {
    const std::lock_guard lock(mutex_);
    address_ = std::move(address);
    expiry_time_ = now + kLifetime;
  }

  // Returns an empty string if there was no call within kLifetime.
  std::string get_address(Time now) const {
    const std::lock_guard lock(mutex_);
    return now < expiry_time_ ? address_ : "";
  }

 private:
  mutable std::mutex mutex_;
  std::string address_;
  Time expiry_time_;
};

}  // namespace tideline
