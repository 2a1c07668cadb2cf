// A cache of items for one thread, from stored keys to encoded Values.
//
// It is a linear-hashing table of pages, so it grows and shrinks one page at a time without a pause. A page
// is an open-addressed table with one cache line per row. A larger row is stored on the heap.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "storage/buffer/block_pool.h"

namespace tideline {

class RowCache {
 public:
  explicit RowCache(BlockPool& pool) : pool_(pool) {}
  RowCache(const RowCache&) = delete;
  RowCache& operator=(const RowCache&) = delete;
  ~RowCache();

  // `hash` is hash_keyed(key) in all methods.
  void prefetch_rows(std::span<const uint64_t> hashes) const;
  // The result is valid until the cache is modified.
  std::optional<std::string_view> find_value(uint64_t hash, std::string_view key);
  // Replaces the key's row. May evict other rows, and drops this one if it is too large.
  void put_row(uint64_t hash, std::string_view key, std::string_view value);
  void erase_row(uint64_t hash, std::string_view key);

  // Sets the memory limit. Each call releases a bounded amount of excess memory.
  void set_capacity(size_t capacity_bytes);
  size_t get_memory_bytes() const { return pages_.size() * BlockPool::kBlockBytes + heap_bytes_; }

 private:
  struct Slot;
  struct Page {
    Slot* slots = nullptr;
    size_t row_count = 0;
  };

  size_t get_page_index(uint64_t hash) const;
  // Returns the slot of `key`, or else the empty slot that ends its probe sequence.
  static Slot& probe_slot(const Page& page, uint64_t hash, std::string_view key);
  static void insert_slot(Page& page, const Slot& slot);
  void erase_slot(Page& page, size_t index);
  void evict_row(Page& page, size_t start_index);
  bool reserve_heap_bytes(size_t size);
  void split_page();
  void merge_last_page();
  void release_heap_row(const Slot& slot);

  BlockPool& pool_;
  std::vector<Page> pages_;
  size_t capacity_bytes_ = 0;
  size_t heap_bytes_ = 0;
  // The position, over all slots, of the sweep that evicts rows on the heap.
  size_t sweep_position_ = 0;
};

}  // namespace tideline
