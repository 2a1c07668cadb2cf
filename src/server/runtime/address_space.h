#pragma once

#include <sys/mman.h>

#include <memory>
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

// Returns the first range of `mapping` that has `max_bytes`, rounded down to `page_bytes`, and is aligned to
// `page_bytes`. Returns an empty span if there is none.
inline std::span<char> select_aligned_pages(std::span<char> mapping, size_t max_bytes, size_t page_bytes) {
  const size_t size = max_bytes / page_bytes * page_bytes;
  void* start = mapping.data();
  size_t mapped_bytes = mapping.size();
  if (std::align(page_bytes, size, start, mapped_bytes) == nullptr) return {};
  return {static_cast<char*>(start), size};
}

}  // namespace tideline
