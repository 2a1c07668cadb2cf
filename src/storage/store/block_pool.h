#pragma once

#include <cstddef>
#include <mutex>
#include <vector>

namespace tideline {

// Recycles fixed-size blocks of memory in huge pages, because first touches and TLB misses would otherwise
// dominate the cost of buffers and caches. It maps memory on demand and unmaps it when it is destroyed.
// Thread-safe.
class BlockPool {
 public:
  static constexpr size_t kBlockBytes = size_t{64} << 10;

  BlockPool() = default;
  BlockPool(const BlockPool&) = delete;
  BlockPool& operator=(const BlockPool&) = delete;
  ~BlockPool();

  // The block is aligned to its size, and its contents are arbitrary.
  char* allocate_block();
  void release_block(char* block);

 private:
  void map_region();

  std::mutex mutex_;
  std::vector<char*> free_blocks_;
  std::vector<void*> regions_;
};

}  // namespace tideline
