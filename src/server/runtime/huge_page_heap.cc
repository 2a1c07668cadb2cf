#include "server/runtime/huge_page_heap.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "base/affinity.h"
#include "server/runtime/address_space.h"
#include "server/runtime/named_thread.h"

namespace tideline {
namespace {

constexpr size_t kSmallPageBytes = 4096;

}  // namespace

HugePageHeap::HugePageHeap(size_t max_bytes)
    : mapping_(reserve_address_space(max_bytes + kPageBytes, MADV_HUGEPAGE)),
      region_(select_aligned_pages(mapping_, max_bytes, kPageBytes)),
      states_(region_.size() / kMinBlockBytes) {}

HugePageHeap::~HugePageHeap() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  page_needed_.notify_one();
  if (prefault_thread_.joinable()) prefault_thread_.join();
  for (auto& free_list : free_lists_) free_list.clear();
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
}

void* HugePageHeap::allocate_block(size_t size) {
  const auto order = static_cast<Order>(std::bit_width((std::max<size_t>(size, 1) - 1) / kMinBlockBytes));
  const std::lock_guard lock(mutex_);
  if (needs_page()) {
    if (!prefault_thread_.joinable())
      prefault_thread_ = start_named_thread("heap-prefault", [this] { run_prefault_loop(); });
    page_needed_.notify_one();
  }
  Order free_order = order;
  while (free_order <= kMaxOrder && free_lists_[free_order].empty()) ++free_order;
  if (free_order > kMaxOrder) return nullptr;

  char* const block = reinterpret_cast<char*>(&free_lists_[free_order].front());
  const size_t offset = block - region_.data();
  remove_free_block(offset, free_order);
  while (free_order-- > order) add_free_block(offset + (kMinBlockBytes << free_order), free_order);
  get_state(offset).order = order;
  used_bytes_ += kMinBlockBytes << order;
  return block;
}

void HugePageHeap::free_block(void* block) {
  const size_t offset = static_cast<char*>(block) - region_.data();
  const std::lock_guard lock(mutex_);
  const Order order = get_state(offset).order;
  used_bytes_ -= kMinBlockBytes << order;
  merge_free_block(offset, order);
}

void HugePageHeap::merge_free_block(size_t offset, Order order) {
  for (; order < kMaxOrder; ++order) {
    const size_t buddy_offset = offset ^ (kMinBlockBytes << order);
    if (buddy_offset >= resident_bytes_) break;
    if (const BlockState buddy = get_state(buddy_offset); !buddy.is_free || buddy.order != order) break;
    remove_free_block(buddy_offset, order);
    offset = std::min(offset, buddy_offset);
  }
  add_free_block(offset, order);
}

size_t HugePageHeap::get_resident_bytes() {
  const std::lock_guard lock(mutex_);
  return resident_bytes_;
}

void HugePageHeap::add_free_block(size_t offset, Order order) {
  get_state(offset) = {order, /*is_free=*/true};
  free_lists_[order].push_front(*new (&region_[offset]) FreeBlock());
}

void HugePageHeap::remove_free_block(size_t offset, Order order) {
  get_state(offset).is_free = false;
  auto& free_list = free_lists_[order];
  free_list.erase(free_list.iterator_to(*reinterpret_cast<FreeBlock*>(&region_[offset])));
}

bool HugePageHeap::needs_page() const {
  const auto has_blocks = [](const auto& free_list) { return !free_list.empty(); };
  const Order spare_order = used_bytes_ < 2 * kMaxBlockBytes ? kPageOrder : kMaxOrder;
  return resident_bytes_ < region_.size() &&
         (std::ranges::none_of(std::span(free_lists_).subspan(spare_order), has_blocks) ||
          resident_bytes_ - used_bytes_ < used_bytes_ / 4);
}

void HugePageHeap::run_prefault_loop() {
  reset_allowed_cores();
  std::unique_lock lock(mutex_);
  while (true) {
    page_needed_.wait(lock, [this] { return is_stopping_ || needs_page(); });
    if (is_stopping_) return;
    const std::span<char> page = region_.subspan(resident_bytes_, kPageBytes);
    lock.unlock();
    // The kernel may have no huge page, or have them disabled.
    for (size_t offset = 0; offset < kPageBytes; offset += kSmallPageBytes) page[offset] = 0;
    lock.lock();
    resident_bytes_ += kPageBytes;
    merge_free_block(resident_bytes_ - kPageBytes, kPageOrder);
  }
}

}  // namespace tideline
