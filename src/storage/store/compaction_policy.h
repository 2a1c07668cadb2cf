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

}  // namespace tideline
