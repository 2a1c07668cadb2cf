#pragma once

#include <cstdint>

#include "base/distinct_id.h"

namespace tideline {

// Indexes into the vectors of a Topology.
using SiteId = DistinctId<struct SiteIdTag, uint16_t>;
using NodeId = DistinctId<struct NodeIdTag, uint16_t>;
using ShardId = DistinctId<struct ShardIdTag, uint16_t>;

// A shard's leadership generation. The first term is 1.
using Term = uint32_t;
// The index of an epoch in a shard's log. The first index is 1.
using EpochIndex = uint64_t;

constexpr NodeId kNoNode = UINT16_MAX;
// Removed nodes count too, because they keep their ids.
constexpr int kMaxNodeCount = 1024;
constexpr int kMaxShardCount = 4096;
constexpr int kReplicaCount = 3;

}  // namespace tideline
