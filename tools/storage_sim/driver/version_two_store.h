#pragma once

#include "storage/io/file_system.h"
#include "storage/io/storage_error.h"

namespace tideline::storage_sim {

// Rewrites the closed store in `directory` with the same rows, as format version 2 arranged them: each run of
// items has rows of both families. It is atomic under a crash. Returns the number of these runs, and throws
// StorageError.
size_t rewrite_store_as_version_two(const Path& directory);

}  // namespace tideline::storage_sim
