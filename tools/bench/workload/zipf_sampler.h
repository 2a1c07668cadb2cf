// Constant-time sampling from a Zipf distribution of any size.
#pragma once

#include <absl/random/discrete_distribution.h>

#include <vector>

#include "bench/workload/random.h"

namespace tideline::bench {

// Draws an index in [0, count) with a weight of (first_rank + index * rank_step) ^ -exponent, so several
// samplers can share one distribution. It draws a bucket from an alias table, then an index uniformly. The
// first 128 buckets hold one index each, and the ranks within a later one differ by less than 1/64.
class ZipfSampler {
 public:
  ZipfSampler(uint32_t count, double exponent, uint32_t first_rank = 1, uint32_t rank_step = 1);

  uint32_t draw_index(Random& random) {
    const uint32_t bucket = buckets_(random);
    return bucket_starts_[bucket] + draw_below(random, bucket_starts_[bucket + 1] - bucket_starts_[bucket]);
  }
  double get_total_weight() const { return total_weight_; }

 private:
  // Ends with `count`.
  std::vector<uint32_t> bucket_starts_;
  absl::discrete_distribution<uint32_t> buckets_;
  double total_weight_ = 0;
};

}  // namespace tideline::bench
