#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "storage/io/file_system.h"
#include "storage/io/storage_error.h"

namespace tideline {

// Stops the node soon after a file or a directory of its data is removed or replaced. Open files keep working
// then, so the node would otherwise count as a copy of data that it can no longer recover.
//
// It polls one timestamp per directory, and looks for the files only if that has changed.
class RemovalDetector {
 public:
  explicit RemovalDetector(StopSignal& stop_signal);

  // `check_files` throws StorageError if a needed file of `directory` is missing. So does this method if the
  // directory is.
  void watch_directory(const Path& directory, std::function<void()> check_files);
  // Waits for a running check.
  void forget_directory(const Path& directory);

 private:
  struct DirectoryState {
    std::function<void()> check_files;
    FileId id;
    int64_t modification_time = 0;
    bool was_modified = true;
  };

  // Returns the number of directories.
  size_t check_directories();

  std::mutex mutex_;
  std::map<Path, DirectoryState> states_;
  std::jthread thread_;
};

}  // namespace tideline
