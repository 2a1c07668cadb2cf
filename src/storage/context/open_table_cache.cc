#include "storage/context/open_table_cache.h"

#include <utility>
#include <vector>

namespace tideline {

bool OpenTableCache::add_file(Slot& slot, std::shared_ptr<const TableFile> file, size_t memory_bytes) {
  if (memory_bytes > max_memory_bytes_) return false;
  // They are closed after the mutex is released.
  std::vector<std::shared_ptr<const TableFile>> evicted_files;
  const std::lock_guard lock(mutex_);
  for (size_t spared_count = 0;
       file_count_ >= max_file_count_ || memory_bytes_ + memory_bytes > max_memory_bytes_;) {
    if (slots_.empty()) return false;
    Slot& candidate = *slots_.front();
    const std::lock_guard slot_lock(candidate.mutex_);
    if (std::exchange(candidate.is_used_, false) && spared_count++ < slots_.size()) {
      slots_.splice(slots_.end(), slots_, slots_.begin());
    } else {
      evicted_files.push_back(take_file(candidate));
    }
  }
  const std::lock_guard slot_lock(slot.mutex_);
  slot.file_ = std::move(file);
  slot.is_used_ = false;
  slot.memory_bytes_ = memory_bytes;
  slot.position_ = slots_.insert(slots_.end(), &slot);
  ++file_count_;
  memory_bytes_ += memory_bytes;
  return true;
}

std::shared_ptr<const TableFile> OpenTableCache::remove_file(Slot& slot) {
  const std::lock_guard lock(mutex_);
  const std::lock_guard slot_lock(slot.mutex_);
  return slot.file_ ? take_file(slot) : nullptr;
}

std::shared_ptr<const TableFile> OpenTableCache::take_file(Slot& slot) {
  slots_.erase(slot.position_);
  --file_count_;
  memory_bytes_ -= slot.memory_bytes_;
  return std::move(slot.file_);
}

}  // namespace tideline
