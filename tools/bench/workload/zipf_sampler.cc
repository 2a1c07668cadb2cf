#include "bench/workload/zipf_sampler.h"

#include <algorithm>
#include <cmath>

namespace tideline::bench {

ZipfSampler::ZipfSampler(uint32_t count, double exponent, uint32_t first_rank, uint32_t rank_step) {
  std::vector<double> weights;
  for (uint32_t start = 0; start < count;) {
    const uint32_t size = std::clamp(start / 64, 1U, count - start);
    const double middle_rank = first_rank + (start + (size - 1) / 2.0) * rank_step;
    weights.push_back(size * std::pow(middle_rank, -exponent));
    total_weight_ += weights.back();
    bucket_starts_.push_back(start);
    start += size;
  }
  bucket_starts_.push_back(count);
  buckets_ = absl::discrete_distribution<uint32_t>(weights.begin(), weights.end());
}

}  // namespace tideline::bench
