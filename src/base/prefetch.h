#pragma once

#include <cstddef>

namespace tideline {

constexpr size_t kCacheLineBytes = 64;

// The dependent loads of a look-up. A batch of look-ups finishes each stage before it starts the next.
enum class PrefetchStage : bool { kTableEntry, kObject };

// Starts to load the cache line of `address`, which need not be valid.
inline void prefetch_memory(const void* address) {
  __builtin_prefetch(address);
  // GCC otherwise treats a function that only prefetches as having no effect, and deletes the calls to it.
  asm volatile("");
}

inline void prefetch_bytes(const void* address, size_t size) {
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    prefetch_memory(static_cast<const char*>(address) + offset);
  }
  // An unaligned range can end in one more line.
  if (size > 0) prefetch_memory(static_cast<const char*>(address) + size - 1);
}

template <typename T>
void prefetch_object(const T* object) {
  if (object != nullptr) prefetch_bytes(object, sizeof(T));
}

}  // namespace tideline
