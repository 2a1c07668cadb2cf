#include "protocol/execution/hot_partitions.h"

#include <algorithm>

namespace tideline {
namespace {

// With a decay to 3/4 per period of 500 ms, a steady count is twice the rate per second.
constexpr Duration kPeriod = std::chrono::milliseconds(500);
constexpr int32_t kCountPerRate = 2;
constexpr int32_t kMinHotCount = 6;
constexpr size_t kMaxPublishedCount = 64;

}  // namespace

std::optional<HotPartitionList> HotPartitions::take_list(ShardId shard, Time now, Duration call_interval) {
  if (now < next_period_ || (!has_counts_ && !has_published_partitions_)) return std::nullopt;
  next_period_ = now + kPeriod - call_interval / 2;
  HotPartitionList list{.shard = shard};
  has_counts_ = false;
  for (Slot& slot : slots_) {
    if (slot.count >= kMinHotCount) {
      list.partitions.push_back({slot.partition_hash, static_cast<uint32_t>(slot.count / kCountPerRate)});
    }
    slot.count = slot.count * 3 / 4;
    has_counts_ |= slot.count > 0;
  }
  std::stable_sort(list.partitions.begin(), list.partitions.end(), [](const auto& left, const auto& right) {
    return left.exact_accesses_per_second > right.exact_accesses_per_second;
  });
  list.partitions.resize(std::min(list.partitions.size(), kMaxPublishedCount));
  const bool had_partitions = std::exchange(has_published_partitions_, !list.partitions.empty());
  return had_partitions || has_published_partitions_ ? std::optional(std::move(list)) : std::nullopt;
}

}  // namespace tideline
