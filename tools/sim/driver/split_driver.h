// Splits shards at random while a run lasts, whatever their state: by their tags, or to give a partition that
// the workload is using a shard of its own. Some nodes learn of a split late.
#pragma once

#include <string>

#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

class SplitDriver {
 public:
  explicit SplitDriver(SimulatedCluster& cluster);
  SplitDriver(const SplitDriver&) = delete;
  SplitDriver& operator=(const SplitDriver&) = delete;
  ~SplitDriver();

 private:
  void schedule_split();
  void request_split();

  SimulatedCluster& cluster_;
  Scheduler& scheduler_;
  Random& random_;
  const TaskGroup tasks_;
  const Duration max_interval_;
  std::string recent_partition_;
};

}  // namespace tideline::sim
