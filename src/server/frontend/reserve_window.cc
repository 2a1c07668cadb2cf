#include "server/frontend/reserve_window.h"

#include <algorithm>

namespace tideline {
namespace {

size_t get_byte_count(const auto& byte_counts, const auto& key) {
  const auto entry = byte_counts.find(key);
  return entry == byte_counts.end() ? 0 : entry->second;
}

}  // namespace

bool ReserveWindow::has_capacity(const ShardList& shards, size_t byte_count) const {
  byte_count = std::max(byte_count, min_send_bytes_);
  const size_t free_bytes = limit_bytes_ - used_bytes_;
  const auto is_below_share = [&](ShardId shard) {
    return get_byte_count(bytes_by_shard_, shard) + byte_count < free_bytes;
  };
  if (std::ranges::all_of(shards, is_below_share)) return true;
  // A healthy shard is also charged for the sends that it shares with a slow one. Its other sends have
  // another set of shards. The last quarter is kept from them, because many sets can include the slow shard.
  return free_bytes > limit_bytes_ / 4 &&
         get_byte_count(bytes_by_shard_set_, shards) + byte_count < free_bytes / 2;
}

void ReserveWindow::add_send(uint32_t slot, ShardList shards, size_t byte_count) {
  byte_count = std::max(byte_count, min_send_bytes_);
  used_bytes_ += byte_count;
  for (const ShardId shard : shards) bytes_by_shard_[shard] += byte_count;
  bytes_by_shard_set_[shards] += byte_count;
  sends_[slot] = {std::move(shards), byte_count};
}

void ReserveWindow::remove_send(uint32_t slot) {
  const auto entry = sends_.extract(slot);
  const auto& [shards, byte_count] = entry.mapped();
  used_bytes_ -= byte_count;
  for (const ShardId shard : shards) bytes_by_shard_[shard] -= byte_count;
  if ((bytes_by_shard_set_[shards] -= byte_count) == 0) bytes_by_shard_set_.erase(shards);
}

}  // namespace tideline
