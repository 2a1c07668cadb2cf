// The filter of a table in memory. Each word of a BloomFilter's blocks is a filter by itself, so a store that
// is short of memory keeps only the first few, and gets more false positives.
#pragma once

#include <atomic>
#include <memory>

#include "base/prefetch.h"
#include "storage/buffer/block_pool.h"
#include "storage/table/bloom_filter.h"

namespace tideline {

// Immutable, and so thread-safe.
class LoadedFilter {
 public:
  // `bytes` are those of a BloomFilter, and `word_count` is from 1 to BloomFilter::kWordCount. The filter
  // adds its size to `total_bytes` while it exists.
  LoadedFilter(BlockPool& pool, std::atomic<size_t>& total_bytes, std::string_view bytes, size_t word_count);
  // `source` has at least `word_count` words.
  LoadedFilter(const LoadedFilter& source, size_t word_count);
  LoadedFilter(const LoadedFilter&) = delete;
  LoadedFilter& operator=(const LoadedFilter&) = delete;
  ~LoadedFilter();

  size_t get_word_count() const { return word_count_; }
  void prefetch_hash(uint64_t hash) const {
    const uint32_t* words = get_block(BloomFilter::get_block_index(hash, block_count_));
    prefetch_memory(words);
    prefetch_memory(words + word_count_ - 1);
  }
  bool may_contain_hash(uint64_t hash) const {
    const uint32_t* words = get_block(BloomFilter::get_block_index(hash, block_count_));
    uint32_t missing_bits = 0;
    for (size_t word = 0; word < word_count_; ++word)
      missing_bits |= BloomFilter::get_mask(hash, word) & ~words[word];
    return missing_bits == 0;
  }

 private:
  LoadedFilter(BlockPool& pool, std::atomic<size_t>& total_bytes, size_t block_count, size_t word_count);

  uint32_t* get_block(uint32_t index) const {
    return chunks_[index / blocks_per_chunk_] + size_t{index % blocks_per_chunk_} * word_count_;
  }
  size_t get_memory_bytes() const { return sizeof(uint32_t) * word_count_ * block_count_; }

  const uint32_t block_count_;
  const uint32_t word_count_;
  const uint32_t blocks_per_chunk_;
  // All but the last are blocks of the pool, so that filters and row caches can take each other's memory.
  std::vector<uint32_t*> chunks_;
  std::vector<uint32_t> last_chunk_;
  BlockPool& pool_;
  std::atomic<size_t>& total_bytes_;
};

}  // namespace tideline
