#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <mutex>

namespace tideline {

// Keeps a node's write buffers within their budget. Whenever the open ones exceed a limit together, it asks
// the largest for a checkpoint. That staggers the checkpoints, and makes each about twice the mean buffer
// size. Thread-safe.
class CheckpointScheduler {
 public:
  // One store.
  struct Member {
    std::function<void()> wake_worker;
    std::atomic<bool> is_checkpoint_requested = false;
    // Only the store's worker changes it.
    size_t open_buffer_bytes = 0;
  };

  explicit CheckpointScheduler(size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  void set_budget(size_t budget_bytes);
  // The result lives until remove_member.
  Member& add_member(std::function<void()> wake_worker) {
    const std::lock_guard lock(mutex_);
    members_.emplace_back().wake_worker = std::move(wake_worker);
    return members_.back();
  }
  void remove_member(const Member& member) {
    const std::lock_guard lock(mutex_);
    members_.remove_if([&](const Member& other) { return &other == &member; });
  }

  // All memory enters here, and is reconsidered at once: either a checkpoint can free it, or a flush will.
  // `member` is null unless the memory belongs to its open buffer.
  void add_memory(size_t bytes, Member* member);
  // Asks every member whose open buffer is not empty for a checkpoint.
  void request_all_buffers();
  // The member's open buffer is being flushed or discarded.
  void close_buffer(Member& member);
  // Wakes all workers when the backlog ends.
  void release_memory(size_t bytes);
  // Counts all buffers, including those that are being flushed or read.
  size_t get_memory_bytes() const { return memory_bytes_.load(std::memory_order_relaxed); }
  bool is_backlogged() const { return get_memory_bytes() > budget_bytes_; }

 private:
  // Needs mutex_. Returns false if no further checkpoint is needed.
  bool request_largest_buffer();

  std::atomic<size_t> budget_bytes_;
  std::atomic<size_t> memory_bytes_ = 0;
  std::mutex mutex_;
  std::list<Member> members_;
};

}  // namespace tideline
