#pragma once

#include <cstdint>

namespace tideline {

__extension__ using Int128 = __int128;

// The sums of the positive and of the negative amounts of some deltas.
struct DeltaSums {
  Int128 positive = 0;
  Int128 negative = 0;

  void add_amount(int64_t amount) { (amount > 0 ? positive : negative) += amount; }
  void remove_amount(int64_t amount) { (amount > 0 ? positive : negative) -= amount; }
};

// The integers from `low` to `high`, both included.
struct Interval {
  Int128 low = INT64_MIN;
  Int128 high = INT64_MAX;

  bool contains_interval(const Interval& other) const { return low <= other.low && other.high <= high; }
  Interval intersect_interval(const Interval& other) const {
    return {low > other.low ? low : other.low, high < other.high ? high : other.high};
  }
  // Returns the values that result if any of the deltas of `sums` are added.
  Interval widen_interval(const DeltaSums& sums) const { return {low + sums.negative, high + sums.positive}; }
};

}  // namespace tideline
