#pragma once

#include "storage/row/row_cursor.h"
#include "storage/table/table.h"

namespace tideline {

struct RunWriteOptions {
  Tree tree = kItemTree;
  // A serving store will read the run, so its items are written through the page cache.
  bool is_serving = false;
  // Null for a run that is written at full speed.
  CompactionPacer* pacer = nullptr;
  // If set, it sees every row, and those for which it returns false are omitted.
  std::optional<absl::FunctionRef<bool(std::string_view key, std::string_view value)>> accept_row;
};

// Writes the rows of `cursor` to new, synced tables of bounded size in `directory`, and returns them in key
// order. It does not sync the directory.
std::vector<TableInfo> write_run(StoreContext& context, const Path& directory, RowCursor& cursor,
                                 const RunWriteOptions& options);

}  // namespace tideline
