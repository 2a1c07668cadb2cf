#include "protocol/commit/decider_rank.h"

namespace tideline {

Contention measure_contention(const ClusterView& cluster_view, const PieceContent& content) {
  Contention contention;
  for (const PieceOperation& operation : content.operations) {
    const HotPartition hot = cluster_view.get_hot_partition(operation.partition_name.stored_hash);
    contention.is_exact |= operation.is_exact();
    if (operation.is_exact() || hot.has_cross_shard_reads ||
        hot.exact_accesses_per_second >= kContendedAccessRate)
      contention.access_rate = std::max(contention.access_rate, hot.exact_accesses_per_second);
  }
  return contention;
}

DeciderRank rank_decider(const CommitContext& context, ShardId shard, const Contention& contention) {
  const ClusterView& cluster_view = context.cluster_view;
  const uint32_t access_rate = context.options.scheduling.hot_decider ? contention.access_rate : 0;
  const bool would_queue = access_rate >= (contention.is_exact ? kContendedAccessRate : kChainAccessRate);
  return {.is_eligible = would_queue || cluster_view.can_decide(shard, context.clock.now),
          .is_punctual =
              !cluster_view.get_leader(shard).status.is_lagging || contention.access_rate >= kChainAccessRate,
          .access_rate = access_rate};
}

}  // namespace tideline
