// Sorts the rows of write buffers. journal/decisions/flush-cost.md explains the design.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "storage/buffer/buffered_row.h"

namespace tideline {

struct SortEntry {
  // Eight bytes that are derived from the row's key, and that order it among nearby entries.
  uint64_t prefix;
  const BufferedRow* row;
};

// The temporary memory of one sort at a time. Reusing it avoids page faults.
struct SortMemory {
  // Some of the unsorted entries of one bucket.
  struct Chunk {
    std::array<SortEntry, 127> entries;
    Chunk* next;
  };
  static constexpr size_t kSlabChunkCount = 16;
  using Slab = std::array<Chunk, kSlabChunkCount>;

  std::vector<std::unique_ptr<Slab>> slabs;
  // These have an element for each entry of the largest bucket.
  std::vector<SortEntry> entries;
  std::vector<SortEntry> scratch;
  std::vector<uint32_t> tie_indexes;

  size_t get_memory_bytes() const {
    return slabs.size() * sizeof(Slab) + (entries.capacity() + scratch.capacity()) * sizeof(SortEntry) +
           tie_indexes.capacity() * sizeof(uint32_t);
  }
};

enum class RowOrder : uint8_t {
  kByKey,
  // For items: all rows of kItemFamily by key, and then those of kStampedFamily. This order is cheaper.
  kByFamilyAndKey,
};

// Covers a typical row without reading its size.
inline void prefetch_buffered_row(const BufferedRow* row) {
#pragma GCC unroll 3
  for (size_t offset = 8; offset <= 104; offset += 48)
    prefetch_memory(reinterpret_cast<const char*>(row) + offset);
}

// One pass over the rows splits them into buckets that fit the CPU's cache. Each bucket is then sorted by the
// prefixes alone, and only the keys of neighbors whose prefixes do not prove their order are compared.
class BufferSorter {
 public:
  // `memory` and the rows must outlive the sorter.
  BufferSorter(std::span<const RowExtent> extents, RowOrder order, SortMemory& memory);

  // Returns the next entries, which are valid until the next call, or none after the last. It has all rows of
  // each of its keys, in the order of `extents`.
  std::span<SortEntry> sort_next_bucket();
  // True if the next entry has the same key as `entry`, which is from sort_next_bucket.
  static bool is_replaced(const SortEntry& entry) { return (entry.prefix & kReplacedBit) != 0; }

 private:
  // No prefix has this bit before its bucket is sorted.
  static constexpr uint64_t kReplacedBit = 1;

  struct Bucket {
    SortMemory::Chunk* first_chunk = nullptr;
    SortMemory::Chunk* last_chunk = nullptr;
    // The free entries of last_chunk.
    SortEntry* next_entry = nullptr;
    SortEntry* end_entry = nullptr;
  };

  // `describe_key` returns a prefix, and the index of the group of buckets.
  void fill_buckets(std::span<const RowExtent> extents, size_t group_count, auto describe_key);
  void add_chunk(Bucket& bucket);
  std::span<SortEntry> collect_entries(const Bucket& bucket);
  void order_ties(std::span<SortEntry> entries);

  SortMemory& memory_;
  // Prefixes that differ in these bits are in the order of their keys. The other bits are only a guess.
  const uint64_t exact_bits_;
  std::vector<Bucket> buckets_;
  size_t chunk_count_ = 0;
  size_t next_bucket_index_ = 0;
};

}  // namespace tideline
