#pragma once

#include <optional>
#include <vector>

#include "storage/io/file_system.h"

namespace tideline {

// Records which directories are mount points, in an empty file beside each. An older copy of a volume's files
// may lie under its mount point, and nothing in that copy tells it from a restored backup.
class MountMarkers {
 public:
  MountMarkers(FileSystem& file_system, std::vector<Path> directories)
      : file_system_(file_system), directories_(std::move(directories)) {}

  // Returns a directory that was a mount point at the last update_markers, and is none now.
  std::optional<Path> find_unmounted_directory() const;
  void update_markers();

 private:
  FileSystem& file_system_;
  const std::vector<Path> directories_;
};

}  // namespace tideline
