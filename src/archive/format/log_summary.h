// Which epochs a prune has found in the archive. With that, a list of a long log skips most of its objects.
//
// Tideline deletes only the oldest objects, so a range stays valid from the first object that still exists.
// A summary hides an object in the middle of a range that something else has deleted or taken offline.
#pragma once

#include "archive/format/archive.h"

namespace tideline::archive {

// The objects of one request to S3. A log of at most this many is always listed whole.
constexpr size_t kSummaryPageSize = 1000;

// Both ends are inclusive.
struct EpochRange {
  EpochIndex first_index = 0;
  EpochIndex last_index = 0;

  TIDELINE_FIELDS(first_index, last_index)
};

// Joins the readable log objects that overlap or adjoin. Each result has the highest resolved_clock of its
// objects, and a gap separates it from the next.
std::vector<LogName> merge_logs(std::vector<LogName> logs);
std::vector<EpochRange> make_epoch_ranges(const std::vector<LogName>& merged_logs);

// The consecutive epochs of each shard, indexed by ShardId. It is the payload of kSummaryName.
using LogSummary = std::vector<std::vector<EpochRange>>;

// Returns an empty summary if the object is missing or damaged.
LogSummary read_log_summary(const Archive& archive);

// Lists all of a shard's objects, one page at a time, and returns the consecutive epochs of the readable
// ones.
std::vector<EpochRange> list_epoch_ranges(const LogLister& list_logs);

struct PartialLogList {
  std::vector<LogName> logs;
  // The epochs of the objects that were not listed. Listed objects precede and follow each of these.
  std::vector<EpochRange> skipped_ranges;
};

// Lists the first page of a shard's objects, those around the gaps of `ranges`, and all from `tail_index` on.
PartialLogList list_logs_partially(const LogLister& list_logs, const std::vector<EpochRange>& ranges,
                                   EpochIndex tail_index);

// Returns all objects that end at or before `max_last_index`, and lists few others.
std::vector<LogName> list_oldest_logs(const LogLister& list_logs, EpochIndex max_last_index);

}  // namespace tideline::archive
