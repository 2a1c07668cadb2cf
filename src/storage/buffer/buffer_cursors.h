// Cursors over the rows of a WriteBuffer, which must outlive them. Each yields the last write of each key.
#pragma once

#include "storage/buffer/write_buffer.h"
#include "storage/row/row_cursor.h"
#include "storage/row/scan_budget.h"

namespace tideline {

struct SortEntry {
  // Eight bytes of the row's key that distinguish it from those of nearby entries.
  uint64_t prefix;
  const BufferedRow* row;
};

// The temporary memory of one sort at a time. Reusing it avoids page faults.
struct SortMemory {
  std::vector<SortEntry> entries;
  std::vector<SortEntry> scratch;

  size_t get_memory_bytes() const { return (entries.capacity() + scratch.capacity()) * sizeof(SortEntry); }
};

// Sorts all rows of `extents` in `memory`, which must outlive the cursor.
std::unique_ptr<RowCursor> make_sorted_cursor(const std::vector<RowExtent>& extents, SortMemory& memory);

// Yields the rows of `range` in the chain that starts at `newest_row`. It omits rows if it exhausts
// `budget`. `max_row_count` estimates how many rows the caller takes, and affects only the speed.
std::unique_ptr<RowCursor> make_chain_cursor(const BufferedRow* newest_row, const KeyRange& range,
                                             size_t max_row_count, ScanBudget& budget);

}  // namespace tideline
