#pragma once

#include <map>

#include "storage/log/log_index.h"
#include "storage/log/segment_writer.h"

namespace tideline {

// Creates `directory` with the first segment of an empty log.
void create_log(FileSystem& file_system, const Path& directory);

// Replays the segments of `directory` into `index`, whose shards have their checkpoint indexes set, and
// starts a new segment in `writer`. Drops a torn last frame. Throws corruption on any other damage, and if an
// epoch after a checkpoint is missing. Everything that it returns is synced.
std::map<ShardId, RecoveredLog> recover_log(FileSystem& file_system, const Path& directory, LogIndex& index,
                                            SegmentWriter& writer);

}  // namespace tideline
