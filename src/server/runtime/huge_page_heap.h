// A buddy allocator in huge pages, for the memory of the transactions in flight.
//
// Workers access that memory again a round trip later, when its addresses have left the TLB. The first access
// to a huge page can take 10 ms in a virtual machine, so a thread of the heap faults the pages in ahead of
// the demand, and an allocation fails instead of waiting. See journal/decisions/worker-capacity.md.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

namespace tideline {

// All methods are thread-safe. None allocates kMinBlockBytes or more, so operator new may call them.
class HugePageHeap {
 public:
  static constexpr size_t kMinBlockBytes = size_t{2} << 10;
  static constexpr size_t kPageBytes = size_t{2} << 20;
  // The tables of a hot shard's transactions have several pages.
  static constexpr size_t kMaxBlockBytes = 4 * kPageBytes;

  // Reserves address space for `max_bytes`, rounded down to kPageBytes. If that fails, the region is empty.
  explicit HugePageHeap(size_t max_bytes);
  ~HugePageHeap();

  // `size` is at most kMaxBlockBytes. The block is aligned to its size, rounded up to a power of two, or to
  // kPageBytes if that is less. Returns null if the resident pages have no such block.
  void* allocate_block(size_t size);
  void free_block(void* block);
  std::span<char> get_region() const { return region_; }
  // The heap never releases a page.
  size_t get_resident_bytes();

 private:
  // A block of order N has kMinBlockBytes << N bytes.
  using Order = uint8_t;
  static constexpr Order kPageOrder = 10;
  static constexpr Order kMaxOrder = 12;
  static_assert(kMinBlockBytes << kPageOrder == kPageBytes && kMinBlockBytes << kMaxOrder == kMaxBlockBytes);

  struct BlockState {
    Order order = 0;
    bool is_free = false;
  };
  struct FreeBlock : boost::intrusive::list_base_hook<> {};

  BlockState& get_state(size_t offset) { return states_[offset / kMinBlockBytes]; }
  void add_free_block(size_t offset, Order order);
  // Like add_free_block, but merges the block with its free buddies.
  void merge_free_block(size_t offset, Order order);
  void remove_free_block(size_t offset, Order order);
  bool needs_page() const;
  void run_prefault_loop();

  const std::span<char> mapping_;
  const std::span<char> region_;

  std::mutex mutex_;
  // One for each kMinBlockBytes. Only that of a block's first bytes is valid.
  std::vector<BlockState> states_;
  std::array<boost::intrusive::list<FreeBlock>, kMaxOrder + 1> free_lists_;
  size_t resident_bytes_ = 0;
  size_t used_bytes_ = 0;
  bool is_stopping_ = false;
  std::condition_variable page_needed_;
  std::thread prefault_thread_;
};

}  // namespace tideline
