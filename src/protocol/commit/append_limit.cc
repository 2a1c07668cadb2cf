#include "protocol/commit/append_limit.h"

#include <algorithm>
#include <map>
#include <set>

#include "model/limits.h"

namespace tideline {
namespace {

static_assert(kMaxValueBytes == size_t{1} << 20, "a count of keys is a bound in MiB");

// Returns the greatest limit under which the homes sum to at most `capacity`, or UINT64_MAX if all fit.
uint64_t divide_capacity(const std::map<NodeId, uint64_t>& demand_by_home, uint64_t capacity) {
  std::multiset<uint64_t> demands;
  for (const auto& [home, demand] : demand_by_home) demands.insert(demand);
  uint64_t home_count = demands.size();
  for (const uint64_t demand : demands) {
    if (demand > capacity / home_count) return std::max<uint64_t>(capacity / home_count, 1);
    capacity -= demand;
    --home_count;
  }
  return UINT64_MAX;
}

}  // namespace

uint32_t compute_home_append_mebibytes(std::span<const Operation> operations, const Topology& topology,
                                       uint64_t max_stored_bytes) {
  std::map<ShardId, std::set<std::pair<std::string_view, std::string_view>>> keys_by_shard;
  for (const Operation& operation : operations) {
    if (operation.kind == OperationKind::kAppend)
      keys_by_shard[topology.find_shard(operation.partition)].emplace(operation.partition, operation.item);
  }
  std::map<NodeId, std::map<NodeId, uint64_t>> demands_by_node;
  for (const auto& [shard, keys] : keys_by_shard) {
    const ReplicaNodes& replicas = topology.shards[shard].replicas;
    for (const NodeId node : replicas)
      demands_by_node[node][replicas[0]] += std::min(keys.size(), kMaxAppendedBytes / kMaxValueBytes);
  }
  uint64_t limit = UINT64_MAX;
  for (const auto& [node, demand_by_home] : demands_by_node)
    limit = std::min(limit, divide_capacity(demand_by_home, max_stored_bytes / kMaxValueBytes));
  return limit == UINT64_MAX ? 0 : static_cast<uint32_t>(limit);
}

}  // namespace tideline
