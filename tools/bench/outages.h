// The schedule of a fault, on which the injector, the generators and the report agree.
#pragma once

#include <vector>

#include "bench/run_plan.h"

namespace tideline::bench {

// One uninterrupted part of a fault.
struct Outage {
  // kRebootBesideOutage stands for the reboot, and kNodeFlap for one crash.
  FaultKind kind = FaultKind::kNone;
  Interval interval;
  // The nodes that count as replicating nothing.
  std::vector<NodeId> nodes;
  // The shards whose recovery is measured. Empty means all.
  std::vector<ShardId> shards;
};

// True if the failed node of `kind` does not serve clients either.
bool is_gateway_fault(FaultKind kind);

// Returns the outages of plan.fault by ascending start, or none without a fault.
std::vector<Outage> list_outages(const RunPlan& plan, const Topology& topology);

}  // namespace tideline::bench
