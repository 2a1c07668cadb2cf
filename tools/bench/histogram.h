// A log-linear histogram of durations, with a relative error below 1/64.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "base/codec.h"
#include "base/time.h"

namespace tideline::bench {

class Histogram {
 public:
  static constexpr Duration kInfinite = Duration::max();

  // A negative `value` counts as zero.
  void record_value(Duration value) {
    if (value == kInfinite) {
      ++infinite_count_;
      return;
    }
    const auto microseconds = static_cast<uint64_t>(std::max<int64_t>(value.count(), 0));
    const unsigned shift = std::bit_width(microseconds >> (kPrecisionBits + 1));
    const size_t index = (size_t{shift} << kPrecisionBits) + (microseconds >> shift);
    if (index >= counts_.size()) counts_.resize(index + 1);
    ++counts_[index];
  }

  void merge_from(const Histogram& other);
  uint64_t get_count() const;
  uint64_t get_infinite_count() const { return infinite_count_; }
  Histogram copy_finite_values() const;
  // Returns the upper bound of the bucket that holds the quantile, which may be infinity. NaN if empty.
  double get_quantile_ms(double quantile) const;

  TIDELINE_FIELDS(counts_, infinite_count_)

 private:
  static constexpr unsigned kPrecisionBits = 6;

  std::vector<uint64_t> counts_;
  uint64_t infinite_count_ = 0;
};

}  // namespace tideline::bench
