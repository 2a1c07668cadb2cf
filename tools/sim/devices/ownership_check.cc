#include "sim/devices/ownership_check.h"

#include "protocol/replication/applier.h"
#include "sim/runtime/environment.h"

namespace tideline::sim {

void OwnershipCheck::check_access(const RowKey& key) const {
  const ShardId owner = topology_.find_shard(key.partition, key.partition_hash);
  if (owner == shard_) return;
  const ShardSplit* split = topology_.splits.find_split(owner);
  while (split != nullptr && split->parent != shard_) split = topology_.splits.find_split(split->parent);
  require_condition(split != nullptr && split->child > ownership_.get_last_child(),
                    "node {} shard {}: partition {} belongs to shard {}", node_, shard_, key.partition,
                    owner);
}

void OwnershipCheck::record_write(const RowKey& key, uint64_t clock) {
  if (topology_.find_shard(key.partition, key.partition_hash) != shard_)
    descendant_writes_.emplace_back(key.partition, clock);
}

void OwnershipCheck::record_checkpoint(const Checkpoint& checkpoint) {
  if (topology_.splits.list_children(shard_).empty()) return;
  LogState state;
  require_condition(decode_checkpoint(checkpoint, state).has_value(),
                    "node {} shard {}: the checkpoint at index {} is malformed", node_, shard_,
                    checkpoint.index);
  ownership_ = state.get_ownership();
  for (const auto& [partition, clock] : std::exchange(descendant_writes_, {})) {
    require_condition(!ownership_.is_given_away(partition, hash_bytes(partition), clock),
                      "node {} shard {}: partition {} was written at clock {}, after its split", node_,
                      shard_, partition, clock);
  }
}

}  // namespace tideline::sim
