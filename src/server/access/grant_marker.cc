#include "server/access/grant_marker.h"

#include <fcntl.h>

#include "server/logging.h"
#include "storage/io/file_system.h"

namespace tideline {

bool GrantMarker::has_file() const {
  std::error_code error;
  return !data_directory_.empty() && std::filesystem::exists(data_directory_ / kFileName, error);
}

void GrantMarker::set_marker() {
  is_set_ = true;
  if (mode_ == Mode::kReadOnly || has_file()) return;
  try {
    FileSystem file_system;
    File(file_system, data_directory_ / kFileName, O_WRONLY | O_CREAT).sync_data();
    sync_directory(file_system, data_directory_);
  } catch (const std::runtime_error& error) {
    log_error_event("cannot record that the node requires grants", {{"cause", error.what()}});
  }
}

}  // namespace tideline
