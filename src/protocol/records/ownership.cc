#include "protocol/records/ownership.h"

namespace tideline {

PartitionSet Ownership::compute_partitions(uint64_t clock) const {
  PartitionSet partitions = inherited_partitions;
  for (const SplitRecord& split : splits) {
    if (split.clock < clock) partitions.remove_part(split.partitions);
  }
  return partitions;
}

bool Ownership::is_given_away(std::string_view partition, uint64_t partition_hash, uint64_t clock) const {
  return std::ranges::any_of(splits, [&](const SplitRecord& split) {
    return split.clock < clock && split.partitions.contains(partition, partition_hash);
  });
}

bool Ownership::apply_record(SplitRecord record) {
  if (is_last_split_pending || record.child <= get_last_child()) return false;
  splits.push_back(std::move(record));
  is_last_split_pending = true;
  return true;
}

bool Ownership::apply_record(const SplitDoneRecord& /*record*/) {
  if (!std::exchange(is_last_split_pending, false)) return false;
  splits.back().membership = {};
  return true;
}

}  // namespace tideline
