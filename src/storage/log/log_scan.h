// Passes over a log that is not open. They write no file, and throw StorageError.
#pragma once

#include <map>

#include "storage/log/log_format.h"

namespace tideline {

// Visits the intact segment headers and records in order, until `visit_header` returns false.
void scan_log(FileSystem& file_system, const Path& log_directory,
              absl::FunctionRef<bool(const SegmentHeader&)> visit_header,
              absl::FunctionRef<void(const LogRecord&, const Path&)> visit_record);

// Returns the numbers of the oldest segments whose epochs are all at or below the `checkpoint_indexes` of
// their shards, in ascending order. The header of the next segment has the rest of their state. The result
// ends before the last segment, and before the one with `retained_salt`.
std::vector<uint64_t> find_checkpointed_segments(FileSystem& file_system, const Path& log_directory,
                                                 const FileOwner& owner,
                                                 const std::map<ShardId, EpochIndex>& checkpoint_indexes,
                                                 std::optional<uint64_t> retained_salt);

}  // namespace tideline
