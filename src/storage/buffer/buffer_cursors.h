// Sorts the rows of write buffers, which must outlive the results.
#pragma once

#include <functional>

#include "storage/buffer/buffer_sorter.h"
#include "storage/buffer/write_buffer.h"
#include "storage/row/row_cursor.h"

namespace tideline {

// Sorts all rows of `extents` in `memory`, which must outlive the cursor. It yields the last write of each
// key.
std::unique_ptr<RowCursor> make_sorted_cursor(const std::vector<RowExtent>& extents, SortMemory& memory,
                                              RowOrder order = RowOrder::kByKey);

// The same for items. It yields the encoded Value that `resolve_item` returns for the writes of each, and
// omits the item if that is empty.
using ItemResolver = std::function<std::string_view(const ItemWrites&)>;
std::unique_ptr<RowCursor> make_resolving_cursor(const std::vector<RowExtent>& extents, SortMemory& memory,
                                                 ItemResolver resolve_item);

}  // namespace tideline
