#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "storage/row/family.h"

namespace tideline {

struct RunSummary {
  uint64_t size = 0;
  std::string_view first_key;
  std::string_view last_key;
  // See Run.
  double reads_per_new_id = 0;
};

// Consecutive runs.
struct RunWindow {
  size_t first_index = 0;
  size_t run_count = 0;
  // How many more runs it has than a compaction needs.
  size_t overdue_run_count = 0;
  // While its merge runs, further runs beyond this count are overdue.
  size_t due_run_count = SIZE_MAX;
};

struct TieringRule {
  size_t min_run_count = 0;
  // The least ratio of a window's size to that of its largest run.
  double min_growth_factor = 0;
  // A read touches few of a set of almost disjoint runs, so this many of them may accumulate.
  size_t min_disjoint_run_count = 0;
};

// `jitter` staggers the compactions of stores. journal/decisions/history-tables.md has the costs of these
// rules.
TieringRule get_tiering_rule(Family family, size_t jitter);
// A scan reads a page of each run that has rows of its partition. So a serving store also merges stamped rows
// by this earlier rule, as far as the pace of compactions permits.
TieringRule get_serving_stamped_rule(size_t jitter);

// Returns runs of requests whose filters are so short of memory that merging them early saves many disk
// reads.
RunWindow pick_poorly_filtered_runs(std::span<const RunSummary> runs, uint64_t max_bytes);

// Lazy tiering: returns the longest window of `runs` that satisfies `rule` and has at most `max_bytes`, or an
// empty window. Each merge thus multiplies the size of a row's run, and both the number of runs and the
// rewrites of a row are logarithmic in the store's size.
RunWindow pick_compaction(std::span<const RunSummary> runs, const TieringRule& rule,
                          uint64_t max_bytes = UINT64_MAX);

// Less garbage than this is left to pick_compaction.
constexpr uint64_t kMinIdleGarbageBytes = uint64_t{256} << 10;

struct GarbageSummary {
  // Of all runs of a family.
  uint64_t total_bytes = 0;
  // The estimated size of their tombstones and replaced rows.
  uint64_t garbage_bytes = 0;
  // The size of the runs that are too small for an estimate.
  uint64_t unsampled_bytes = 0;
  // How often scans have passed a tombstone of a run since the last merge of all runs.
  uint64_t skipped_tombstone_count = 0;
  bool is_idle = false;
  // Writes are refused until space is freed, and waiting could leave no room for the compaction.
  bool is_disk_low = false;
};

// Returns true if scans have spent more time on tombstones than a merge of all runs would take.
bool are_scans_slowed_by_tombstones(const GarbageSummary& summary);
// Returns true if merging all runs of a family is worth its cost, which is then proportional to the space
// that it frees, or to the work that scans have already wasted.
bool is_full_compaction_due(const GarbageSummary& summary);

}  // namespace tideline
