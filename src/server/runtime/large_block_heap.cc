#include "server/runtime/large_block_heap.h"

#include <sys/mman.h>

#include <algorithm>

#include "server/runtime/address_space.h"

namespace tideline {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;

// Passes `advice` to madvise for the huge pages that lie entirely within `block`. Faulting in and releasing
// small pages takes ten times as long. For the copies of the largest transactions, that can keep a worker
// from its heartbeats until it loses its shards, at every resend.
void advise_huge_pages(std::span<char> block, int advice) {
  const size_t offset = -reinterpret_cast<uintptr_t>(block.data()) % kHugePageBytes;
  if (block.size() < offset + kHugePageBytes) return;
  madvise(&block[offset], (block.size() - offset) / kHugePageBytes * kHugePageBytes, advice);
}

}  // namespace

// Outside a block, a huge page would make released pages resident again.
LargeBlockHeap::LargeBlockHeap(size_t region_bytes, size_t max_cached_bytes, size_t page_bytes)
    : page_bytes_(page_bytes),
      mapping_(reserve_address_space(region_bytes + page_bytes, MADV_NOHUGEPAGE)),
      region_(select_aligned_pages(mapping_, region_bytes, page_bytes)),
      max_cached_page_count_(max_cached_bytes / page_bytes_),
      pages_(region_.size() / page_bytes_),
      block_page_counts_(pages_.size()) {}

LargeBlockHeap::~LargeBlockHeap() {
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
}

void* LargeBlockHeap::allocate_block(size_t size) {
  const size_t page_count = (size + page_bytes_ - 1) / page_bytes_;
  std::unique_lock lock(mutex_);
  // The first fit prefers low addresses, which are released last.
  while (first_free_page_ < end_page_ && pages_[first_free_page_] == PageState::kUsed) ++first_free_page_;
  const auto first = std::search_n(pages_.begin() + static_cast<ptrdiff_t>(first_free_page_), pages_.end(),
                                   page_count, PageState::kUsed, std::not_equal_to());
  if (first == pages_.end()) return nullptr;
  const std::span pages(first, page_count);
  cached_page_count_ -= std::ranges::count(pages, PageState::kCached);
  std::ranges::fill(pages, PageState::kUsed);
  const size_t first_page = first - pages_.begin();
  block_page_counts_[first_page] = static_cast<uint32_t>(page_count);
  end_page_ = std::max(end_page_, first_page + page_count);
  lock.unlock();
  const std::span<char> block = region_.subspan(first_page * page_bytes_, page_count * page_bytes_);
  advise_huge_pages(block, MADV_HUGEPAGE);
  return block.data();
}

void LargeBlockHeap::free_block(void* block) {
  const size_t first_page = (static_cast<char*>(block) - region_.data()) / page_bytes_;
  advise_huge_pages({static_cast<char*>(block), block_page_counts_[first_page] * page_bytes_},
                    MADV_NOHUGEPAGE);
  const std::lock_guard lock(mutex_);
  std::fill_n(&pages_[first_page], block_page_counts_[first_page], PageState::kCached);
  cached_page_count_ += block_page_counts_[first_page];
  first_free_page_ = std::min(first_free_page_, first_page);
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
    madvise(&region_[page * page_bytes_], (range_end - page) * page_bytes_, MADV_DONTNEED);
  }
  while (end_page_ > 0 && pages_[end_page_ - 1] == PageState::kReleased) --end_page_;
}

}  // namespace tideline
