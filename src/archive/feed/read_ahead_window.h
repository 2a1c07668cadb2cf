#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

namespace tideline::archive {

// Tells whether one shard has decoded `max_bytes` that the feed has not released yet.
class ReadAheadWindow {
 public:
  explicit ReadAheadWindow(size_t max_bytes) : max_bytes_(max_bytes) {}

  size_t get_max_bytes() const { return max_bytes_; }
  bool is_full() const { return byte_count_ >= max_bytes_; }

  void add_epochs(uint64_t logged_clock, size_t byte_count) {
    chunks_.push_back({logged_clock, byte_count});
    byte_count_ += byte_count;
    // Older chunks cannot change is_full.
    while (byte_count_ - chunks_.front().byte_count >= max_bytes_) remove_chunk();
  }

  void release_epochs(uint64_t released_clock) {
    while (!chunks_.empty() && chunks_.front().logged_clock <= released_clock) remove_chunk();
  }

 private:
  struct Chunk {
    uint64_t logged_clock = 0;
    size_t byte_count = 0;
  };

  void remove_chunk() {
    byte_count_ -= chunks_.front().byte_count;
    chunks_.pop_front();
  }

  const size_t max_bytes_;
  std::deque<Chunk> chunks_;
  size_t byte_count_ = 0;
};

}  // namespace tideline::archive
