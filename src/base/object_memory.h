// Arenas for the objects of transactions. Each object is created and deleted with one ArenaSet. Under
// AddressSanitizer they use the ordinary heap, so that misuse is detected.
#pragma once

#include <absl/base/config.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/byte_buffer.h"
#include "base/prefetch.h"

namespace tideline {

// Allocates consecutively from small chunks, and reuses a chunk when all its objects are gone.
class ChunkArena {
 public:
  static constexpr size_t kChunkBytes = size_t{16} << 10;

  ChunkArena() = default;
  ChunkArena(const ChunkArena&) = delete;
  ChunkArena& operator=(const ChunkArena&) = delete;
  ~ChunkArena();

  void* allocate(size_t size) {
    size = (size + kAlignment - 1) & ~(kAlignment - 1);
    if (used_bytes_ + size > kChunkBytes) open_chunk();
    ++open_chunk_->reference_count;
    void* object = get_chunk_start(open_chunk_) + used_bytes_;
    used_bytes_ += size;
    // The chunk was last used a round trip ago.
    for (const size_t end = used_bytes_ + kPrefetchDistance; prefetched_bytes_ < end;
         prefetched_bytes_ += kCacheLineBytes) {
      prefetch_memory(prefetched_bytes_ < kChunkBytes
                          ? get_chunk_start(open_chunk_) + prefetched_bytes_
                          : get_next_chunk_address(prefetched_bytes_ - kChunkBytes));
    }
    return object;
  }
  void deallocate(void* object) { release_chunk(find_chunk(object)); }

 private:
  static constexpr size_t kAlignment = 16;
  static constexpr size_t kPrefetchDistance = 1024;
  // The header of a chunk.
  struct alignas(kAlignment) Chunk {
    // Its objects, plus one while it is open.
    size_t reference_count = 0;
    Chunk* next_free = nullptr;
  };

  static char* get_chunk_start(void* address) {
    return static_cast<char*>(address) - reinterpret_cast<uintptr_t>(address) % kChunkBytes;
  }
  // Headers at the starts of their aligned chunks would all compete for the same few cache sets.
  static Chunk* find_chunk(void* address) {
    constexpr size_t kHeaderPositionCount = 16;
    const size_t position = reinterpret_cast<uintptr_t>(address) / kChunkBytes % kHeaderPositionCount;
    return reinterpret_cast<Chunk*>(get_chunk_start(address) + position * kCacheLineBytes);
  }

  // For prefetching: returns an address in the chunk that open_chunk is likely to take.
  const void* get_next_chunk_address(size_t offset) const {
    return free_chunks_ == nullptr ? nullptr : reinterpret_cast<const char*>(free_chunks_) + offset;
  }
  void open_chunk();
  void release_chunk(Chunk* chunk) {
    if (--chunk->reference_count == 0) free_chunk(chunk);
  }
  void free_chunk(Chunk* chunk);

  Chunk* open_chunk_ = nullptr;
  size_t used_bytes_ = kChunkBytes;
  size_t prefetched_bytes_ = 0;
  Chunk* free_chunks_ = nullptr;
  size_t free_chunk_count_ = 0;
};

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
constexpr size_t kMaxArenaObjectBytes = 0;
#else
constexpr size_t kMaxArenaObjectBytes = ChunkArena::kChunkBytes / 8;
#endif

// One arena for each group of objects.
using ArenaSet = std::array<ChunkArena, 16>;

// Makes the calling thread use `arenas` instead of its own set. The objects of an owner that has its own set
// can move between threads with it.
class ArenaScope {
 public:
  explicit ArenaScope(ArenaSet& arenas) : previous_arenas_(std::exchange(current_arenas, &arenas)) {}
  ArenaScope(const ArenaScope&) = delete;
  ArenaScope& operator=(const ArenaScope&) = delete;
  ~ArenaScope() { current_arenas = previous_arenas_; }

