#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "base/time.h"

namespace tideline::net {

// Estimates how long to wait for a missing datagram after one with a higher number has arrived. Parity or a
// retransmission replaces a few late datagrams sooner, so the window ignores a share of the latest ones, and
// one more for each loss. It is zero on a path that keeps the order.
class ReorderWindow {
 public:
  static constexpr size_t kBucketCount = 32;

  void count_datagram() { ++counts_.datagram_count; }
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
  struct Counts {
    uint64_t datagram_count = 0;
    uint64_t lost_gap_count = 0;
    // A histogram of the delays of the late datagrams.
    std::array<uint64_t, kBucketCount> late_counts{};
  };

  Duration compute_required_duration() const;

  // The recent ones, by their last number.
  std::map<uint64_t, Gap> gaps_;
  // Since the last decay.
  Counts counts_;
  Duration duration_{0};
  Time next_decay_time_ = Time::min();
};

}  // namespace tideline::net
