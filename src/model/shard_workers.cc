#include "model/shard_workers.h"

#include <algorithm>
#include <limits>

namespace tideline {
namespace {

// Returns the share of its bucket's load that `shard` is expected to have. A partition gets its own shard
// because it is busy, so it counts as a whole bucket.
double estimate_load(const Topology& topology, ShardId shard) {
  const PartitionSet partitions = topology.splits.compute_partitions(shard);
  if (!partitions.only_partition.empty()) return 1;
  return (static_cast<double>(partitions.last_tag - partitions.first_tag) + 1) * 0x1p-32;
}

}  // namespace

ShardWorkers::ShardWorkers(const std::vector<uint16_t>& workers)
    : state_(std::make_shared<std::vector<std::atomic<uint16_t>>>(workers.begin(), workers.end())),
      workers_(*state_) {}

void ShardWorkers::assign_children(const Topology& topology, NodeId node, size_t worker_count,
                                   size_t first_child, std::span<const ShardId> stored_shards) {
  // Leaders, followers and shards without a replica cost very different amounts, so each kind is balanced.
  const auto get_role = [&](ShardId shard) { return std::min(topology.find_replica_index(shard, node), 1); };
  for (auto child = static_cast<ShardId>(first_child); child < topology.shards.size(); ++child) {
    if (std::ranges::count(stored_shards, child) > 0) continue;
    std::vector<double> loads(worker_count);
    for (ShardId shard = 0; shard < child; ++shard) {
      if (get_role(shard) == get_role(child)) loads[(*this)[shard]] += estimate_load(topology, shard);
    }
    // The parent is often split because it saturates its worker.
    loads[(*this)[topology.splits.find_split(child)->parent]] = std::numeric_limits<double>::infinity();
    workers_[child] = static_cast<uint16_t>(std::ranges::min_element(loads) - loads.begin());
  }
}

}  // namespace tideline
