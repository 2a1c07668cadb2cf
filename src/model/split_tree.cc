#include "model/split_tree.h"

#include "base/hash.h"

namespace tideline {

const ShardSplit* SplitTree::find_split(ShardId child) const {
  if (splits_.empty() || child < splits_.front().child || child > splits_.back().child) return nullptr;
  return &splits_[child - splits_.front().child];
}

ShardId SplitTree::find_bucket(ShardId shard) const {
  while (const ShardSplit* split = find_split(shard)) shard = split->parent;
  return shard;
}

ShardId SplitTree::find_owner(ShardId bucket, std::string_view partition, uint64_t partition_hash) const {
  const PartitionTag tag = make_partition_tag(partition_hash);
  const auto takes_partition = [&](ShardId child) {
    const ShardSplit& split = splits_[child - splits_.front().child];
    return split.partition.empty() ? tag >= split.first_tag : partition == split.partition;
  };
  for (ShardId owner = bucket;;) {
    // An earlier child has had the first choice.
    const std::span<const ShardId> children = list_children(owner);
    const auto child = std::ranges::find_if(children, takes_partition);
    if (child == children.end()) return owner;
    owner = *child;
  }
}

PartitionSet SplitTree::compute_inherited_partitions(ShardId child) const {
  const ShardSplit* split = find_split(child);
  if (split == nullptr) return {};
  if (!split->partition.empty()) return {.only_partition = split->partition};
  return select_from_tag(compute_partitions(split->parent, child), split->first_tag);
}

PartitionSet SplitTree::compute_partitions(ShardId shard, size_t end_child) const {
  PartitionSet partitions = compute_inherited_partitions(shard);
  for (const ShardId child : list_children(shard)) {
    if (child >= end_child) break;
    const ShardSplit& split = *find_split(child);
    partitions.remove_part({.first_tag = split.first_tag, .only_partition = split.partition});
  }
  return partitions;
}

void SplitTree::add_split(ShardSplit split) {
  splits_.push_back(std::move(split));
  index_children();
}

bool SplitTree::is_valid(size_t shard_count) const {
  if (splits_.size() >= shard_count) return false;
  size_t next_child = shard_count - splits_.size();
  const auto has_valid_ids = [&](const ShardSplit& split) {
    return split.child == next_child++ && split.parent < split.child;
  };
  const auto takes_part = [&](const ShardSplit& split) {
    const PartitionSet parent = compute_partitions(split.parent, split.child);
    if (!parent.only_partition.empty()) return false;
    if (split.partition.empty())
      return parent.first_tag < split.first_tag && split.first_tag <= parent.last_tag;
    return !is_system_partition(split.partition) &&
           parent.contains(split.partition, hash_bytes(split.partition));
  };
  return std::ranges::all_of(splits_, has_valid_ids) && std::ranges::all_of(splits_, takes_part);
}

void SplitTree::index_children() {
  children_.clear();
  for (const ShardSplit& split : splits_) {
    if (split.parent >= children_.size()) children_.resize(split.parent + 1);
    children_[split.parent].push_back(split.child);
  }
}

}  // namespace tideline
