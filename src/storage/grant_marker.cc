#include "storage/grant_marker.h"

#include <algorithm>
#include <array>

#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

std::array<Path, 2> get_marker_paths(const Path& data_directory) {
  return {data_directory / "data" / "requires_grants", data_directory / "requires_grants"};
}

}  // namespace

bool has_grant_marker(const Path& data_directory) {
  return std::ranges::any_of(get_marker_paths(data_directory), [](const Path& path) {
    std::error_code error;
    return std::filesystem::exists(path, error);
  });
}

absl::Status write_grant_marker(const Path& data_directory) try {
  FileSystem file_system;
  for (const Path& path : get_marker_paths(data_directory)) {
    if (!path_exists(path)) write_envelope_file(file_system, path, "");
  }
  return absl::OkStatus();
} catch (const StorageError& error) {
  return error.get_status();
}

}  // namespace tideline
