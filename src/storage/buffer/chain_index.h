#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "storage/buffer/block_pool.h"

namespace tideline {

// An open-addressed map from a keyed hash to a nonzero 36-bit reference. Hashes that agree in their low 28
// bits share an entry, unless the caller's `is_match` tells their references apart. Unlike a general hash
// map, it lives in recycled huge pages once it fills a block, and a look-up reads one cache line.
class ChainIndex {
 public:
  static constexpr int kReferenceBits = 36;

  explicit ChainIndex(BlockPool& pool) : pool_(pool) {}
  ChainIndex(const ChainIndex&) = delete;
  ChainIndex& operator=(const ChainIndex&) = delete;
  ~ChainIndex() { release_blocks(blocks_, slot_count_); }

  size_t get_entry_count() const { return entry_count_; }
  size_t get_memory_bytes() const { return slot_count_ * sizeof(uint64_t); }

  void reserve_entries(size_t entry_count) {
    if (entry_count <= get_max_entry_count()) return;
    const size_t old_slot_count =
        std::exchange(slot_count_, std::max(std::bit_ceil((entry_count * 8 + 4) / 5), kMinSlotCount));
    const std::vector<uint64_t*> old_blocks =
        std::exchange(blocks_, std::vector<uint64_t*>((slot_count_ - 1) / kSlotsPerBlock + 1));
    const std::vector<uint64_t> old_small_table =
        std::exchange(small_table_, std::vector<uint64_t>(slot_count_ < kSlotsPerBlock ? slot_count_ : 0));
    for (uint64_t*& block : blocks_) {
      block = small_table_.empty()
                  ? static_cast<uint64_t*>(std::memset(pool_.allocate_block(), 0, BlockPool::kBlockBytes))
                  : small_table_.data();
    }
    for (const uint64_t* block : old_blocks) {
      for (const uint64_t* slot = block; slot != block + std::min(old_slot_count, kSlotsPerBlock); ++slot) {
        if (*slot != 0) probe_slot(*slot >> kReferenceBits, [](uint64_t) { return false; }) = *slot;
      }
    }
    release_blocks(old_blocks, old_slot_count);
  }

  void prefetch_entry(uint64_t hash) const {
    if (!blocks_.empty()) prefetch_memory(&get_slot(hash & kHashMask));
  }
  // These two return 0 if there is no entry.
  uint64_t find_reference(uint64_t hash, auto is_match) const {
    return blocks_.empty() ? 0 : probe_slot(hash, is_match) & kReferenceMask;
  }
  uint64_t exchange_reference(uint64_t hash, uint64_t reference, auto is_match) {
    if (entry_count_ == get_max_entry_count()) reserve_entries(entry_count_ + 1);
    const uint64_t previous = std::exchange(probe_slot(hash, is_match), (hash << kReferenceBits) | reference);
    entry_count_ += previous == 0 ? 1 : 0;
    return previous & kReferenceMask;
  }

 private:
  static constexpr uint64_t kReferenceMask = (uint64_t{1} << kReferenceBits) - 1;
  static constexpr uint64_t kHashMask = UINT64_MAX >> kReferenceBits;
  static constexpr size_t kSlotsPerBlock = BlockPool::kBlockBytes / sizeof(uint64_t);
  static constexpr size_t kMinSlotCount = 128;

  size_t get_max_entry_count() const { return slot_count_ / 8 * 5; }
  uint64_t& get_slot(size_t index) const {
    index &= slot_count_ - 1;
    return blocks_[index / kSlotsPerBlock][index % kSlotsPerBlock];
  }
  uint64_t& probe_slot(uint64_t hash, auto is_match) const {
    for (size_t index = hash & kHashMask;; ++index) {
      uint64_t& slot = get_slot(index);
      if (slot == 0 || (slot >> kReferenceBits == (hash & kHashMask) && is_match(slot & kReferenceMask)))
        return slot;
    }
  }
  void release_blocks(const std::vector<uint64_t*>& blocks, size_t slot_count) {
    if (slot_count < kSlotsPerBlock) return;
    for (uint64_t* block : blocks) pool_.release_block(reinterpret_cast<char*>(block));
  }

  BlockPool& pool_;
  // A power of two, or 0.
  size_t slot_count_ = 0;
  std::vector<uint64_t*> blocks_;
  // The memory of the only block, while the slots do not fill one of the pool.
  std::vector<uint64_t> small_table_;
  size_t entry_count_ = 0;
};

}  // namespace tideline
