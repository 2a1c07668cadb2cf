// The changes of a topology that split a shard. Each appends the child to Topology::shards, with the
// placement of its parent. Partitions map to the child at once, and wait until the parent's leader has
// created it.
#pragma once

#include <absl/status/status.h>

#include "model/topology.h"

namespace tideline {

// Gives the upper half of the tags of `parent` to a new shard.
absl::Status split_shard(Topology& topology, ShardId parent);
// The idempotent form for an operator's request: it does nothing if find_half has a result. It refuses a
// topology that cannot store Shard::is_split_unreported.
absl::Status split_shard_once(Topology& topology, uint32_t parent, size_t shard_count);
// Records that a command has reported these results of split_shard_once, so that their parents can be halved
// again.
absl::Status acknowledge_splits(Topology& topology, std::span<const uint32_t> children);
// Returns the first child that split_shard has given `parent` since the topology had `shard_count` shards, or
// that no command has reported.
std::optional<ShardId> find_half(const Topology& topology, ShardId parent, size_t shard_count);
// Gives `partition` a shard of its own, unless it has one.
absl::Status split_partition(Topology& topology, std::string_view partition);

}  // namespace tideline
