#include "storage/buffer/checkpoint_scheduler.h"

#include <algorithm>

namespace tideline {
namespace {

// Bounds the time and the memory of one sort.
constexpr size_t kMaxBufferBytes = size_t{128} << 20;

}  // namespace

void CheckpointScheduler::set_budget(size_t budget_bytes) {
  const std::lock_guard lock(mutex_);
  const bool was_backlogged = is_backlogged();
  budget_bytes_ = budget_bytes;
  while (request_largest_buffer()) continue;
  if (!was_backlogged) return;
  for (const Member& member : members_) member.wake_worker();
}

void CheckpointScheduler::add_memory(size_t bytes, Member* member) {
  const std::lock_guard lock(mutex_);
  memory_bytes_ += bytes;
  if (member != nullptr) member->open_buffer_bytes += bytes;
  while (request_largest_buffer()) continue;
}

void CheckpointScheduler::request_all_buffers() {
  const std::lock_guard lock(mutex_);
  for (Member& member : members_) {
    if (member.open_buffer_bytes > 0 && !member.is_checkpoint_requested.exchange(true)) member.wake_worker();
  }
}

void CheckpointScheduler::close_buffer(Member& member) {
  const std::lock_guard lock(mutex_);
  member.open_buffer_bytes = 0;
  member.is_checkpoint_requested = false;
}

void CheckpointScheduler::release_memory(size_t bytes) {
  const size_t previous_bytes = memory_bytes_.fetch_sub(bytes);
  if (previous_bytes <= budget_bytes_ || previous_bytes - bytes > budget_bytes_) return;
  const std::lock_guard lock(mutex_);
  for (const Member& member : members_) member.wake_worker();
}

bool CheckpointScheduler::request_largest_buffer() {
  size_t open_bytes = 0;
  Member* largest = nullptr;
  for (Member& member : members_) {
    if (member.is_checkpoint_requested) continue;
    open_bytes += member.open_buffer_bytes;
    if (largest == nullptr || member.open_buffer_bytes > largest->open_buffer_bytes) largest = &member;
  }
  if (largest == nullptr) return false;
  // The limit is lower while slow flushes or reads hold the rest of the budget.
  const size_t eighth = budget_bytes_ / 8;
  const size_t max_open_bytes = get_memory_bytes() > budget_bytes_ - eighth / 2 ? eighth : 6 * eighth;
  if (open_bytes <= max_open_bytes && largest->open_buffer_bytes <= std::min(kMaxBufferBytes, eighth))
    return false;
  largest->is_checkpoint_requested = true;
  largest->wake_worker();
  return true;
}

}  // namespace tideline
