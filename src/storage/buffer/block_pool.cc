#include "storage/buffer/block_pool.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <memory>

#include "base/affinity.h"
#include "base/check.h"

namespace tideline {
namespace {

constexpr size_t kSmallPageBytes = 4096;
constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kRegionBytes = size_t{64} << 20;
// The extra page permits alignment.
constexpr size_t kMappingBytes = kRegionBytes + kHugePageBytes;
// The reserve of touched memory is a quarter of the used memory, within these bounds.
constexpr size_t kMinReserveBlockCount = (size_t{4} << 20) / BlockPool::kBlockBytes;
constexpr size_t kMaxReserveBlockCount = (size_t{128} << 20) / BlockPool::kBlockBytes;

}  // namespace

BlockPool::~BlockPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  reserve_needed_.notify_one();
  if (reserve_thread_.joinable()) reserve_thread_.join();
  for (void* region : regions_) munmap(region, kMappingBytes);
}

char* BlockPool::allocate_block() {
  const std::lock_guard lock(mutex_);
  ++used_block_count_;
  if (needs_reserve()) {
    if (!reserve_thread_.joinable()) reserve_thread_ = std::thread([this] { maintain_reserve(); });
    reserve_needed_.notify_one();
  }
  if (free_blocks_.empty()) add_free_blocks(take_untouched_page());
  char* block = free_blocks_.back();
  free_blocks_.pop_back();
  return block;
}

void BlockPool::release_block(char* block) {
  const std::lock_guard lock(mutex_);
  --used_block_count_;
  free_blocks_.push_back(block);
}

bool BlockPool::needs_reserve() const {
  const size_t reserve_count = std::min(used_block_count_ / 4, kMaxReserveBlockCount);
  return reserve_count >= kMinReserveBlockCount && free_blocks_.size() < reserve_count &&
         used_block_count_ + free_blocks_.size() < max_reserved_block_count_;
}

void BlockPool::maintain_reserve() {
  pthread_setname_np(pthread_self(), "store-memory");
  reset_allowed_cores();
  std::unique_lock lock(mutex_);
  while (true) {
    reserve_needed_.wait(lock, [this] { return is_stopping_ || needs_reserve(); });
    if (is_stopping_) return;
    char* page = take_untouched_page();
    lock.unlock();
    for (size_t offset = 0; offset < kHugePageBytes; offset += kSmallPageBytes) page[offset] = 0;
    lock.lock();
    add_free_blocks(page);
  }
}

void BlockPool::add_free_blocks(char* page) {
  for (size_t end = kHugePageBytes; end > 0; end -= kBlockBytes)
    free_blocks_.push_back(page + end - kBlockBytes);
}

char* BlockPool::take_untouched_page() {
  if (untouched_bytes_ == 0) {
    void* region = mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    TIDELINE_CHECK(region != MAP_FAILED);
    regions_.push_back(region);
    size_t size = kMappingBytes;
    untouched_start_ = static_cast<char*>(std::align(kHugePageBytes, kRegionBytes, region, size));
    untouched_bytes_ = kRegionBytes;
    madvise(untouched_start_, kRegionBytes, MADV_HUGEPAGE);
  }
  untouched_bytes_ -= kHugePageBytes;
  return untouched_start_ + untouched_bytes_;
}

}  // namespace tideline
