#pragma once

#include <cstdint>
#include <map>

#include "base/time.h"

namespace tideline::net {

// Estimates how long a missing datagram may still arrive after one with a higher number. The duration is zero
// on a path that keeps the order. It grows gradually, so that one stray datagram delays no retransmission.
class ReorderWindow {
 public:
  // The numbers `first` to `last` were skipped by a datagram that arrived at `now`.
  void record_gap(uint64_t first, uint64_t last, Time now);
  // Returns whether the datagram `number` was missing, and not already given up.
  bool record_late_arrival(uint64_t number, Time now);
  // Shortens the duration to what the recent datagrams needed.
  void apply_decay(Time now);

  Duration get_duration() const { return duration_; }

 private:
  struct Gap {
    uint64_t first;
    Time time;
  };

  // The recent ones, by their last number.
  std::map<uint64_t, Gap> gaps_;
  Duration duration_{0};
  // The longest duration that a datagram has needed since the last decay.
  Duration required_duration_{0};
  Time next_decay_time_ = Time::min();
};

}  // namespace tideline::net
