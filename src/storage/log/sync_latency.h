// Estimates how long the disk takes for a sync apart from the amount of data.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/time.h"

namespace tideline {

// One thread at a time may record. Any thread may read.
class SyncLatency {
 public:
  void record_sync(size_t byte_count, Duration duration) {
    // A saturated disk has large writes, whose duration would hide the saturation.
    if (byte_count > kMaxSampleBytes) return;
    samples_[sample_count_++ % samples_.size()] = duration;
    // The median ignores a stall of a few syncs.
    Samples sorted_samples = samples_;
    std::ranges::sort(sorted_samples);
    median_.store(sorted_samples[samples_.size() / 2], std::memory_order_relaxed);
  }
  Duration get_estimate() const { return median_.load(std::memory_order_relaxed); }

 private:
  using Samples = std::array<Duration, 9>;
  static constexpr size_t kMaxSampleBytes = size_t{128} << 10;

  Samples samples_{};
  size_t sample_count_ = 0;
  std::atomic<Duration> median_{Duration(0)};
};

}  // namespace tideline
