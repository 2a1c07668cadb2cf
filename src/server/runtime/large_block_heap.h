// A heap for large blocks that all threads share.
//
// mimalloc keeps a freed block for the thread that allocated it, so its memory is the sum of every thread's
// peak. This heap reuses a block in any thread, and keeps a bounded amount of free memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

namespace tideline {

// All methods are thread-safe.
class LargeBlockHeap {
 public:
  static constexpr size_t kPageBytes = size_t{64} << 10;

  // Reserves `region_bytes` of address space, a multiple of `page_bytes`. If that fails, the region is empty.
  // Blocks are aligned to `page_bytes`, a power of two of at least the kernel's page size.
  LargeBlockHeap(size_t region_bytes, size_t max_cached_bytes, size_t page_bytes = kPageBytes);
  ~LargeBlockHeap();

  // Returns null if the region has no free range of `size` bytes.
  void* allocate_block(size_t size);
  void free_block(void* block);
  std::span<char> get_region() const { return region_; }

 private:
  // A cached page is free but may be resident.
  enum class PageState : uint8_t { kReleased, kCached, kUsed };

  // Returns the cached pages with the highest addresses to the operating system, down to the limit.
  void release_excess_pages();

  const size_t page_bytes_;
  const std::span<char> mapping_;
  const std::span<char> region_;
  const size_t max_cached_page_count_;

  std::mutex mutex_;
  std::vector<PageState> pages_;
  // Indexed by the first page of each block.
  std::vector<uint32_t> block_page_counts_;
  size_t cached_page_count_ = 0;
  // All pages before this index are in use.
  size_t first_free_page_ = 0;
  // All pages from this index on are released.
  size_t end_page_ = 0;
};

}  // namespace tideline
