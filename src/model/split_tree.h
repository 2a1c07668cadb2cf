// The splits of a cluster. The routes of a topology map a partition to a bucket, which is one of the shards
// that the cluster was created with. This tree maps it on to the shard that owns it today.
#pragma once

#include <span>
#include <vector>

#include "model/ids.h"
#include "model/partition_set.h"

namespace tideline {

// `child` takes `partition` from `parent` or, if that is empty, the partitions from `first_tag` on.
struct ShardSplit {
  ShardId parent = 0;
  ShardId child = 0;
  PartitionTag first_tag = 0;
  std::string partition;

  bool operator==(const ShardSplit&) const = default;
  TIDELINE_FIELDS(parent, child, first_tag, partition)
};

class SplitTree {
 public:
  // The children have consecutive ids.
  std::span<const ShardSplit> list_splits() const { return splits_; }
  size_t get_count() const { return splits_.size(); }
  // Returns null for a bucket, and for a shard that does not exist.
  const ShardSplit* find_split(ShardId child) const;
  // In ascending order.
  std::span<const ShardId> list_children(ShardId parent) const {
    return parent < children_.size() ? std::span(children_[parent]) : std::span<const ShardId>();
  }
  ShardId find_bucket(ShardId shard) const;
  // `partition` maps to `bucket`, and `partition_hash` is its hash_bytes.
  ShardId find_owner(ShardId bucket, std::string_view partition, uint64_t partition_hash) const;
  // Returns what `shard` owns after all splits.
  PartitionSet compute_partitions(ShardId shard) const { return compute_partitions(shard, kMaxShardCount); }
  // Returns what `child` takes from its parent.
  PartitionSet compute_inherited_partitions(ShardId child) const;

  void add_split(ShardSplit split);
  // True if the children are the last of `shard_count` shards, and each takes a part of its parent.
  bool is_valid(size_t shard_count) const;

  bool operator==(const SplitTree& other) const { return splits_ == other.splits_; }
  void visit_fields(auto& visit) {
    visit(splits_);
    if constexpr (std::is_same_v<decltype(visit), Decoder&>) index_children();
  }

 private:
  // Considers only the children below `end_child`.
  PartitionSet compute_partitions(ShardId shard, size_t end_child) const;
  void index_children();

  std::vector<ShardSplit> splits_;
  // Indexed by the parent.
  std::vector<std::vector<ShardId>> children_;
};

}  // namespace tideline
