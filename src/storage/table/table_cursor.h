#pragma once

#include <absl/container/inlined_vector.h>

#include "storage/row/row_cursor.h"
#include "storage/table/table.h"

namespace tideline {

using TableList = absl::InlinedVector<const Table*, 2>;

// Yields the rows of `range` in `tables`, which have ascending, disjoint key ranges and are opened one at a
// time. The tables and `range` must outlive the cursor. `is_sequential` suits a reader of most of each table.
std::unique_ptr<RowCursor> make_table_cursor(TableList tables, const KeyRange& range, bool is_sequential);

// Like make_table_cursor, for a `range` within one partition and at least one table. `item_range` is that
// range without `partition_prefix`. The cursor is an input for a MergeCursor: it reads no page until that
// needs one. Returns null if the item summary shows that `range` has no row.
std::unique_ptr<RowCursor> make_deferred_cursor(TableList tables, const KeyRange& range,
                                                std::string_view partition_prefix,
                                                const KeyRange& item_range);

}  // namespace tideline
