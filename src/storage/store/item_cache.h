#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "storage/buffer/write_buffer.h"
#include "storage/context/store_context.h"
#include "storage/store/row_cache.h"

namespace tideline {

// Keeps the RowCache of a serving store coherent with its writes and its background reads, and within its
// share of the node's budget. It belongs to the store's worker. `hash` is hash_keyed(key) in all methods.
class ItemCache {
 public:
  explicit ItemCache(StoreContext& context) : context_(context), cache_(context.block_pool) {
    update_capacity();
  }
  ~ItemCache() { context_.counters.row_cache_bytes -= reported_bytes_; }

  // Prefetches that miss the TLB overlap only if they are adjacent, so the rows of reads and writes are
  // queued, and prefetched together before the first of them is needed.
  void queue_prefetch(uint64_t hash) {
    if (queued_hashes_.size() >= kMaxQueuedCount) apply_pending_writes();
    queued_hashes_.push_back(hash);
  }
  // The result is valid until the next call.
  std::optional<std::string_view> find_value(uint64_t hash, std::string_view key) {
    if (!queued_hashes_.empty()) apply_pending_writes();
    return cache_.find_value(hash, key);
  }

  // `copy` equals `row`, and must live until the next call of apply_pending_writes.
  void write_row(const BufferedRow& row, const BufferedRow& copy);
  void apply_pending_writes();

  // Caches the latest `value` of `key`, which find_value has just missed.
  void add_row(const RowKey& key, uint64_t hash, std::string_view stored_key, std::string_view value) {
    item_sizes_[key.item.size() % kItemSizeClassCount] = true;
    cache_.put_row(hash, stored_key, value);
  }
  // Announces a background read, whose `fill_id` is never reused. Its result is cached unless the key is
  // written first.
  void start_fill(uint64_t fill_id, const RowKey& key, std::string_view stored_key);
  // `value` is none if the read was cancelled.
  void finish_fill(uint64_t fill_id, std::string_view stored_key, std::optional<std::string_view> value);

  // Follows changes of the store's share, and reports the memory in use.
  void update_capacity();

 private:
  struct PendingWrite {
    uint64_t hash;
    const BufferedRow* row;
    bool is_stamped;
  };
  static constexpr size_t kItemSizeClassCount = 256;
  static constexpr size_t kMaxQueuedCount = 64;

  StoreContext& context_;
  RowCache cache_;
  // The rows to prefetch. They include those of pending_writes_.
  std::vector<uint64_t> queued_hashes_;
  std::vector<PendingWrite> pending_writes_;
  // The id of the latest background read of each key, by hash.
  absl::flat_hash_map<uint64_t, uint64_t> pending_fills_;
  // The sizes of the item names that may be cached or being read. Other stamped items need no invalidation.
  std::bitset<kItemSizeClassCount> item_sizes_;
  size_t reported_bytes_ = 0;
};

}  // namespace tideline
