#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace tideline {

struct RunSummary {
  uint64_t size = 0;
  std::string_view first_key;
  std::string_view last_key;
};

// Consecutive runs.
struct RunWindow {
  size_t first_index = 0;
  size_t run_count = 0;
  // How many more runs it has than a compaction needs.
  size_t overdue_run_count = 0;
};

// Lazy tiering: returns the longest window of `runs` that has at least `min_run_count` runs, none of which
// dominates its size, or an empty window. Each merge thus multiplies the size of a row's run, and both the
// number of runs and the rewrites of a row are logarithmic in the store's size.
RunWindow pick_compaction(std::span<const RunSummary> runs, size_t min_run_count);

struct GarbageSummary {
  // Of all runs of a tree.
  uint64_t total_bytes = 0;
  // The estimated size of their tombstones and replaced rows.
  uint64_t garbage_bytes = 0;
  // The size of the runs for which there is no estimate.
  uint64_t unsampled_bytes = 0;
  // How often scans have passed a tombstone of a run since the last merge of all runs.
  uint64_t skipped_tombstone_count = 0;
  bool is_idle = false;
};

// Returns true if merging all runs of a tree is worth its cost, which is then proportional to the space that
// it frees, or to the work that scans have already wasted.
bool is_full_compaction_due(const GarbageSummary& summary);

}  // namespace tideline
