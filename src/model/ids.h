#pragma once

#include <cstdint>

namespace tideline {

// Indexes into the vectors of a Topology.
using SiteId = uint16_t;
using NodeId = uint16_t;
using ShardId = uint16_t;

// A shard's leadership generation. The first term is 1.
using Term = uint32_t;
// The index of an epoch in a shard's log. The first index is 1.
using EpochIndex = uint64_t;

constexpr NodeId kNoNode = UINT16_MAX;
constexpr int kReplicaCount = 3;

}  // namespace tideline
