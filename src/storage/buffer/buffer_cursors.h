// Sorts the rows of write buffers, which must outlive the results.
#pragma once

#include <functional>

#include "storage/buffer/write_buffer.h"
#include "storage/row/row_cursor.h"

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

// Sorts all rows of `extents` in `memory`, which must outlive the cursor. It yields the last write of each
// key.
std::unique_ptr<RowCursor> make_sorted_cursor(const std::vector<RowExtent>& extents, SortMemory& memory);

// The same for items. It yields the encoded Value that `resolve_item` returns for the writes of each, and
// omits the item if that is empty.
using ItemResolver = std::function<std::string_view(const ItemWrites&)>;
std::unique_ptr<RowCursor> make_resolving_cursor(const std::vector<RowExtent>& extents, SortMemory& memory,
                                                 ItemResolver resolve_item);

}  // namespace tideline
