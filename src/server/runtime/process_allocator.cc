#include "server/runtime/process_allocator.h"

#ifdef TIDELINE_USES_MIMALLOC

#include <mimalloc.h>

#include "base/object_memory.h"
#include "base/prefetch.h"
#include "server/runtime/huge_page_heap.h"
#include "server/runtime/large_block_heap.h"
#include "server/runtime/memory_plan.h"

namespace tideline {
namespace {

constexpr size_t kMinLargeBlockBytes = size_t{256} << 10;
// Releasing a larger block would hold the heap's lock for milliseconds.
constexpr size_t kMaxLargeBlockBytes = size_t{64} << 20;
constexpr size_t kMaxPrefetchedBlockBytes = 6 * kCacheLineBytes;
constexpr size_t kRegionBytes = size_t{2} << 30;

// Never destroyed, because blocks are freed until the process ends.
LargeBlockHeap* large_block_heap = nullptr;
std::span<char> large_block_region;
// For the chunks of ChunkArena. mimalloc would double their size to align them, and a few chunks that outlive
// a burst would keep all its pages resident.
LargeBlockHeap* chunk_heap = nullptr;
std::span<char> chunk_region;
HugePageHeap* huge_page_heap = nullptr;
std::span<char> huge_page_region;
// Null unless the thread has called prefer_huge_pages.
thread_local HugePageHeap* thread_huge_page_heap = nullptr;

bool contains_block(std::span<char> region, const void* block) {
  return reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(region.data()) < region.size();
}

// Returns null if the block has to come from another heap.
void* try_allocate_in_huge_page(size_t size) {
  if (size < HugePageHeap::kMinBlockBytes || size > HugePageHeap::kMaxBlockBytes) return nullptr;
  return thread_huge_page_heap != nullptr ? thread_huge_page_heap->allocate_block(size) : nullptr;
}

[[gnu::noinline]] void* allocate_large_block(size_t size) {
  void* block = large_block_heap != nullptr && size <= kMaxLargeBlockBytes
                    ? large_block_heap->allocate_block(size)
                    : nullptr;
  return block != nullptr ? block : mi_new(size);
}

void* allocate_memory(size_t size) {
  if (void* block = try_allocate_in_huge_page(size)) return block;
  if (size >= kMinLargeBlockBytes) return allocate_large_block(size);
  void* block = mi_new(size);
  // The block still starts with its link in mimalloc's free list. The next allocation of this size has to
  // read that block, which was often freed a round trip ago or by another thread. Any other address is
  // harmless.
  prefetch_bytes(*static_cast<void* const volatile*>(block), std::min(size, kMaxPrefetchedBlockBytes));
  return block;
}

void* allocate_aligned_memory(size_t size, std::align_val_t alignment) {
  const auto alignment_bytes = static_cast<size_t>(alignment);
  void* block =
      alignment_bytes <= std::min(size, HugePageHeap::kPageBytes) ? try_allocate_in_huge_page(size) : nullptr;
  if (block == nullptr && chunk_heap != nullptr && size == ChunkArena::kChunkBytes && alignment_bytes <= size)
    block = chunk_heap->allocate_block(size);
  return block != nullptr ? block : mi_new_aligned(size, alignment_bytes);
}

void free_memory(void* block) {
  if (contains_block(huge_page_region, block)) [[unlikely]]
    return huge_page_heap->free_block(block);
  if (contains_block(large_block_region, block)) [[unlikely]]
    return large_block_heap->free_block(block);
  mi_free(block);
}

void free_aligned_memory(void* block) {
  if (contains_block(chunk_region, block)) return chunk_heap->free_block(block);
  free_memory(block);
}

// After mimalloc has returned free memory, the next burst pays the page faults again. Keeping it for long
// takes about 100 MB, which a small budget lacks. With any delay, a thread that falls idle keeps it
// indefinitely.
int get_decommit_delay_ms(uint64_t memory_budget_bytes) {
  constexpr uint64_t kGibibyte = uint64_t{1} << 30;
  if (memory_budget_bytes < kGibibyte) return 0;
  return memory_budget_bytes == kGibibyte ? 500 : 30'000;
}

}  // namespace

void configure_process_allocator(uint64_t memory_budget_bytes) {
  mi_option_set(mi_option_decommit_delay, get_decommit_delay_ms(memory_budget_bytes));
  const MemoryPlan plan(memory_budget_bytes);
  large_block_heap = new LargeBlockHeap(kRegionBytes, plan.get_free_block_bytes());
  large_block_region = large_block_heap->get_region();
  chunk_heap = new LargeBlockHeap(kRegionBytes, plan.get_free_block_bytes(), ChunkArena::kChunkBytes);
  chunk_region = chunk_heap->get_region();
  if (plan.get_huge_page_bytes() == 0) return;
  huge_page_heap = new HugePageHeap(plan.get_huge_page_bytes());
  huge_page_region = huge_page_heap->get_region();
}

void collect_thread_memory() { mi_collect(/*force=*/false); }

void prefer_huge_pages() { thread_huge_page_heap = huge_page_heap; }

}  // namespace tideline

void* operator new(size_t size) { return tideline::allocate_memory(size); }
void* operator new[](size_t size) { return tideline::allocate_memory(size); }
void operator delete(void* block) noexcept { tideline::free_memory(block); }
void operator delete[](void* block) noexcept { tideline::free_memory(block); }
void operator delete(void* block, size_t /*size*/) noexcept { tideline::free_memory(block); }
void operator delete[](void* block, size_t /*size*/) noexcept { tideline::free_memory(block); }

void* operator new(size_t size, std::align_val_t alignment) {
  return tideline::allocate_aligned_memory(size, alignment);
}
void operator delete(void* block, std::align_val_t /*alignment*/) noexcept {
  tideline::free_aligned_memory(block);
}
void operator delete(void* block, size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  tideline::free_aligned_memory(block);
}

#else

void tideline::configure_process_allocator(uint64_t /*memory_budget_bytes*/) {}
void tideline::collect_thread_memory() {}
void tideline::prefer_huge_pages() {}

#endif
