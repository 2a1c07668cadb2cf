// The partitions that a shard owns, among those of its bucket. See docs/internals/splits.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "model/limits.h"

namespace tideline {

// The first bytes of an item's stored key.
using PartitionTag = uint32_t;

// All bits contribute, because the partitions of one shard may agree in some of them.
constexpr PartitionTag make_partition_tag(uint64_t partition_hash) {
  return (partition_hash * 0x9E3779B97F4A7C15) >> 32;
}

// A range of tags without some named partitions, or one named partition. The default has all partitions.
struct PartitionSet {
  // `partition_hash` is hash_bytes(partition).
  bool contains(std::string_view partition, uint64_t partition_hash) const {
    if (!only_partition.empty()) return partition == only_partition;
    // The lowest tag never leaves its shard.
    const PartitionTag tag = is_system_partition(partition) ? 0 : make_partition_tag(partition_hash);
    return first_tag <= tag && tag <= last_tag &&
           !std::binary_search(excluded_partitions.begin(), excluded_partitions.end(), partition);
  }
  bool is_everything() const { return *this == PartitionSet(); }
  // `part` is one partition of this set, or those from a tag above first_tag on.
  void remove_part(const PartitionSet& part);

  PartitionTag first_tag = 0;
  PartitionTag last_tag = UINT32_MAX;
  // If it is not empty, the other fields have their defaults.
  std::string only_partition;
  // In ascending order. Their tags are in the range.
  std::vector<std::string> excluded_partitions;

  bool operator==(const PartitionSet&) const = default;
  TIDELINE_FIELDS(first_tag, last_tag, only_partition, excluded_partitions)
};

// Returns the partitions of the range `set` whose tags are at least `first_tag`.
PartitionSet select_from_tag(PartitionSet set, PartitionTag first_tag);

}  // namespace tideline
