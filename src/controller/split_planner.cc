#include "controller/split_planner.h"

#include <fmt/format.h>

#include <algorithm>

#include "controller/move_planner.h"
#include "model/shard_split.h"

namespace tideline {
namespace {

// After a split, the parent's average rate includes the child's writes for about this long.
constexpr Duration kRateSettlingPeriod = std::chrono::minutes(10);
// The files of both shards include the other's rows until they have been rewritten.
constexpr Duration kSizeSettlingPeriod = std::chrono::hours(1);
// A shard that exceeds its other half by this factor is dominated by one partition, which no split divides.
constexpr uint64_t kMaxHalfRatio = 8;

// Returns the other shard of the last split by tags in which `shard` took part.
std::optional<ShardId> find_other_half(const SplitTree& tree, ShardId shard) {
  const std::span<const ShardSplit> splits = tree.list_splits();
  const auto split = std::find_if(splits.rbegin(), splits.rend(), [&](const ShardSplit& entry) {
    return entry.partition.empty() && (entry.parent == shard || entry.child == shard);
  });
  if (split == splits.rend()) return std::nullopt;
  return split->parent == shard ? split->child : split->parent;
}

bool can_split(const Topology& topology, const ClusterLoad& load, ShardId shard) {
  const Topology::Shard& placement = topology.shards[shard];
  const auto is_fit = [&](NodeId node) { return load.nodes[node].can_receive_copies(); };
  return !placement.is_pinned && !placement.is_moving() && std::ranges::all_of(placement.replicas, is_fit) &&
         find_node_without_split_space(topology, load, shard) == kNoNode;
}

}  // namespace

NodeId find_node_without_split_space(const Topology& topology, const ClusterLoad& load, ShardId shard) {
  for (const NodeId node : topology.shards[shard].list_holders()) {
    const LoadReport* report = load.nodes[node].report;
    if (report != nullptr && report->spare_disk_bytes <= load.shards[shard].stored_bytes) return node;
  }
  return kNoNode;
}

std::optional<std::string> SplitPlanner::plan_split(Topology& topology, const ClusterLoad& load, Time now) {
  record_new_shards(topology, now);
  apply_split_ages(topology, load, now);
  // A split waits for the transactions with all other shards. This also awaits the previous split.
  const auto is_complete = [](const ShardLoad& shard) {
    return shard.leader != kNoNode && shard.complete_copy_count >= kReplicaCount;
  };
  // A report outlasts its node by seconds, and is_cluster_stable also checks the links.
  if (!options_.is_splitting_enabled || !std::ranges::all_of(load.shards, is_complete) ||
      !is_cluster_stable(topology, load))
    return std::nullopt;
  for (ShardId shard = 0; shard < load.shards.size(); ++shard) {
    const std::string reason = find_reason(topology, load, shard, now);
    if (!reason.empty() && can_split(topology, load, shard) && split_shard(topology, shard).ok())
      return fmt::format("splitting shard {}, which {}", shard, reason);
  }
  return std::nullopt;
}

void SplitPlanner::record_new_shards(const Topology& topology, Time now) {
  while (split_times_.size() < topology.shards.size()) {
    if (const ShardSplit* split = topology.splits.find_split(split_times_.size()))
      split_times_[split->parent] = now;
    split_times_.push_back(now);
  }
}

void SplitPlanner::apply_split_ages(const Topology& topology, const ClusterLoad& load, Time now) {
  std::chrono::seconds age(0);
  for (const NodeLoad& node : load.nodes) {
    if (node.report != nullptr && node.report->topology_version == topology.version)
      age = std::max(age, std::chrono::seconds(node.report->split_age_seconds));
  }
  for (Time& split_time : split_times_) split_time = std::min(split_time, now - age);
}

std::string SplitPlanner::find_reason(const Topology& topology, const ClusterLoad& load, ShardId shard,
                                      Time now) const {
  const auto exceeds_limit = [&](uint64_t ShardLoad::*field, uint64_t limit, Duration settling_period) {
    const uint64_t value = load.shards[shard].*field;
    if (value <= limit || now < split_times_[shard] + settling_period) return false;
    const std::optional<ShardId> other_half = find_other_half(topology.splits, shard);
    return !other_half || value <= kMaxHalfRatio * load.shards[*other_half].*field;
  };
  if (!load.shards[shard].has_dominant_partition &&
      exceeds_limit(&ShardLoad::log_rate, options_.split_write_bytes_per_second, kRateSettlingPeriod))
    return fmt::format("writes {} KiB/s", load.shards[shard].log_rate >> 10);
  if (exceeds_limit(&ShardLoad::stored_bytes, options_.split_bytes, kSizeSettlingPeriod))
    return fmt::format("stores {} MiB", load.shards[shard].stored_bytes >> 20);
  return {};
}

}  // namespace tideline
