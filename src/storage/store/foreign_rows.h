// Removes the rows that a split has given to another shard. Request ids go with their partitions.
#pragma once

#include "storage/store/version.h"

namespace tideline {

// A malformed key counts as owned.
bool is_owned_row(const PartitionSet& partitions, Tree tree, std::string_view stored_key);

// Yields the owned rows of `rows`, and its bounds. `partitions` must outlive the result.
std::unique_ptr<RowCursor> make_owned_cursor(std::unique_ptr<RowCursor> rows, Tree tree,
                                             const PartitionSet& partitions);

// Gives `version` the narrower `ownership`. Its samples then estimate the garbage among the owned rows.
void narrow_version(Version& version, std::shared_ptr<const StoreOwnership> ownership);

}  // namespace tideline
