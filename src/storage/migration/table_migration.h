// Rewrites one old table in the current format.
#pragma once

#include "storage/context/store_context.h"
#include "storage/migration/legacy/manifest.h"
#include "storage/table/manifest.h"

namespace tideline {

// For each family, tables with ascending, disjoint key ranges.
using TablesByFamily = std::array<std::vector<TableInfo>, kFamilyCount>;

// Returns false if the file of `table`, which has rows of `tree`, is also valid in the current format.
bool needs_rewrite(const legacy::TableInfo& table, Tree tree);
// `table` needs no rewrite.
TableInfo convert_table_info(const legacy::TableInfo& table);
// Writes the converted rows of `table` to new, synced tables in `directory`. Throws StorageError.
TablesByFamily rewrite_table(StoreContext& context, const Path& directory, const legacy::TableInfo& table,
                             Tree tree);

}  // namespace tideline
