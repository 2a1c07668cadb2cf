// Replaces operator new: large blocks come from a LargeBlockHeap, and the others from mimalloc.
#pragma once

#include <cstdint>

namespace tideline {

// Bounds the free memory that the allocators keep. Call it at most once, before the process starts a thread.
// It does nothing in a build with a sanitizer.
void configure_process_allocator(uint64_t memory_budget_bytes);

}  // namespace tideline
