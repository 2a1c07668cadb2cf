#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <vector>

#include "base/prefetch.h"
#include "storage/table/wide_instructions.h"

namespace tideline {

// Builds a split-block Bloom filter of 64-bit hashes. LoadedFilter looks them up.
class BloomFilter {
 public:
  static constexpr size_t kWordCount = 8;
  static constexpr size_t kBlockBytes = kWordCount * sizeof(uint32_t);

  BloomFilter(std::span<const uint64_t> hashes, size_t bits_per_hash)
      : blocks_(hashes.size() * bits_per_hash / (8 * sizeof(Block)) + 1) {
    run_with_wide_instructions([&] { add_hashes(hashes); });
  }

  static bool is_valid_size(size_t size) { return size > 0 && size % sizeof(Block) == 0; }
  std::string_view get_bytes() const {
    return {reinterpret_cast<const char*>(blocks_.data()), blocks_.size() * sizeof(Block)};
  }

  // A hash is present if each word of its block has the bit of its mask.
  static uint32_t get_block_index(uint64_t hash, uint64_t block_count) {
    return ((hash >> 32) * block_count) >> 32;
  }
  static uint32_t get_mask(uint64_t hash, size_t word) {
    return uint32_t{1} << (remix_hash(hash) >> 5 * word & 31);
  }

 private:
  struct alignas(kBlockBytes) Block {
    std::array<uint32_t, kWordCount> words;
  };

  Block& get_block(uint64_t hash) { return blocks_[get_block_index(hash, blocks_.size())]; }
  // Each word's bit comes from five bits of the remixed hash.
  static uint64_t remix_hash(uint64_t hash) { return hash * 0x9E3779B97F4A7C15 >> 24; }

  // Computes get_mask for all words of a block at once.
  void add_hashes(std::span<const uint64_t> hashes) {
    using WordVector = uint32_t __attribute__((vector_size(sizeof(Block))));
    constexpr WordVector kShifts = {0, 5, 10, 15, 0, 5, 10, 15};
    constexpr size_t kPrefetchDistance = 16;
    for (size_t index = 0; index < hashes.size(); ++index) {
      if (index + kPrefetchDistance < hashes.size())
        prefetch_memory(&get_block(hashes[index + kPrefetchDistance]));
      const auto low = static_cast<uint32_t>(remix_hash(hashes[index]));
      const auto high = static_cast<uint32_t>(remix_hash(hashes[index]) >> 20);
      Block& block = get_block(hashes[index]);
      WordVector words;
      std::memcpy(&words, &block, sizeof(words));
      words |= 1U << (WordVector{low, low, low, low, high, high, high, high} >> kShifts & 31U);
      std::memcpy(&block, &words, sizeof(words));
    }
  }

  std::vector<Block> blocks_;
};

}  // namespace tideline
