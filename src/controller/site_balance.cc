#include "controller/site_balance.h"

#include <algorithm>

namespace tideline {
namespace {

// A leader executes, routes and replicates what a follower only logs and applies.
constexpr double kLeaderWorkFactor = 3;
// From these loads per node on, work and bytes have their full weight. Below them they are mostly noise.
constexpr double kSignificantWork = 4 << 20;
constexpr double kSignificantBytes = 1 << 30;
// Relative to the counts of leaders and copies, which stand in for future load.
constexpr double kWorkWeight = 20;
constexpr double kFullDiskWeight = 64;
// A move needs a difference between its two nodes of this many times the copy's load, and of this part of a
// fair share. A factor of 1 would only reverse the difference.
constexpr double kMinDifferenceFactor = 1.5;
constexpr double kMinRelativeDifference = 0.08;
// The same for the first move at a balanced site. The gap keeps drifting averages from causing a move now and
// then for ever.
constexpr double kMinRestartDifference = 0.2;
// The counts of leaders decide only for nodes whose disks are less full. A move for the counts leaves its
// target below the lower limit, so that no move for disk space reverses it.
constexpr double kMaxSourceDiskUse = 0.5;
constexpr double kMaxTargetDiskUse = 0.4;

}  // namespace

SiteBalance::SiteBalance(const Topology& topology, const ClusterLoad& load)
    : topology_(topology),
      load_(load),
      loads_(topology.nodes.size()),
      fair_shares_(topology.nodes.size(), {1, 1, 1, 1}),
      weights_(topology.nodes.size()),
      disk_bytes_(topology.nodes.size(), 1) {
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) add_shard(shard);
  std::vector<std::vector<NodeId>> site_nodes(topology.sites.size());
  for (NodeId id = 0; id < topology.nodes.size(); ++id) {
    if (has_share(id)) site_nodes[topology.nodes[id].site].push_back(id);
  }
  for (const std::vector<NodeId>& nodes : site_nodes) compute_shares(nodes);
}

bool SiteBalance::has_share(NodeId node) const {
  const Topology::Node& entry = topology_.nodes[node];
  return entry.is_active() && !entry.is_draining && !entry.is_dedicated &&
         load_.nodes[node].report != nullptr && !load_.nodes[node].is_avoided;
}

int SiteBalance::rate_leader_counts(ShardId shard, NodeId source, NodeId target) const {
  // The fair shares are proportional to the worker counts, which make these products exact.
  const auto get_worker_count = [&](NodeId node) {
    return std::max(load_.nodes[node].report->worker_count, 1U);
  };
  const double decrease = (2 * loads_[source][kLeaders] - 1) * get_worker_count(target);
  const double increase = (2 * loads_[target][kLeaders] + 1) * get_worker_count(source);
  if (increase > decrease) return loads_[source][kBytes] < kMaxSourceDiskUse * disk_bytes_[source] ? -1 : 0;
  const double target_bytes = loads_[target][kBytes] + static_cast<double>(load_.shards[shard].stored_bytes);
  return increase < decrease && target_bytes < kMaxTargetDiskUse * disk_bytes_[target] ? 1 : 0;
}

double SiteBalance::rate_move(ShardId shard, int replica_index, NodeId target, bool is_site_balanced) const {
  const NodeId source = topology_.shards[shard].replicas[replica_index];
  const int leader_rating = replica_index == 0 ? rate_leader_counts(shard, source, target) : 0;
  if (leader_rating < 0) return 0;
  const Vector copy = measure_copy(shard, replica_index);
  double gain = 0;
  double weighted_size = 0;
  double weighted_difference = 0;
  for (int dimension = 0; dimension < kDimensionCount; ++dimension) {
    const double source_share = fair_shares_[source][dimension];
    const double target_share = fair_shares_[target][dimension];
    const double size = copy[dimension] * (1 / source_share + 1 / target_share) / 2;
    const double difference =
        loads_[source][dimension] / source_share - loads_[target][dimension] / target_share;
    const double min_difference = std::max(kMinDifferenceFactor * size,
                                           is_site_balanced ? kMinRestartDifference : kMinRelativeDifference);
    gain += weights_[target][dimension] * size * (difference - min_difference);
    weighted_size += weights_[target][dimension] * size;
    weighted_difference += weights_[target][dimension] * size * difference;
  }
  // By the gain alone, leaders would move first, and even out the work before any follower has moved.
  if (gain > 0) return weighted_difference / weighted_size;
  // A move for the counts alone comes last, and takes the leader that unbalances the rest least.
  return leader_rating > 0 ? kMinRelativeDifference / (1 - gain) : 0;
}

double SiteBalance::rate_target(ShardId shard, int replica_index, NodeId target) const {
  const Vector copy = measure_copy(shard, replica_index);
  double cost = 0;
  for (int dimension = 0; dimension < kDimensionCount; ++dimension) {
    const double share = fair_shares_[target][dimension];
    cost += weights_[target][dimension] * (loads_[target][dimension] + copy[dimension]) / share;
  }
  return cost;
}

SiteBalance::Vector SiteBalance::measure_copy(ShardId shard, int replica_index) const {
  const ShardLoad& load = load_.shards[shard];
  const bool is_leader = replica_index == 0;
  return {is_leader ? 1.0 : 0.0, 1,
          static_cast<double>(load.long_term_log_rate) * (is_leader ? kLeaderWorkFactor : 1),
          static_cast<double>(load.stored_bytes)};
}

void SiteBalance::scale_shard(ShardId shard, double factor) {
  for (int index = 0; index < kReplicaCount; ++index) {
    const Vector copy = measure_copy(shard, index);
    Vector& load = loads_[topology_.shards[shard].replicas[index]];
    for (int dimension = 0; dimension < kDimensionCount; ++dimension)
      load[dimension] += factor * copy[dimension];
  }
}

void SiteBalance::compute_shares(const std::vector<NodeId>& site_nodes) {
  if (site_nodes.empty()) return;
  Vector total_load{};
  Vector total_capacity{};
  double max_disk_use = 0;
  for (const NodeId node : site_nodes) {
    const LoadReport& report = *load_.nodes[node].report;
    uint64_t disk_bytes = report.spare_disk_bytes + 1;
    for (const ReplicaLoad& replica : report.replicas) disk_bytes += replica.stored_bytes;
    const double worker_count = std::max<uint32_t>(report.worker_count, 1);
    Vector& capacity = fair_shares_[node];
    capacity = {worker_count, worker_count, worker_count, static_cast<double>(disk_bytes)};
    disk_bytes_[node] = capacity[kBytes];
    max_disk_use = std::max(max_disk_use, std::min(loads_[node][kBytes] / capacity[kBytes], 1.0));
    for (int dimension = 0; dimension < kDimensionCount; ++dimension) {
      total_load[dimension] += loads_[node][dimension];
      total_capacity[dimension] += capacity[dimension];
    }
  }
  const auto node_count = static_cast<double>(site_nodes.size());
  const Vector weights = {1, 1,
                          kWorkWeight * std::min(total_load[kWork] / node_count / kSignificantWork, 1.0),
                          std::min(total_load[kBytes] / node_count / kSignificantBytes, 1.0) * max_disk_use +
                              kFullDiskWeight * max_disk_use * max_disk_use * max_disk_use};
  for (const NodeId node : site_nodes) {
    weights_[node] = weights;
    for (int dimension = 0; dimension < kDimensionCount; ++dimension)
      fair_shares_[node][dimension] *= std::max(total_load[dimension], 1.0) / total_capacity[dimension];
  }
}

}  // namespace tideline
