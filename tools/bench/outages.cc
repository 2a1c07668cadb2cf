#include "bench/outages.h"

#include <algorithm>

namespace tideline::bench {
namespace {

// At the default duration, the node crashes every 20 s and restarts after 2 s.
std::vector<Outage> split_into_crashes(const Outage& fault) {
  constexpr int kCrashCount = 4;
  const Duration period = (fault.interval.end - fault.interval.start) / kCrashCount;
  std::vector<Outage> crashes(kCrashCount, fault);
  for (int index = 0; index < kCrashCount; ++index) {
    const Duration start = fault.interval.start + index * period;
    crashes[index].interval = {start, start + period / 10};
  }
  return crashes;
}

NodeId find_node_sharing_a_shard(SiteId site, const Topology& topology) {
  const auto is_at_site = [&](NodeId node) { return topology.nodes[node].site == site; };
  for (const Topology::Shard& shard : topology.shards) {
    if (std::ranges::any_of(shard.replicas, is_at_site))
      return *std::ranges::find_if_not(shard.replicas, is_at_site);
  }
  throw std::runtime_error("--fault reboot-beside-outage needs a replica at site " +
                           topology.sites[site].name);
}

// At the default duration, the reboot begins after 10 s and takes 2 s.
Outage plan_reboot(Interval site_outage, SiteId site, const Topology& topology) {
  const Duration length = site_outage.end - site_outage.start;
  const Duration start = site_outage.start + length / 3;
  const NodeId node = find_node_sharing_a_shard(site, topology);
  Outage reboot{FaultKind::kRebootBesideOutage, {start, start + length / 15}, {node}};
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (topology.find_replica_index(shard, node) >= 0) reboot.shards.push_back(shard);
  }
  return reboot;
}

}  // namespace

bool is_gateway_fault(FaultKind kind) {
  return is_node_fault(kind) || kind == FaultKind::kRebootBesideOutage;
}

std::vector<Outage> list_outages(const RunPlan& plan, const Topology& topology) {
  const FaultPlan& fault = plan.fault;
  if (fault.kind == FaultKind::kNone) return {};
  Outage outage{fault.kind, plan.get_fault_interval(), find_failed_nodes(fault, topology),
                find_faulty_shards(fault, topology)};
  if (fault.kind == FaultKind::kNodeFlap) return split_into_crashes(outage);
  if (fault.kind != FaultKind::kRebootBesideOutage) return {outage};
  outage.kind = FaultKind::kSiteLoss;
  return {outage, plan_reboot(outage.interval, fault.site, topology)};
}

}  // namespace tideline::bench
