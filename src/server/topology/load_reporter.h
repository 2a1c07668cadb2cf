// Describes this node to the controller.
#pragma once

#include <map>
#include <vector>

#include "controller/load_report.h"
#include "controller/rate_meter.h"
#include "controller/split_age_meter.h"
#include "server/monitoring/node_monitor.h"

namespace tideline {

class LoadReporter {
 public:
  explicit LoadReporter(const NodeMonitor& monitor) : monitor_(monitor) {}

  // The workers had adopted `topology` before they described themselves in `workers`.
  LoadReport make_report(const Topology& topology, const std::vector<WorkerStatus>& workers,
                         const std::vector<LinkState>& links, Time now);

 private:
  const NodeMonitor& monitor_;
  uint64_t refusal_count_ = 0;
  SplitAgeMeter split_age_;
  // Of the complete replicas. One that catches up applies much more than its shard's load.
  std::map<ShardId, RateMeter> log_rates_;
};

}  // namespace tideline
