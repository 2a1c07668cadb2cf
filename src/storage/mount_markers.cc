#include "storage/mount_markers.h"

#include <fcntl.h>

namespace tideline {
namespace {

Path get_marker_path(Path directory) { return directory.replace_extension("mounted"); }

}  // namespace

std::optional<Path> MountMarkers::find_unmounted_directory() const {
  for (const Path& directory : directories_) {
    if (path_exists(get_marker_path(directory)) && !file_system_.is_mount_point(directory)) return directory;
  }
  return std::nullopt;
}

void MountMarkers::update_markers() {
  for (const Path& directory : directories_) {
    const Path path = get_marker_path(directory);
    const bool is_mounted = file_system_.is_mount_point(directory);
    if (is_mounted == path_exists(path)) continue;
    if (is_mounted) {
      const File marker(file_system_, path, O_WRONLY | O_CREAT);
    } else {
      remove_path(path);
    }
    sync_directory(file_system_, path.parent_path());
  }
}

}  // namespace tideline
