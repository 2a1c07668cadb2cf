// Divides the memory for a store's filters among its tables, so that look-ups cause the fewest disk reads.
// Small runs get whole filters, and large ones fewer words. journal/decisions/deep-stores.md has the reasons.
#pragma once

#include "storage/store/version.h"

namespace tideline {

struct FilterBudget {
  size_t base_bytes = 0;
  // Memory of the row caches. It is only for filters that every new request id is tested against.
  size_t borrowable_bytes = 0;
  // The most that one call reads from the disk, unless that is a single filter.
  size_t max_read_bytes = SIZE_MAX;
};

// Loads, shrinks and releases the filters of `version`, and sets Run::reads_per_new_id. Returns false if
// another call would load more. Throws StorageError.
bool assign_filters(Version& version, StoreReadMode mode, const FilterBudget& budget);

}  // namespace tideline
