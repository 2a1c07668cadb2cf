#include "bench/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

namespace tideline::bench {
namespace {

constexpr LinkFault kSlowLink = {.extra_delay = std::chrono::seconds(1)};
constexpr LinkFault kLossyLink = {.loss_probability = 0.01};

void add_wan_loss(LocalCluster& cluster) {
  const ClusterConfig& config = cluster.get_config();
  for (SiteId from = 0; from < config.sites.size(); ++from) {
    for (SiteId to = 0; to < from; ++to) {
      cluster.set_link_fault(config.get_site_nodes(from), config.get_site_nodes(to), kLossyLink);
    }
  }
}

void start_fault(LocalCluster& cluster, const FaultPlan& fault) {
  const auto [leader, first_follower, second_follower] = cluster.get_topology().shards[fault.shard].replicas;
  const LocalCluster::NodeSet replicas = {leader, first_follower, second_follower};
  switch (fault.kind) {
    case FaultKind::kSlowShard:
      return cluster.set_link_fault(replicas, replicas, kSlowLink);
    case FaultKind::kLeaderCrash:
      return cluster.kill_node(leader, InFlightData::kDrop);
    case FaultKind::kLeaderCutoff:
      return cluster.set_link_fault({leader}, {first_follower, second_follower}, {.is_cut = true});
    case FaultKind::kSiteLoss:
      return cluster.isolate_site(fault.site);
    case FaultKind::kPacketLoss:
      return add_wan_loss(cluster);
    case FaultKind::kOverload:
    case FaultKind::kNone:
      return;
  }
}

}  // namespace

void check_shard_isolation(const Topology& topology, ShardId shard) {
  for (const NodeId node : topology.shards[shard].replicas) {
    for (ShardId other = 0; other < topology.shards.size(); ++other) {
      if (other == shard || topology.find_replica_index(other, node) < 0) continue;
      throw std::runtime_error(fmt::format(
          "a fault of shard {0} needs it on nodes of its own, but node {1} also holds shard {2}; create the "
          "cluster with --isolated-shard {0}",
          shard, topology.nodes[node].name, other));
    }
  }
}

Duration inject_fault(LocalCluster& cluster, const RunPlan& plan) {
  const Time start_time = plan.get_start_time();
  const Interval interval = plan.get_fault_interval();
  std::this_thread::sleep_until(start_time + interval.start);
  start_fault(cluster, plan.fault);
  const Duration injection_delay = read_monotonic_clock() - (start_time + interval.start);
  std::this_thread::sleep_until(start_time + interval.end);
  cluster.heal_links();
  if (plan.fault.kind == FaultKind::kLeaderCrash) {
    cluster.start_node(cluster.get_topology().shards[plan.fault.shard].replicas[0]);
  }
  return injection_delay;
}

}  // namespace tideline::bench
