// A purge frees the garbage of a family of items with disk space for only one table. It merges the runs
// without output, marks the dead rows of each open table, and rewrites a table when it has passed its end.
//
// A row is dead if a newer run has its key. A tombstone is also dead if no older run has its key. So each
// rewrite, by itself, leaves the family's contents unchanged, as long as no compaction of it is running.
#pragma once

#include <functional>
#include <optional>

#include "storage/store/purge_schedule.h"
#include "storage/store/version.h"

namespace tideline {

struct TableRewrite {
  bool is_committed = false;
  // The size of the new tables. If they did not fit, the free space that a retry needs.
  uint64_t output_bytes = 0;
};

struct PurgeCallbacks {
  // Replaces `table` with `live_rows`, which may be empty.
  std::function<TableRewrite(const Table& table, RowCursor& live_rows, uint64_t estimated_bytes)>
      rewrite_table;
  // Called periodically, with the size of the rows since the last call. Returns false to interrupt the pass.
  std::function<bool(size_t row_bytes)> should_continue;
};

struct PurgeResult {
  PurgeOutcome outcome;
  // One for each run that still has a table, or null if its sample stays valid.
  std::vector<std::shared_ptr<const RunSample>> samples;
};

// `runs` are all runs of a family, newest first. It releases each table that it has passed. Throws
// StorageError.
PurgeResult purge_runs(std::vector<Run> runs, const PurgeRequest& request, const PurgeCallbacks& callbacks);

}  // namespace tideline
