// A pass over a log that is not open. It writes no file, and throws StorageError.
#pragma once

#include <map>

#include "storage/log/log_format.h"

namespace tideline {

// Returns the numbers of the oldest segments whose epochs are all at or below the `checkpoint_indexes` of
// their shards, in ascending order. The header of the next segment has the rest of their state. The result
// ends before the last segment, and before the one with `retained_salt`.
std::vector<uint64_t> find_checkpointed_segments(FileSystem& file_system, const Path& log_directory,
                                                 const FileOwner& owner,
                                                 const std::map<ShardId, EpochIndex>& checkpoint_indexes,
                                                 std::optional<uint64_t> retained_salt);

}  // namespace tideline
