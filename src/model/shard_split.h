// The changes of a topology that split a shard. Each appends the child to Topology::shards, with the
// placement of its parent. Partitions map to the child at once, and wait until the parent's leader has
// created it.
#pragma once

#include <absl/status/status.h>

#include "model/topology.h"

namespace tideline {

// Gives the upper half of the tags of `parent` to a new shard.
absl::Status split_shard(Topology& topology, ShardId parent);
// Gives `partition` a shard of its own, unless it has one.
absl::Status split_partition(Topology& topology, std::string_view partition);

}  // namespace tideline
