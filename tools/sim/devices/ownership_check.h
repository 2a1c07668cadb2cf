// Checks that a store is used only for the partitions of its shard. The topology has a split before the
// parent's log does, so a child's partitions belong to the parent until a checkpoint has the SplitRecord.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "model/topology.h"
#include "ports/shard_store.h"
#include "protocol/records/ownership.h"

namespace tideline::sim {

// Each method throws Violation.
class OwnershipCheck {
 public:
  OwnershipCheck(const Topology& topology, NodeId node, ShardId shard)
      : topology_(topology), node_(node), shard_(shard) {}

  void check_access(const RowKey& key) const;
  // The next checkpoint must show that `clock` is not after a split of the partition of `key`.
  void record_write(const RowKey& key, uint64_t clock);
  // The store has started, opened or installed `checkpoint`.
  void record_checkpoint(const Checkpoint& checkpoint);

 private:
  const Topology& topology_;
  const NodeId node_;
  const ShardId shard_;
  // As of the last checkpoint.
  Ownership ownership_;
  // The partitions and clocks of the later writes that the topology maps to a descendant.
  std::vector<std::pair<std::string, uint64_t>> descendant_writes_;
};

}  // namespace tideline::sim
