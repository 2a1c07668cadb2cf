#pragma once

#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <thread>
#include <vector>

namespace tideline {

// Recycles fixed-size blocks of memory in huge pages, because first touches and TLB misses would otherwise
// dominate the cost of buffers and caches. It maps memory on demand and unmaps it when it is destroyed.
// A first touch can take 10 ms per huge page in a virtual machine, so once the pool has grown, a thread of
// its own touches memory ahead of the demand. Thread-safe.
class BlockPool {
 public:
  static constexpr size_t kBlockBytes = size_t{64} << 10;

  // It touches no memory ahead of the demand once it holds `max_reserved_bytes`.
  explicit BlockPool(size_t max_reserved_bytes)
      : max_reserved_block_count_(max_reserved_bytes / kBlockBytes) {}
  BlockPool(const BlockPool&) = delete;
  BlockPool& operator=(const BlockPool&) = delete;
  ~BlockPool();

  // The block is aligned to its size, and its contents are arbitrary.
  char* allocate_block();
  void release_block(char* block);

 private:
  // Returns a huge page.
  char* take_untouched_page();
  void add_free_blocks(char* page);
  bool needs_reserve() const;
  void maintain_reserve();

  const size_t max_reserved_block_count_;
  std::mutex mutex_;
  std::vector<char*> free_blocks_;
  std::vector<void*> regions_;
  char* untouched_start_ = nullptr;
  size_t untouched_bytes_ = 0;
  size_t used_block_count_ = 0;
  bool is_stopping_ = false;
  std::condition_variable reserve_needed_;
  std::thread reserve_thread_;
};

}  // namespace tideline
