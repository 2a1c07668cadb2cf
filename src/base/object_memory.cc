#include "base/object_memory.h"

#include <new>
#include <utility>

#include "base/check.h"

namespace tideline {
namespace {

constexpr std::align_val_t kChunkAlignment{ChunkArena::kChunkBytes};
// Few enough that the chunks which were allocated before a huge page was available are soon replaced.
constexpr size_t kMaxFreeChunkCount = 64;

}  // namespace

ChunkArena::~ChunkArena() {
  if (open_chunk_ != nullptr) release_chunk(open_chunk_);
  while (free_chunks_ != nullptr) {
    ::operator delete(get_chunk_start(std::exchange(free_chunks_, free_chunks_->next_free)), kChunkAlignment);
  }
}

void ChunkArena::open_chunk() {
  if (open_chunk_ != nullptr) release_chunk(open_chunk_);
  void* memory = free_chunks_;
  if (memory != nullptr) {
    free_chunks_ = free_chunks_->next_free;
    --free_chunk_count_;
  } else {
    memory = ::operator new(kChunkBytes, kChunkAlignment);
  }
  open_chunk_ = new (find_chunk(memory)) Chunk{.reference_count = 1};
  used_bytes_ = reinterpret_cast<char*>(open_chunk_ + 1) - get_chunk_start(open_chunk_);
  prefetched_bytes_ = used_bytes_;
}

void ChunkArena::free_chunk(Chunk* chunk) {
  if (free_chunk_count_ == kMaxFreeChunkCount) {
    ::operator delete(get_chunk_start(chunk), kChunkAlignment);
    return;
  }
  chunk->next_free = std::exchange(free_chunks_, chunk);
  ++free_chunk_count_;
}

ArenaSet& ArenaScope::get_thread_arenas() {
  static thread_local ArenaSet arenas;
  return arenas;
}

size_t allocate_arena_index() {
  static size_t arena_count = 0;
  TIDELINE_CHECK(arena_count < std::tuple_size_v<ArenaSet>);
  return arena_count++;
}

}  // namespace tideline
