// Estimates which partitions of a shard get the most exact accesses, in constant memory.
#pragma once

#include <bit>
#include <optional>
#include <span>
#include <vector>

#include "protocol/messages/status.h"

namespace tideline {

class HotPartitions {
 public:
  // Continues from the list of the shard's previous leader, so that a hot partition stays hot.
  explicit HotPartitions(std::span<const HotPartition> previous_list = {});

  // `is_cross_shard_read` is true if the access is part of a read-only transaction with other shards.
  void record_exact_access(uint64_t partition_hash, bool is_cross_shard_read);
  // A writer of the partition has had to wait for a reader, or has lost a conflict with one.
  void record_delayed_writer(uint64_t partition_hash);
  // Called every `call_interval`. Once per period, it decays the counts and returns the list to publish,
  // unless that is empty and so was the last one.
  std::optional<HotPartitionList> take_list(ShardId shard, Time now, Duration call_interval);

 private:
  static constexpr size_t kSlotCount = 2048;

  struct Slot {
    uint64_t partition_hash = 0;
    int32_t count = 0;
    // The part of `count` that cross-shard reads have added.
    int32_t cross_shard_count = 0;
    int32_t delayed_writer_count = 0;
  };

  Slot& get_slot(uint64_t partition_hash) { return slots_[std::rotr(partition_hash, 32) % kSlotCount]; }

  void count_pending_access();

  // They are outside the Leader, which ReplicaSchedule prefetches as a whole.
  std::vector<Slot> slots_ = std::vector<Slot>(kSlotCount);
  // The arguments of the last record_exact_access, whose slot is being prefetched.
  std::optional<std::pair<uint64_t, bool>> pending_access_;
  bool has_counts_ = false;
  // The list of an earlier leader must be replaced too.
  bool has_published_partitions_ = true;
  Time next_period_;
};

}  // namespace tideline
