// What a catalog cannot tell from the names of objects alone: whether its bases are usable, and why one is
// absent.
#pragma once

#include "archive/format/catalog.h"

namespace tideline::archive {

// True if `base` is intact, and `tables`, a result of Archive::list_tables, has all its tables.
bool is_readable_base(const Archive& archive, const std::vector<ObjectInfo>& tables, const BaseName& base);

// Marks unreadable bases in `catalog`, until those that it selects for `clock` are intact and have all their
// tables, or until it cannot restore `clock`. Returns a description of each marked base. It lists the tables,
// and does not read them.
std::vector<std::string> mark_unreadable_bases(const Archive& archive, Catalog& catalog, uint64_t clock);

// Like mark_unreadable_bases, and it also lists the skipped logs that follow the bases that it selects.
std::vector<std::string> check_instant_objects(const Archive& archive, Catalog& catalog, uint64_t clock);

// Like Catalog::select_bases after check_instant_objects. Its error names the unreadable objects.
std::vector<RestoreSource> select_readable_bases(const Archive& archive, Catalog& catalog, uint64_t clock);

struct NewestInstant {
  uint64_t clock = 0;
  // Set if later log follows a gap, and has no base yet.
  std::optional<std::string> warning;
};

// Like Catalog::select_newest_clock, but it accepts the log that a backup or an archiver has written after a
// gap, before it was interrupted. No object is missing then.
NewestInstant select_newest_instant(const Archive& archive, const Catalog& catalog);

}  // namespace tideline::archive
