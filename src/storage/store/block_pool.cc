#include "storage/store/block_pool.h"

#include <sys/mman.h>

#include <memory>

#include "base/check.h"

namespace tideline {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kRegionBytes = size_t{64} << 20;
// The extra page permits alignment.
constexpr size_t kMappingBytes = kRegionBytes + kHugePageBytes;

}  // namespace

BlockPool::~BlockPool() {
  for (void* region : regions_) munmap(region, kMappingBytes);
}

char* BlockPool::allocate_block() {
  const std::lock_guard lock(mutex_);
  if (free_blocks_.empty()) map_region();
  char* block = free_blocks_.back();
  free_blocks_.pop_back();
  return block;
}

void BlockPool::release_block(char* block) {
  const std::lock_guard lock(mutex_);
  free_blocks_.push_back(block);
}

void BlockPool::map_region() {
  void* region = mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TIDELINE_CHECK(region != MAP_FAILED);
  regions_.push_back(region);
  size_t size = kMappingBytes;
  auto* start = static_cast<char*>(std::align(kHugePageBytes, kRegionBytes, region, size));
  madvise(start, kRegionBytes, MADV_HUGEPAGE);
  for (size_t end = kRegionBytes; end > 0; end -= kBlockBytes)
    free_blocks_.push_back(start + end - kBlockBytes);
}

}  // namespace tideline
