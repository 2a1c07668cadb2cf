// What a shard's log says about the partitions that the shard owns. See docs/internals/splits.md.
#pragma once

#include <vector>

#include "model/partition_set.h"
#include "protocol/records/records.h"

namespace tideline {

struct Ownership {
  // A split whose child may still need the rows of this shard, or null.
  const SplitRecord* find_pending_split() const { return is_last_split_pending ? &splits.back() : nullptr; }
  // Returns 0 if the shard has no child.
  ShardId get_last_child() const { return splits.empty() ? ShardId(0) : splits.back().child; }
  // Returns the partitions whose snapshot at `clock` this shard has.
  PartitionSet compute_partitions(uint64_t clock = UINT64_MAX) const;
  // True if the snapshot of `partition` at `clock` is that of a child.
  bool is_given_away(std::string_view partition, uint64_t partition_hash, uint64_t clock) const;
  // True for a bucket that has never split.
  bool is_default() const { return splits.empty() && inherited_partitions.is_everything(); }

  // Both return false if the record cannot follow the earlier ones.
  [[nodiscard]] bool apply_record(SplitRecord record);
  [[nodiscard]] bool apply_record(const SplitDoneRecord& record);

  PartitionSet inherited_partitions;
  // In ascending order of their children and clocks. Only a pending one has its membership.
  std::vector<SplitRecord> splits;
  bool is_last_split_pending = false;

  TIDELINE_FIELDS(inherited_partitions, splits, is_last_split_pending)
};

}  // namespace tideline
