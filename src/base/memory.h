// Tools against cache misses. A transaction's objects are touched a few times, a network round trip apart, so
// every touch finds them evicted from the cache.
#pragma once

#include <array>
#include <cstddef>
#include <new>

namespace tideline {

constexpr size_t kCacheLineBytes = 64;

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
}

template <typename T>
void prefetch_object(const T* object) {
  if (object != nullptr) prefetch_bytes(object, sizeof(T));
}

// A base class that gives a new T the memory of the T that its thread deleted last, which is still in the
// cache. T is final.
template <typename T>
class Recycled {
 public:
#ifndef __SANITIZE_ADDRESS__
  static void* operator new(size_t size) {
    FreeList& list = get_free_list();
    return list.count > 0 ? list.blocks[--list.count]
                          : ::operator new((size + kCacheLineBytes - 1) & -kCacheLineBytes);
  }
  static void operator delete(void* block) {
    FreeList& list = get_free_list();
    if (list.count < list.blocks.size()) {
      list.blocks[list.count++] = block;
    } else {
      ::operator delete(block);
    }
  }

 private:
  struct FreeList {
    ~FreeList() {
      while (count > 0) ::operator delete(blocks[--count]);
    }
    size_t count = 0;
    std::array<void*, 1024> blocks;
  };

  static FreeList& get_free_list() {
    static thread_local FreeList list;
    return list;
  }
#endif
};

}  // namespace tideline
