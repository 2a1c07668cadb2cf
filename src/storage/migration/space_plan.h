// Decides whether a migration fits on its volumes. It replaces the log first, and then converts the stores.
#pragma once

#include <map>

#include "storage/io/file_system.h"

namespace tideline {

struct SpaceEstimate {
  // Needed only while the store is being converted.
  uint64_t temporary_bytes = 0;
  // The store may take this much more space afterwards.
  uint64_t growth_bytes = 0;
};

// Methods throw StorageError. The directories must exist.
class SpacePlan {
 public:
  explicit SpacePlan(FileSystem& file_system) : file_system_(file_system) {}

  // The new log has `written_bytes`. Removing the old one afterwards frees `freed_bytes`.
  void add_log(const Path& directory, uint64_t written_bytes, uint64_t freed_bytes);
  void add_store(const Path& directory, const SpaceEstimate& estimate);
  // Returns how many stores fit at a time, at most `max_thread_count`. Throws if not even one does.
  size_t choose_thread_count(size_t max_thread_count) const;

 private:
  struct Volume {
    Path directory;
    uint64_t written_log_bytes = 0;
    uint64_t freed_log_bytes = 0;
    uint64_t growth_bytes = 0;
    // One for each store, in descending order.
    std::vector<uint64_t> temporary_bytes;

    uint64_t get_required_bytes(size_t thread_count) const;
  };

  Volume& get_volume(const Path& directory);

  FileSystem& file_system_;
  // The keys are device numbers.
  std::map<uint64_t, Volume> volumes_;
};

}  // namespace tideline
