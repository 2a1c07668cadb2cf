// Converts a data directory of an earlier release to the current format, before NodeStorage opens it. No code
// outside this module reads earlier formats. docs/internals/formats.md describes the steps.
#pragma once

#include "storage/node_storage.h"

namespace tideline {

// What a migration does if the log or a store is missing, as when its volume is not mounted.
enum class MissingVolumes : uint8_t {
  kRefuse,
  // Converts the rest for NodeStorage::declare_loss, and refuses a directory that lacks nothing.
  kExpect,
};

// Does nothing unless the directory has an earlier released version or an unfinished migration. Fails, and
// leaves the directory to its release, if a volume is missing, misplaced or too full. After a crash or a
// later failure, every release refuses the directory until another call has completed the migration. Damaged
// files are left for NodeStorage::open_storage to repair. The callbacks of `config` are not used.
absl::Status migrate_data_directory(const StorageConfig& config,
                                    MissingVolumes missing_volumes = MissingVolumes::kRefuse);

}  // namespace tideline
