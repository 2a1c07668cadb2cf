// Tells apart the clusters that `init` or `restore` has created with one cluster id. Those commands run on
// each node separately, so shard 0 stores a random value at the cluster's first start.
#pragma once

#include <cstdint>

namespace tideline {

using ClusterIncarnation = uint32_t;

// Of a cluster that was created before kVersion6. It keeps this value, so that its tokens stay valid.
constexpr ClusterIncarnation kLegacyIncarnation = 0;
// Stands for a value that shard 0 has yet to store, or that a process has yet to learn.
constexpr ClusterIncarnation kUnknownIncarnation = UINT32_MAX;

constexpr bool is_random_incarnation(ClusterIncarnation incarnation) {
  return incarnation != kLegacyIncarnation && incarnation != kUnknownIncarnation;
}

}  // namespace tideline
