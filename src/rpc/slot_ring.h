// Reusable objects for requests that are in flight, found by index. Not thread-safe.
//
// A request is touched again a round trip later, when its cache lines and its TLB entry are gone. So slots
// are handed out in address order, skipping those in use: requests of one age share pages, and the next slot
// can be prefetched. The ring wraps at 1.5 times the number in use, so it shrinks again after a burst.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/prefetch.h"

namespace tideline::rpc {

// An object is constructed once, keeps its address, and keeps its contents from one use to the next.
template <typename T>
class SlotRing {
 public:
  SlotRing() { chunks_.emplace_back(); }

  uint32_t allocate_slot() {
    const uint32_t index = get_next_index();
    chunks_[chunk_index_].free_mask &= ~make_slot_mask(index);
    remaining_mask_ &= remaining_mask_ - 1;
    ++used_count_;
    while (remaining_mask_ == 0) advance_chunk();
    prefetch_object(&(*this)[get_next_index()]);
    return index;
  }
  void release_slot(uint32_t index) {
    chunks_[index / kChunkSlotCount].free_mask |= make_slot_mask(index);
    --used_count_;
  }

  T& operator[](uint32_t index) { return (*chunks_[index / kChunkSlotCount].slots)[index % kChunkSlotCount]; }
  size_t get_used_count() const { return used_count_; }
  // Every index so far is less than this.
  size_t get_slot_count() const { return chunks_.size() * kChunkSlotCount; }

 private:
  static constexpr uint32_t kChunkSlotCount = 64;

  struct Chunk {
    uint64_t free_mask = UINT64_MAX;
    std::unique_ptr<std::array<T, kChunkSlotCount>> slots =
        std::make_unique<std::array<T, kChunkSlotCount>>();
  };

  static uint64_t make_slot_mask(uint32_t index) { return uint64_t{1} << index % kChunkSlotCount; }
  uint32_t get_next_index() const {
    return chunk_index_ * kChunkSlotCount + std::countr_zero(remaining_mask_);
  }
  void advance_chunk() {
    if (size_t{++chunk_index_} * kChunkSlotCount > used_count_ * 3 / 2) chunk_index_ = 0;
    if (chunk_index_ == chunks_.size()) chunks_.emplace_back();
    remaining_mask_ = chunks_[chunk_index_].free_mask;
  }

  std::vector<Chunk> chunks_;
  uint32_t chunk_index_ = 0;
  // The free slots of the current chunk that this pass has yet to hand out. It is not 0 between calls.
  uint64_t remaining_mask_ = UINT64_MAX;
  size_t used_count_ = 0;
};

}  // namespace tideline::rpc
