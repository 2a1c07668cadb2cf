// Deletes the objects that no instant of a recent period needs.
#pragma once

#include <stop_token>

#include "archive/format/archive.h"
#include "base/clock.h"

namespace tideline::archive {

struct PruneOptions {
  // Every instant of this period before the newest one stays restorable.
  Duration keep_period{0};
  // Since the Unix epoch.
  Duration now = read_wall_clock();
  bool shows_progress = false;
  // A stop makes the prune throw.
  std::stop_token stop_token;
};

struct PruneResult {
  size_t removed_object_count = 0;
  // The tables that no base names. A prune after kTableGracePeriod deletes them.
  size_t unused_table_count = 0;
  // After this time, a prune can delete a base that precedes a purge, and so may have erased values.
  Duration erasure_delay = Duration::max();
};

// It is safe beside archivers and other prunes, and may be interrupted.
PruneResult prune_archive(Archive& archive, const PruneOptions& options);

}  // namespace tideline::archive
