#include "server/runtime/large_block_heap.h"

#include <sys/mman.h>

#include <algorithm>

#include "server/runtime/address_space.h"

namespace tideline {

// A huge page would make released pages resident again.
LargeBlockHeap::LargeBlockHeap(size_t region_bytes, size_t max_cached_bytes)
    : region_(reserve_address_space(region_bytes, MADV_NOHUGEPAGE)),
      max_cached_page_count_(max_cached_bytes / kPageBytes),
      pages_(region_.size() / kPageBytes),
      block_page_counts_(pages_.size()) {}

LargeBlockHeap::~LargeBlockHeap() {
  if (!region_.empty()) munmap(region_.data(), region_.size());
}

void* LargeBlockHeap::allocate_block(size_t size) {
  const size_t page_count = (size + kPageBytes - 1) / kPageBytes;
  const std::lock_guard lock(mutex_);
  // The first fit prefers low addresses, which are released last.
  const auto first =
      std::search_n(pages_.begin(), pages_.end(), page_count, PageState::kUsed, std::not_equal_to());
  if (first == pages_.end()) return nullptr;
  const std::span pages(first, page_count);
  cached_page_count_ -= std::ranges::count(pages, PageState::kCached);
  std::ranges::fill(pages, PageState::kUsed);
  const size_t first_page = first - pages_.begin();
  block_page_counts_[first_page] = static_cast<uint32_t>(page_count);
  end_page_ = std::max(end_page_, first_page + page_count);
  return &region_[first_page * kPageBytes];
}

void LargeBlockHeap::free_block(void* block) {
  const size_t first_page = (static_cast<char*>(block) - region_.data()) / kPageBytes;
  const std::lock_guard lock(mutex_);
  std::fill_n(&pages_[first_page], block_page_counts_[first_page], PageState::kCached);
  cached_page_count_ += block_page_counts_[first_page];
  release_excess_pages();
}

void LargeBlockHeap::release_excess_pages() {
  for (size_t page = end_page_; cached_page_count_ > max_cached_page_count_;) {
    while (pages_[page - 1] != PageState::kCached) --page;
    const size_t range_end = page;
    while (cached_page_count_ > max_cached_page_count_ && pages_[page - 1] == PageState::kCached) {
      pages_[--page] = PageState::kReleased;
      --cached_page_count_;
    }
    madvise(&region_[page * kPageBytes], (range_end - page) * kPageBytes, MADV_DONTNEED);
  }
}

}  // namespace tideline
