#pragma once

namespace tideline {

// Starts to load the cache line of `address`, which need not be valid.
inline void prefetch_memory(const void* address) {
  __builtin_prefetch(address);
  // GCC otherwise treats a function that only prefetches as having no effect, and deletes the calls to it.
  asm volatile("");
}

}  // namespace tideline
