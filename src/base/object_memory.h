// Base classes that choose where the objects of a final class T are allocated. Each object is created and
// deleted by one thread. Under AddressSanitizer they use the ordinary heap, so that misuse is detected.
#pragma once

#include <cstddef>
#include <cstdint>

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
    void* object = reinterpret_cast<char*>(open_chunk_) + used_bytes_;
    used_bytes_ += size;
    return object;
  }
  void deallocate(void* object) {
    const size_t offset = reinterpret_cast<uintptr_t>(object) % kChunkBytes;
    release_chunk(reinterpret_cast<Chunk*>(static_cast<char*>(object) - offset));
  }

 private:
  static constexpr size_t kAlignment = 16;
  // The header of a chunk.
  struct alignas(kAlignment) Chunk {
    // Its objects, plus one while it is open.
    size_t reference_count = 0;
    Chunk* next_free = nullptr;
  };

  void open_chunk();
  void release_chunk(Chunk* chunk) {
    if (--chunk->reference_count == 0) free_chunk(chunk);
  }
  void free_chunk(Chunk* chunk);

  Chunk* open_chunk_ = nullptr;
  size_t used_bytes_ = kChunkBytes;
  Chunk* free_chunks_ = nullptr;
  size_t free_chunk_count_ = 0;
};

// For objects of one lifetime, named by `Lifetime`. Objects that are created together share pages and cache
// lines. That matters most for those that are touched again a round trip later, when the processor has
// forgotten both; and objects that last one iteration keep reusing the same cached chunks.
template <typename Lifetime>
class ArenaAllocated {
 public:
#ifndef __SANITIZE_ADDRESS__
  static void* operator new(size_t size) { return get_arena().allocate(size); }
  static void operator delete(void* object) { get_arena().deallocate(object); }

 private:
  static ChunkArena& get_arena() {
    static thread_local ChunkArena arena;
    return arena;
  }
#endif
};

using RoundTripLived = ArenaAllocated<struct RoundTripLifetime>;
using IterationLived = ArenaAllocated<struct IterationLifetime>;

}  // namespace tideline
