#pragma once

#include <stdexcept>

#include "storage/io/checksum.h"
#include "storage/log/log_recovery.h"

namespace tideline {

// Returns the owner that the files of the data directory `directory` name, with its last start.
inline FileOwner read_directory_owner(FileSystem& file_system, const Path& directory) {
  FileOwner owner;
  if (!decode(read_envelope_file(file_system, directory / "identity").value_or(""), owner.identity))
    throw std::runtime_error(directory.string() + " has no identity of the current format version");
  owner.start_id = read_last_start_id(file_system, directory / "data" / "log", owner);
  return owner;
}

}  // namespace tideline
