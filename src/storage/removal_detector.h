#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "storage/io/file_system.h"
#include "storage/io/storage_error.h"

namespace tideline {

// Stops the node soon after a file or a directory of its data is removed or replaced. Open files keep working
// then, so the node would otherwise count as a copy of data that it can no longer recover.
//
// It polls one timestamp per directory, and looks for the files only if that has changed.
class RemovalDetector {
 public:
  struct WatchedDirectory {
    Path path;
    // Throws StorageError if a needed file of the directory is missing.
    std::function<void()> check_files;
  };

  // Throws StorageError if a directory is missing.
  RemovalDetector(std::vector<WatchedDirectory> directories, StopSignal& stop_signal);

 private:
  struct DirectoryState {
    WatchedDirectory directory;
    FileId id;
    int64_t modification_time = 0;
    bool was_modified = true;
  };

  static void check_directory(DirectoryState& state);

  std::vector<DirectoryState> states_;
  std::jthread thread_;
};

}  // namespace tideline
