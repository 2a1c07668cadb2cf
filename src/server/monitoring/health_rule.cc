#include "server/monitoring/health_rule.h"

#include <algorithm>

#include "protocol/timeouts.h"

namespace tideline {
namespace {

bool can_confirm(const std::vector<WorkerStatus>& workers, size_t shard) {
  bool has_leader = false;
  for (const WorkerStatus& worker : workers) {
    if (worker.shards[shard].stalled_for > Timeouts::kShardStall) return false;
    has_leader |= worker.shards[shard].leader != kNoNode;
  }
  return has_leader;
}

// Requiring that the node leads nothing keeps every leader's node serving when an overload impairs them all.
bool is_impaired_without_leadership(const std::vector<WorkerStatus>& workers) {
  bool is_impaired = false;
  for (const WorkerStatus& worker : workers) {
    for (const ReplicaStatus& replica : worker.replicas) {
      if (replica.role == Role::kLeader) return false;
      is_impaired |= replica.impairment != Impairment::kNone;
    }
  }
  return is_impaired;
}

HealthRule::Outage find_outage(const std::vector<WorkerStatus>& workers) {
  if (workers.empty()) return v1::NodeStatus::NO_OUTAGE;
  // One shard suffices, because a shard that is down for all nodes is no reason to avoid this one.
  for (size_t shard = 0; shard < workers[0].shards.size(); ++shard) {
    if (!can_confirm(workers, shard)) continue;
    return is_impaired_without_leadership(workers) ? v1::NodeStatus::IMPAIRED : v1::NodeStatus::NO_OUTAGE;
  }
  return v1::NodeStatus::NO_SHARD_AVAILABLE;
}

}  // namespace

HealthRule::Outage HealthRule::evaluate_sample(const absl::StatusOr<std::vector<WorkerStatus>>& workers,
                                               Time request_time, Time now) {
  const Outage outage = workers.ok() ? find_outage(*workers) : v1::NodeStatus::WORKER_UNRESPONSIVE;
  if (outage == v1::NodeStatus::NO_OUTAGE) {
    outage_start_time_.reset();
    return outage;
  }
  if (!outage_start_time_) outage_start_time_ = request_time;
  return now - *outage_start_time_ >= grace_period_ ? outage : v1::NodeStatus::NO_OUTAGE;
}

}  // namespace tideline
