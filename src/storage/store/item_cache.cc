#include "storage/store/item_cache.h"

namespace tideline {

void ItemCache::write_row(const BufferedRow& row, const BufferedRow& copy) {
  const bool is_stamped = row.is_stamped();
  const size_t size_class = row.get_item().size() % kItemSizeClassCount;
  if (is_stamped && !item_sizes_[size_class]) return;
  item_sizes_[size_class] = true;
  const uint64_t hash = hash_keyed(row.get_key());
  queue_prefetch(hash);
  pending_writes_.push_back({hash, &copy, is_stamped});
  if (!pending_fills_.empty()) pending_fills_.erase(hash);
}

void ItemCache::apply_pending_writes() {
  cache_.prefetch_rows(queued_hashes_);
  queued_hashes_.clear();
  for (const auto& [hash, row, is_stamped] : pending_writes_) {
    is_stamped ? cache_.erase_row(hash, row->get_key())
               : cache_.put_row(hash, row->get_key(), row->get_value());
  }
  pending_writes_.clear();
}

void ItemCache::start_fill(uint64_t fill_id, const RowKey& key, std::string_view stored_key) {
  item_sizes_[key.item.size() % kItemSizeClassCount] = true;
  pending_fills_[hash_keyed(stored_key)] = fill_id;
}

void ItemCache::finish_fill(uint64_t fill_id, std::string_view stored_key,
                            std::optional<std::string_view> value) {
  const uint64_t hash = hash_keyed(stored_key);
  const auto fill = pending_fills_.find(hash);
  if (fill == pending_fills_.end() || fill->second != fill_id) return;
  pending_fills_.erase(fill);
  if (!value) return;
  apply_pending_writes();
  cache_.put_row(hash, stored_key, *value);
}

void ItemCache::update_capacity() {
  cache_.set_capacity(context_.get_row_cache_share());
  if (const size_t bytes = cache_.get_memory_bytes(); bytes != reported_bytes_) {
    context_.counters.row_cache_bytes += bytes - std::exchange(reported_bytes_, bytes);
  }
}

}  // namespace tideline
