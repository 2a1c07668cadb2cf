#include "model/partition_set.h"

#include "base/hash.h"

namespace tideline {
namespace {

void erase_outside_exclusions(PartitionSet& set) {
  std::erase_if(set.excluded_partitions, [&](const std::string& partition) {
    const PartitionTag tag = make_partition_tag(hash_bytes(partition));
    return tag < set.first_tag || tag > set.last_tag;
  });
}

}  // namespace

void PartitionSet::remove_part(const PartitionSet& part) {
  if (part.only_partition.empty()) {
    last_tag = part.first_tag - 1;
    erase_outside_exclusions(*this);
  } else {
    excluded_partitions.insert(std::ranges::lower_bound(excluded_partitions, part.only_partition),
                               part.only_partition);
  }
}

PartitionSet select_from_tag(PartitionSet set, PartitionTag first_tag) {
  set.first_tag = first_tag;
  erase_outside_exclusions(set);
  return set;
}

}  // namespace tideline
