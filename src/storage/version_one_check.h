// Finds data of format version 1 in a directory of version 2, before anything in it is changed.
#pragma once

#include <vector>

#include "storage/io/file_system.h"

namespace tideline {

// Throws StorageError if a segment of `log_directory` that an earlier version wrote has an epoch of
// version 1. It skips damaged frames, which recovery handles.
void check_epoch_formats(FileSystem& file_system, const Path& log_directory);
// Throws StorageError if `manifest`, the payload of the file `path`, has a checkpoint of version 1.
void check_checkpoint_format(std::string_view manifest, const Path& path);

}  // namespace tideline
