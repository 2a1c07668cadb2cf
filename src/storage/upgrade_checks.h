// Checks a directory of an earlier format version before anything in it is changed. Each function throws
// StorageError, and skips damaged data, which recovery handles.
#pragma once

#include <set>
#include <vector>

#include "model/topology.h"
#include "storage/io/file_system.h"

namespace tideline {

// Refuses a log in which a segment of version 2 has an epoch of version 1.
void check_epoch_formats(FileSystem& file_system, const Path& log_directory);
// Returns the shards whose epochs in the log do not start at index 1, so that they must have a checkpoint.
std::set<ShardId> find_checkpointed_shards(FileSystem& file_system, const Path& log_directory);
// Returns true if `path` is an intact manifest of an earlier format version.
bool is_unowned_manifest(FileSystem& file_system, const Path& path);
// Refuses the manifest at `path`, if there is one, if it has a checkpoint of version 1 or items of another
// shard than `shard`.
void check_manifest(FileSystem& file_system, const Path& path, const Topology& topology, ShardId shard);

}  // namespace tideline
