// Derives from the names of an archive's objects which clocks it can restore.
#pragma once

#include "archive/format/log_summary.h"
#include "protocol/records/ownership.h"

namespace tideline::archive {

// Both ends are inclusive.
struct ClockInterval {
  uint64_t first_clock = 0;
  uint64_t last_clock = 0;

  bool operator==(const ClockInterval&) const = default;
};

struct ShardCatalog {
  ShardCatalog() = default;
  // Both are in the order in which Archive lists them.
  ShardCatalog(std::vector<BaseName> bases, std::vector<LogName> logs,
               std::vector<EpochRange> skipped_ranges = {});

  bool has_skipped_logs() const { return !skipped_ranges.empty(); }
  // Needs skipped logs. Replaces them, and the listed ones, by a list that starts at `min_last_index`.
  void replace_logs(EpochIndex min_last_index, const std::vector<LogName>& listed_logs);
  // Returns the highest clock that the consecutive epochs after `base` resolve, or 0.
  uint64_t find_resolved_clock(const BaseName& base) const;
  // The same for the first epochs of a child.
  uint64_t find_first_resolved_clock() const;
  // False for a child at the clocks at which its parent has its partitions.
  bool exists_at(uint64_t clock) const { return !origin || origin->clock < clock; }

  std::vector<BaseName> bases;
  std::vector<LogName> logs;
  std::vector<LogName> log_ranges;
  // The epochs of log_ranges whose objects are not in `logs`, ascending.
  std::vector<EpochRange> skipped_ranges;
  // Of a child. Its clock is UINT64_MAX if the archive does not have that split yet.
  std::optional<SplitName> origin;
};

// A restore of `shard` starts from `base`. If that is of an ancestor, it follows the logs through the splits.
struct RestoreSource {
  ShardId shard = 0;
  BaseName base;
};

struct Catalog {
  // With a `summary`, it skips most logs before each shard's last base. The result then tells what is
  // restorable, but does not serve to read those logs.
  static Catalog from_archive(const Archive& archive, const LogSummary& summary = {});

  // Like from_archive, with a summary for which it lists all logs first. So it has no outdated range, and its
  // memory does not grow with the length of the logs.
  static Catalog from_current_summary(const Archive& archive);

  LogSummary make_log_summary() const;
  // Lists the skipped logs that a restore of `clock` would read. Returns false if there are none.
  bool list_needed_logs(const Archive& archive, uint64_t clock);

  // Returns the clocks that every shard can restore, ascending and disjoint.
  std::vector<ClockInterval> list_restorable_intervals() const;
  // Returns the source of each shard that exists at `clock`, in ascending order. Throws with the cause if one
  // has none.
  std::vector<RestoreSource> select_bases(uint64_t clock) const;
  // Returns the newest restorable clock. Throws if there is none, or if the archive shows that objects of a
  // newer one are missing.
  uint64_t select_newest_clock() const;
  // Makes the other methods fall back to an older base.
  void mark_unreadable(const BaseName& name);
  // Throws if a split of `ownership` below `clock` is missing, so that a restore would lose the child's rows.
  void check_splits(const Ownership& ownership, uint64_t clock) const;

  // Returns the newest base below `base_clock` from which the logs lead to `resolved_clock` of `shard`.
  std::optional<BaseName> find_base(ShardId shard, uint64_t base_clock, uint64_t resolved_clock) const;
  // Returns the base from which the first rows of the child `shard` can be restored.
  std::optional<BaseName> find_inherited_base(ShardId shard) const;

  // Indexed by ShardId.
  std::vector<ShardCatalog> shards;
  // Those of kBackupPrefix, ascending.
  std::vector<uint64_t> backup_clocks;
};

}  // namespace tideline::archive
