// Replaces operator new: large blocks and the chunks of arenas come from a LargeBlockHeap each, the medium
// blocks of some threads from a HugePageHeap, and the others from mimalloc.
#pragma once

#include <cstdint>

namespace tideline {

// Bounds the free memory that the allocators keep. Call it at most once, before the process starts a thread.
// It does nothing in a build with a sanitizer.
void configure_process_allocator(uint64_t memory_budget_bytes);

// Releases the blocks that the calling thread has allocated and other threads have freed. Otherwise they stay
// resident until it allocates blocks of their size again.
void collect_thread_memory();

// Makes the calling thread allocate from the HugePageHeap, if the budget has one.
void prefer_huge_pages();

}  // namespace tideline
