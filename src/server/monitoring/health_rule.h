// Decides from the statuses of a node's workers whether clients should use another node.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <vector>

#include "protocol/status.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {

class HealthRule {
 public:
  using Outage = v1::NodeStatus::Outage;

  // An outage counts only after `grace_period`, which must outlast a failover.
  explicit HealthRule(Duration grace_period) : grace_period_(grace_period) {}

  // `workers` was requested at `request_time` and obtained at `now`. It is empty unless the workers run.
  Outage evaluate_sample(const absl::StatusOr<std::vector<WorkerStatus>>& workers, Time request_time,
                         Time now);

 private:
  const Duration grace_period_;
  std::optional<Time> outage_start_time_;
};

}  // namespace tideline
