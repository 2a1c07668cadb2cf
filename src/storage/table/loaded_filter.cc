#include "storage/table/loaded_filter.h"

#include <algorithm>

namespace tideline {

LoadedFilter::LoadedFilter(BlockPool& pool, std::atomic<size_t>& total_bytes, size_t block_count,
                           size_t word_count)
    : block_count_(block_count),
      word_count_(word_count),
      blocks_per_chunk_(BlockPool::kBlockBytes / sizeof(uint32_t) / word_count),
      last_chunk_(block_count % blocks_per_chunk_ * word_count),
      pool_(pool),
      total_bytes_(total_bytes) {
  while (chunks_.size() < block_count / blocks_per_chunk_)
    chunks_.push_back(reinterpret_cast<uint32_t*>(pool.allocate_block()));
  chunks_.push_back(last_chunk_.data());
  total_bytes_ += get_memory_bytes();
}

LoadedFilter::LoadedFilter(BlockPool& pool, std::atomic<size_t>& total_bytes, std::string_view bytes,
                           size_t word_count)
    : LoadedFilter(pool, total_bytes, bytes.size() / BloomFilter::kBlockBytes, word_count) {
  for (uint32_t index = 0; index < block_count_; ++index)
    std::memcpy(get_block(index), &bytes[index * BloomFilter::kBlockBytes], word_count * sizeof(uint32_t));
}

LoadedFilter::LoadedFilter(const LoadedFilter& source, size_t word_count)
    : LoadedFilter(source.pool_, source.total_bytes_, source.block_count_, word_count) {
  for (uint32_t index = 0; index < block_count_; ++index)
    std::copy_n(source.get_block(index), word_count, get_block(index));
}

LoadedFilter::~LoadedFilter() {
  chunks_.pop_back();
  for (uint32_t* chunk : chunks_) pool_.release_block(reinterpret_cast<char*>(chunk));
  total_bytes_ -= get_memory_bytes();
}

}  // namespace tideline
