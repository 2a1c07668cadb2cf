// Writes the first store of a split's child. It shares the parent's tables, which neither store changes.
#pragma once

#include "storage/store/disk_shard_store.h"

namespace tideline {

// Durably fills the empty `directory`. It copies the tables that cannot be linked, as on another volume, and
// returns false if those do not fit. Throws StorageError.
bool write_forked_store(const StoreContext& context, const StoreFork& fork, const Path& directory);

}  // namespace tideline
