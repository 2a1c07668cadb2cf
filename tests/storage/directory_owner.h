#pragma once

#include <stdexcept>

#include "storage/io/checksum.h"
#include "storage/io/file_owner.h"

namespace tideline {

// Returns the owner that the files of the data directory `directory` name.
inline FileOwner read_directory_owner(FileSystem& file_system, const Path& directory) {
  FileOwner owner;
  if (!decode(read_envelope_file(file_system, directory / "identity").value_or(""), owner.identity))
    throw std::runtime_error(directory.string() + " has no identity of the current format version");
  return owner;
}

}  // namespace tideline
