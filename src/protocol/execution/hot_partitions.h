// Estimates which partitions of a shard get the most exact accesses, in constant memory.
#pragma once

#include <array>
#include <bit>
#include <optional>

#include "protocol/messaging/messages.h"

namespace tideline {

class HotPartitions {
 public:
  void record_exact_access(uint64_t partition_hash) {
    // Partitions that share a slot cancel each other's counts, so only a frequent one keeps it.
    Slot& slot = slots_[std::rotr(partition_hash, 32) % slots_.size()];
    if (slot.count == 0) slot.partition_hash = partition_hash;
    slot.count += slot.partition_hash == partition_hash ? 1 : -1;
    has_counts_ = true;
  }
  // Called every `call_interval`. Once per period, it decays the counts and returns the list to publish,
  // unless that is empty and so was the last one.
  std::optional<HotPartitionList> take_list(ShardId shard, Time now, Duration call_interval);

 private:
  struct Slot {
    uint64_t partition_hash = 0;
    int32_t count = 0;
  };

  std::array<Slot, 2048> slots_;
  bool has_counts_ = false;
  // The list of an earlier leader must be replaced too.
  bool has_published_partitions_ = true;
  Time next_period_;
};

}  // namespace tideline
