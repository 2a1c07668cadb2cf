#pragma once

#include <sys/mman.h>

#include <span>

namespace tideline {

// Maps `size` bytes that take no memory until they are written, and passes `advice` to madvise. Returns an
// empty span if mmap fails.
inline std::span<char> reserve_address_space(size_t size, int advice) {
  void* start =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return {};
  madvise(start, size, advice);
  return {static_cast<char*>(start), size};
}

}  // namespace tideline
