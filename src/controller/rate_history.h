// The long-term log rates of the shards. A move outlasts a burst of load, so balancing follows only these.
#pragma once

#include <vector>

#include "controller/cluster_load.h"

namespace tideline {

class RateHistory {
 public:
  void record_sample(const Topology& topology, const ClusterLoad& load, Time now);
  // Sets ShardLoad::long_term_log_rate of the shards that have samples.
  void apply_rates(ClusterLoad& load) const;

 private:
  struct Average {
    double weighted_sum = 0;
    double total_weight = 0;
    // A split makes the earlier samples invalid.
    size_t child_count = 0;
  };

  // Indexed by ShardId.
  std::vector<Average> averages_;
  Time sample_time_ = Time::min();
};

}  // namespace tideline
