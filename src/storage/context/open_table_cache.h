// The table files that a node keeps open. When they reach its limits, a new one replaces those that have not
// been used for longest, roughly. Thread-safe.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>

namespace tideline {

class TableFile;

class OpenTableCache {
 public:
  // The file of one table.
  class Slot {
   public:
    // Returns null if the file is not open.
    std::shared_ptr<const TableFile> get_file() {
      const std::lock_guard lock(mutex_);
      is_used_ = true;
      return file_;
    }

   private:
    friend class OpenTableCache;

    // Locked after that of the cache.
    std::mutex mutex_;
    std::shared_ptr<const TableFile> file_;
    bool is_used_ = false;
    size_t memory_bytes_ = 0;
    std::list<Slot*>::iterator position_;
  };

  // The cache keeps `file_count` and `memory_bytes` current.
  OpenTableCache(size_t max_file_count, size_t max_memory_bytes, std::atomic<size_t>& file_count,
                 std::atomic<size_t>& memory_bytes)
      : max_file_count_(max_file_count),
        max_memory_bytes_(max_memory_bytes),
        file_count_(file_count),
        memory_bytes_(memory_bytes) {}

  // Resident indexes may take half of the memory. Each saves one of the two reads of a look-up.
  size_t get_available_index_bytes() const {
    return max_memory_bytes_ / 2 - std::min(memory_bytes_.load(), max_memory_bytes_ / 2);
  }
  // `slot` is empty. Returns false if the file does not fit.
  bool add_file(Slot& slot, std::shared_ptr<const TableFile> file, size_t memory_bytes);
  // Must precede the destruction of `slot`. Returns its file, if any.
  std::shared_ptr<const TableFile> remove_file(Slot& slot);

 private:
  // Needs both mutexes.
  std::shared_ptr<const TableFile> take_file(Slot& slot);

  const size_t max_file_count_;
  const size_t max_memory_bytes_;
  std::atomic<size_t>& file_count_;
  std::atomic<size_t>& memory_bytes_;
  std::mutex mutex_;
  // The next candidate for eviction comes first.
  std::list<Slot*> slots_;
};

}  // namespace tideline
