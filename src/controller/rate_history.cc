#include "controller/rate_history.h"

#include <algorithm>
#include <cmath>

namespace tideline {
namespace {

constexpr Duration kTimeConstant = std::chrono::hours(1);
// The weight of a sample is the time since the previous one, up to this limit.
constexpr Duration kMaxSampleInterval = std::chrono::seconds(1);

}  // namespace

void RateHistory::record_sample(const Topology& topology, const ClusterLoad& load, Time now) {
  const std::chrono::duration<double> interval = now - std::max(sample_time_, now - kMaxSampleInterval);
  const double decay = std::exp(-interval / kTimeConstant);
  sample_time_ = now;
  averages_.resize(load.shards.size());
  for (ShardId shard = 0; shard < load.shards.size(); ++shard) {
    Average& average = averages_[shard];
    if (const size_t count = topology.splits.list_children(shard).size(); count != average.child_count)
      average = {.child_count = count};
    if (load.shards[shard].complete_copy_count == 0) continue;
    average.weighted_sum =
        average.weighted_sum * decay + interval.count() * static_cast<double>(load.shards[shard].log_rate);
    average.total_weight = average.total_weight * decay + interval.count();
  }
}

void RateHistory::apply_rates(ClusterLoad& load) const {
  for (size_t shard = 0; shard < std::min(averages_.size(), load.shards.size()); ++shard) {
    if (const Average& average = averages_[shard]; average.total_weight > 0)
      load.shards[shard].long_term_log_rate =
          static_cast<uint64_t>(average.weighted_sum / average.total_weight);
  }
}

}  // namespace tideline
