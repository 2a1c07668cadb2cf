// Derives from the names of an archive's objects which clocks it can restore.
#pragma once

#include "archive/format/archive.h"

namespace tideline::archive {

// Both ends are inclusive.
struct ClockInterval {
  uint64_t first_clock = 0;
  uint64_t last_clock = 0;

  bool operator==(const ClockInterval&) const = default;
};

// Joins log objects that overlap or adjoin. Each result has the highest resolved_clock of its objects, and
// a gap separates it from the next.
std::vector<LogName> merge_logs(std::vector<LogName> logs);

struct ShardCatalog {
  ShardCatalog() = default;
  // Both are in the order in which Archive lists them.
  ShardCatalog(std::vector<BaseName> bases, std::vector<LogName> logs)
      : bases(std::move(bases)), logs(std::move(logs)), log_ranges(merge_logs(this->logs)) {}

  // Returns the highest clock that the consecutive epochs after `base` resolve, or 0.
  uint64_t find_resolved_clock(const BaseName& base) const;
  // Returns the newest base from which `clock` can be restored.
  std::optional<BaseName> find_base(uint64_t clock) const;
  // The result is ascending and disjoint.
  std::vector<ClockInterval> list_restorable_intervals() const;

  std::vector<BaseName> bases;
  std::vector<LogName> logs;
  std::vector<LogName> log_ranges;
};

struct Catalog {
  static Catalog from_archive(const Archive& archive);

  // Returns the clocks that every shard can restore, ascending and disjoint.
  std::vector<ClockInterval> list_restorable_intervals() const;
  // Returns for each shard the base from which `clock` is restored. Throws with the cause if one has none.
  std::vector<BaseName> select_bases(uint64_t clock) const;
  // Returns the newest restorable clock. Throws if there is none, or if the archive shows that objects of a
  // newer one are missing.
  uint64_t select_newest_clock() const;

  // Indexed by ShardId.
  std::vector<ShardCatalog> shards;
  // Those of kBackupPrefix, ascending.
  std::vector<uint64_t> backup_clocks;
};

}  // namespace tideline::archive
