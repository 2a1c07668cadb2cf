#include "protocol/execution/hot_partitions.h"

#include <algorithm>

#include "base/prefetch.h"

namespace tideline {
namespace {

// With a decay to 3/4 per period of 500 ms, a steady count is twice the rate per second.
constexpr Duration kPeriod = std::chrono::milliseconds(500);
constexpr int32_t kCountPerRate = 2;
constexpr int32_t kMinHotCount = 6;
// While a cross-shard read waits, it blocks the writers of all its other partitions, so one a second is
// enough to make a partition hot.
constexpr int32_t kCrossShardReadWeight = 16;
// A partition keeps the mark for about three seconds after one such read.
constexpr int32_t kMinCrossShardCount = 2;
// At fewer cross-shard reads a second, a batch would rarely have more than one.
constexpr int32_t kMinBatchedReadRate = 2;
constexpr size_t kMaxPublishedCount = 64;

}  // namespace

HotPartitions::HotPartitions(std::span<const HotPartition> previous_list)
    : has_counts_(!previous_list.empty()) {
  // Far above any real rate, and low enough that a count cannot overflow.
  constexpr uint32_t kMaxAccessRate = 100'000'000;
  for (const HotPartition& partition : previous_list) {
    const int32_t cross_shard_count = partition.has_cross_shard_reads ? kCrossShardReadWeight : 0;
    const auto access_rate =
        static_cast<int32_t>(std::min(partition.exact_accesses_per_second, kMaxAccessRate));
    get_slot(partition.partition_hash) = {partition.partition_hash,
                                          access_rate * kCountPerRate + cross_shard_count, cross_shard_count};
  }
}

void HotPartitions::record_exact_access(uint64_t partition_hash, bool is_cross_shard_read) {
  count_pending_access();
  prefetch_object(&get_slot(partition_hash));
  pending_access_ = {partition_hash, is_cross_shard_read};
}

void HotPartitions::count_pending_access() {
  if (!pending_access_.has_value()) return;
  const auto [partition_hash, is_cross_shard_read] = *pending_access_;
  pending_access_.reset();
  // Partitions that share a slot cancel each other's counts, so only a frequent one keeps it.
  Slot& slot = get_slot(partition_hash);
  const int32_t weight = is_cross_shard_read ? kCrossShardReadWeight : 1;
  has_counts_ = true;
  if (slot.partition_hash != partition_hash) {
    slot.count -= weight;
    if (slot.count >= 0) return;
    slot = {partition_hash};
  }
  slot.count += weight;
  if (is_cross_shard_read) slot.cross_shard_count += weight;
}

void HotPartitions::record_delayed_writer(uint64_t partition_hash) {
  count_pending_access();
  Slot& slot = get_slot(partition_hash);
  if (slot.partition_hash == partition_hash) ++slot.delayed_writer_count;
}

std::optional<HotPartitionList> HotPartitions::take_list(ShardId shard, Time now, Duration call_interval) {
  count_pending_access();
  if (now < next_period_ || (!has_counts_ && !has_published_partitions_)) return std::nullopt;
  next_period_ = now + kPeriod - call_interval / 2;
  HotPartitionList list{.shard = shard};
  has_counts_ = false;
  for (Slot& slot : slots_) {
    if (slot.count >= kMinHotCount) {
      const int32_t read_count = slot.cross_shard_count / kCrossShardReadWeight;
      const int32_t access_count = slot.count - slot.cross_shard_count + read_count;
      list.partitions.push_back(
          {slot.partition_hash, static_cast<uint32_t>(std::max(access_count / kCountPerRate, 1)),
           slot.cross_shard_count >= kMinCrossShardCount,
           read_count >= kMinBatchedReadRate * kCountPerRate && slot.delayed_writer_count > read_count});
    }
    slot.count = slot.count * 3 / 4;
    slot.cross_shard_count = slot.cross_shard_count * 3 / 4;
    slot.delayed_writer_count = slot.delayed_writer_count * 3 / 4;
    has_counts_ |= slot.count > 0;
  }
  std::stable_sort(list.partitions.begin(), list.partitions.end(), [](const auto& left, const auto& right) {
    return std::pair(left.has_cross_shard_reads, left.exact_accesses_per_second) >
           std::pair(right.has_cross_shard_reads, right.exact_accesses_per_second);
  });
  list.partitions.resize(std::min(list.partitions.size(), kMaxPublishedCount));
  const bool had_partitions = std::exchange(has_published_partitions_, !list.partitions.empty());
  return had_partitions || has_published_partitions_ ? std::optional(std::move(list)) : std::nullopt;
}

}  // namespace tideline
