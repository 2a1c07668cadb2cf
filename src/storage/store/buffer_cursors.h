// Cursors over the rows of a WriteBuffer, which must outlive them. Each yields the last write of each key.
#pragma once

#include "storage/store/row_cursor.h"
#include "storage/store/write_buffer.h"

namespace tideline {

// Sorts all rows of `extents`.
std::unique_ptr<RowCursor> make_sorted_cursor(const std::vector<RowExtent>& extents);

// Yields the rows of `range` in the chain that starts at `newest_row`. Adds its length to
// `visited_row_count`.
std::unique_ptr<RowCursor> make_chain_cursor(const BufferedRow* newest_row, const KeyRange& range,
                                             size_t& visited_row_count);

}  // namespace tideline
