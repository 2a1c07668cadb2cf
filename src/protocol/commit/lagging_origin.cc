#include "protocol/commit/lagging_origin.h"

#include "model/computed_operation.h"

namespace tideline {

std::optional<ShardId> find_lagging_origin(const CommitContext& context,
                                           std::span<const Operation> operations) {
  if (!context.cluster_view.has_lagging_shard() || !find_exporter(operations).empty()) return std::nullopt;
  std::optional<ShardId> lagging_shard;
  uint32_t max_lag_ms = 0;
  ShardList shards;
  for (const Operation& operation : operations) {
    const ShardId shard = context.topology.find_shard(operation.partition);
    if (shards.size() < 3 && std::ranges::count(shards, shard) == 0) shards.push_back(shard);
    const bool reads = operation.is_exact() && !operation.is_write();
    if (const uint32_t lag_ms = context.cluster_view.get_lag_ms(shard); reads && lag_ms > max_lag_ms) {
      lagging_shard = shard;
      max_lag_ms = lag_ms;
    }
  }
  return shards.size() < 3 ? std::nullopt : lagging_shard;
}

}  // namespace tideline
