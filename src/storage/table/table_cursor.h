#pragma once

#include <absl/container/inlined_vector.h>

#include "storage/store/row_cursor.h"
#include "storage/table/table.h"

namespace tideline {

using TableList = absl::InlinedVector<const Table*, 2>;

// Yields the rows of `range` in `tables`, which have ascending, disjoint key ranges and are opened one at a
// time. The tables and `range` must outlive the cursor. `is_sequential` suits a reader of most of each table.
std::unique_ptr<RowCursor> make_table_cursor(TableList tables, const KeyRange& range, bool is_sequential);

}  // namespace tideline