  static ArenaSet& get_current_arenas() {
    return current_arenas != nullptr ? *current_arenas : get_thread_arenas();
  }

 private:
  static ArenaSet& get_thread_arenas();

  static inline thread_local ArenaSet* current_arenas = nullptr;
  ArenaSet* previous_arenas_;
};

size_t allocate_arena_index();
// Set before main starts, so no static initializer may use an arena.
template <typename Group>
inline const size_t kArenaIndex = allocate_arena_index();

template <typename Group>
ChunkArena& get_arena() {
  return ArenaScope::get_current_arenas()[kArenaIndex<Group>];
}

// Allocates from the current arena for `Group`. Objects that are created together then share pages
// and cache lines. That matters most for those that are touched again, in the same order, a round trip later,
// when the processor has forgotten both.
template <typename T, typename Group>
struct ArenaAllocator {
  using value_type = T;  // NOLINT(readability-identifier-naming)

  static T* allocate(size_t count) {
    const size_t size = count * sizeof(T);
    return static_cast<T*>(size > kMaxArenaObjectBytes ? ::operator new(size)
                                                       : get_arena<Group>().allocate(size));
  }
  static void deallocate(T* objects, size_t count) {
    if (count * sizeof(T) > kMaxArenaObjectBytes) {
      ::operator delete(objects);
    } else {
      get_arena<Group>().deallocate(objects);
    }
  }
  bool operator==(const ArenaAllocator&) const = default;
};

template <typename T, typename Group>
using ArenaVector = std::vector<T, ArenaAllocator<T, Group>>;

// A base class whose subclasses are allocated in the arena for `Group`.
template <typename Group>
class ArenaAllocated {
 public:
  // NOLINTNEXTLINE(misc-new-delete-overloads)
  static void* operator new(size_t size) { return ArenaAllocator<char, Group>::allocate(size); }
  static void operator delete(void* object, size_t size) {
    ArenaAllocator<char, Group>::deallocate(static_cast<char*>(object), size);
  }
};

// A base class for T, which has no subclasses and whose objects are created about as often as deleted. The
// memory that was freed last is used first, because it is still cached.
template <typename T, size_t kMaxFreeCount = 1024>
class Recycled {
 public:
  static void* operator new(size_t size) {
    std::vector<void*>& blocks = get_free_list().blocks;
    if (blocks.empty()) return ::operator new(size);
    void* block = blocks.back();
    blocks.pop_back();
    return block;
  }
  static void operator delete(void* block) {
    std::vector<void*>& blocks = get_free_list().blocks;
    if (kMaxArenaObjectBytes > 0 && blocks.size() < kMaxFreeCount) {
      blocks.push_back(block);
    } else {
      ::operator delete(block);
    }
  }

 private:
  struct FreeList {
    ~FreeList() {
      for (void* block : blocks) ::operator delete(block);
    }
    std::vector<void*> blocks;
  };

  static FreeList& get_free_list() {
    static thread_local FreeList free_list;
    return free_list;
  }
};

// A copy of some bytes in the arena for `Group`.
template <typename Group>
class ArenaBytes {
 public:
  ArenaBytes() = default;
  explicit ArenaBytes(std::string_view bytes) : size_(bytes.size()) {
    if (size_ == 0) return;
    data_ = ArenaAllocator<char, Group>::allocate(size_);
    copy_bytes(data_, bytes);
  }
  ArenaBytes(const ArenaBytes& other) : ArenaBytes(other.get_view()) {}
  ArenaBytes(ArenaBytes&& other) noexcept
      : data_(std::exchange(other.data_, nullptr)), size_(std::exchange(other.size_, 0)) {}
  ArenaBytes& operator=(ArenaBytes other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~ArenaBytes() {
    if (size_ > 0) ArenaAllocator<char, Group>::deallocate(data_, size_);
  }

  std::string_view get_view() const { return {data_, size_}; }

 private:
  char* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace tideline
