#include "bench/histogram.h"

#include <cmath>
#include <numeric>

namespace tideline::bench {

void Histogram::merge_from(const Histogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (size_t index = 0; index < other.counts_.size(); ++index) counts_[index] += other.counts_[index];
  infinite_count_ += other.infinite_count_;
}

uint64_t Histogram::get_count() const {
  return std::accumulate(counts_.begin(), counts_.end(), infinite_count_);
}

Histogram Histogram::copy_finite_values() const {
  Histogram copy;
  copy.counts_ = counts_;
  return copy;
}

double Histogram::get_quantile_ms(double quantile) const {
  const uint64_t total_count = get_count();
  if (total_count == 0) return std::numeric_limits<double>::quiet_NaN();
  const double rank = std::max(1.0, std::ceil(quantile * static_cast<double>(total_count)));
  uint64_t count = 0;
  for (size_t index = 0; index < counts_.size(); ++index) {
    count += counts_[index];
    if (static_cast<double>(count) < rank) continue;
    const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
    const size_t mantissa = index - (shift << kPrecisionBits);
    return (std::ldexp(static_cast<double>(mantissa + 1), static_cast<int>(shift)) - 1) / 1000;
  }
  return std::numeric_limits<double>::infinity();
}

}  // namespace tideline::bench
