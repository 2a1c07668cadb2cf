// The durable state of a migration. It replaces both copies of the identity until the migration is complete,
// and its envelope has a version that every release refuses. Functions throw StorageError.
#pragma once

#include <optional>

#include "storage/data_directory.h"
#include "storage/migration/legacy/envelope.h"

namespace tideline {

// Has all that a resumed migration needs to know of the files that it has already replaced.
struct MigrationState {
  uint32_t source_version = 0;
  legacy::OwnerCheck owner;
  // The old node record, or empty if it is lost.
  std::string node_record;
  // The start id of the old log's last segment, which each old manifest must have, or 0.
  uint64_t old_start_id = 0;
  // The start id of the new segments and manifests. It is 0 until the migration has begun.
  uint64_t start_id = 0;
  // The old segments have lower numbers, and the new ones start here.
  uint64_t first_segment_number = 0;
  // The new segments are complete, and the old ones may be removed.
  bool is_log_converted = false;

  bool has_begun() const { return start_id != 0; }

  TIDELINE_FIELDS(source_version, owner, node_record, old_start_id, start_id, first_segment_number,
                  is_log_converted)
};

// Returns none unless `directory` has an earlier version or an unfinished migration. Refuses the directory of
// another node.
std::optional<MigrationState> read_migration_state(FileSystem& file_system, const DataDirectory& directory);
void write_migration_state(FileSystem& file_system, const DataDirectory& directory,
                           const MigrationState& state);
// Writes the identity in the current version.
void commit_migration(FileSystem& file_system, const DataDirectory& directory, const MigrationState& state);

}  // namespace tideline
