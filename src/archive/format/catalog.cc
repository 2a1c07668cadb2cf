#include "archive/format/catalog.h"

#include <algorithm>
#include <map>
#include <span>

#include "archive/archive_error.h"
#include "archive/clock_text.h"
#include "archive/tasks.h"
#include "protocol/split/child_checkpoint.h"

namespace tideline::archive {
namespace {

// Lists wait for the store, and need little memory beside their results.
constexpr size_t kListThreadCount = 64;

std::vector<ClockInterval> intersect_intervals(const std::vector<ClockInterval>& left_intervals,
                                               const std::vector<ClockInterval>& right_intervals) {
  std::vector<ClockInterval> result;
  auto left = left_intervals.begin();
  auto right = right_intervals.begin();
  while (left != left_intervals.end() && right != right_intervals.end()) {
    const ClockInterval overlap{std::max(left->first_clock, right->first_clock),
                                std::min(left->last_clock, right->last_clock)};
    if (overlap.first_clock <= overlap.last_clock) result.push_back(overlap);
    ++(left->last_clock < right->last_clock ? left : right);
  }
  return result;
}

// Returns a predicate that says why `shard` cannot restore `clock`.
std::string describe_missing_objects(const ShardCatalog& shard, uint64_t clock) {
  const auto later_base = std::ranges::lower_bound(shard.bases, clock, {}, &BaseName::clock);
  if (later_base == shard.bases.begin())
    return shard.bases.empty() ? "has no base" : "has no base before that instant";
  const BaseName& base = *std::prev(later_base);
  if (base.is_unreadable) return "has no readable base with a log that reaches it";
  EpochIndex last_index = base.index;
  for (const LogName& range : shard.log_ranges) {
    if (range.first_index > last_index + 1)
      return fmt::format("lacks the epochs {} to {}", last_index + 1, range.first_index - 1);
    last_index = std::max(last_index, range.last_index);
  }
  return "has no log after " + format_clock(std::max(base.clock, shard.find_resolved_clock(base)));
}

std::string suggest_instant(const std::vector<ClockInterval>& intervals, uint64_t clock) {
  if (intervals.empty()) return "no instant is restorable";
  const auto later = std::ranges::lower_bound(intervals, clock, {}, &ClockInterval::last_clock);
  if (later == intervals.begin())
    return "the oldest restorable instant is " + format_clock(later->first_clock);
  return "the last restorable instant before it is " + format_clock(std::prev(later)->last_clock);
}

}  // namespace

ShardCatalog::ShardCatalog(std::vector<BaseName> bases, std::vector<LogName> logs,
                           std::vector<EpochRange> skipped_ranges)
    : bases(std::move(bases)), logs(std::move(logs)), skipped_ranges(std::move(skipped_ranges)) {
  std::vector<LogName> parts = this->logs;
  for (const EpochRange& range : this->skipped_ranges)
    parts.push_back({this->logs.front().shard, range.first_index, range.last_index});
  log_ranges = merge_logs(std::move(parts));
}

void ShardCatalog::replace_logs(EpochIndex min_last_index, const std::vector<LogName>& listed_logs) {
  // Later objects may follow a split that the catalog lacks.
  const EpochIndex max_last_index = logs.back().last_index;
  std::erase_if(logs, [&](const LogName& log) { return log.last_index >= min_last_index; });
  std::ranges::copy_if(listed_logs, std::back_inserter(logs),
                       [&](const LogName& log) { return log.last_index <= max_last_index; });
  std::erase_if(skipped_ranges, [&](const EpochRange& range) { return range.first_index > min_last_index; });
  for (EpochRange& range : skipped_ranges) range.last_index = std::min(range.last_index, min_last_index);
  const std::optional<SplitName> split = origin;
  *this = {std::move(bases), std::move(logs), std::move(skipped_ranges)};
  origin = split;
}

uint64_t ShardCatalog::find_resolved_clock(const BaseName& base) const {
  if (base.is_unreadable) return 0;
  const auto range = std::ranges::upper_bound(log_ranges, base.index, {}, &LogName::last_index);
  return range != log_ranges.end() && range->first_index <= base.index + 1 ? range->resolved_clock : 0;
}

uint64_t ShardCatalog::find_first_resolved_clock() const {
  return find_resolved_clock({.index = kChildStart.index});
}

Catalog Catalog::from_archive(const Archive& archive, const LogSummary& summary) {
  // A backup's clock is written after its other objects, so it is listed before them.
  Catalog catalog{.backup_clocks = archive.list_clocks(kBackupPrefix)};
  const size_t bucket_count = archive.get_shard_map().shard_count;
  catalog.shards.resize(archive.count_shards());
  run_in_parallel(catalog.shards.size(), kListThreadCount, [&](size_t index) {
    const auto shard = static_cast<ShardId>(index);
    std::vector<BaseName> bases = archive.list_bases(shard);
    PartialLogList list =
        shard < summary.size() && !bases.empty()
            ? list_logs_partially(archive.make_log_lister(shard), summary[shard], bases.back().index)
            : PartialLogList{archive.list_logs(shard)};
    catalog.shards[shard] = {std::move(bases), std::move(list.logs), std::move(list.skipped_ranges)};
  });
  // A split is written before the logs that have it, so it is listed after them.
  const std::vector<SplitName> splits = archive.list_splits();
  if (!splits.empty())
    catalog.shards.resize(std::max<size_t>(catalog.shards.size(), splits.back().child + 1));
  for (ShardCatalog& shard : std::span(catalog.shards).subspan(bucket_count))
    shard.origin = {.clock = UINT64_MAX};
  for (const SplitName& split : splits) catalog.shards[split.child].origin = split;
  return catalog;
}

Catalog Catalog::from_current_summary(const Archive& archive) {
  LogSummary summary(archive.count_shards());
  run_in_parallel(summary.size(), kListThreadCount, [&](size_t shard) {
    summary[shard] = list_epoch_ranges(archive.make_log_lister(static_cast<ShardId>(shard)));
  });
  return from_archive(archive, summary);
}

LogSummary Catalog::make_log_summary() const {
  LogSummary summary;
  for (const ShardCatalog& shard : shards) summary.push_back(make_epoch_ranges(shard.log_ranges));
  return summary;
}

bool Catalog::list_needed_logs(const Archive& archive, uint64_t clock) {
  std::map<ShardId, EpochIndex> base_indexes;
  const auto require_logs = [&](ShardId shard, EpochIndex base_index) {
    if (!shards[shard].has_skipped_logs() || base_index >= shards[shard].skipped_ranges.back().last_index)
      return;
    EpochIndex& index = base_indexes.try_emplace(shard, base_index).first->second;
    index = std::min(index, base_index);
  };
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    const std::optional<BaseName> base =
        shards[shard].exists_at(clock) ? find_base(shard, clock, clock) : std::nullopt;
    if (!base) continue;
    for (ShardId child = shard; child != base->shard; child = shards[child].origin.value().parent)
      require_logs(child, 0);
    require_logs(base->shard, base->index);
  }
  if (base_indexes.empty()) return false;
  run_in_parallel(shards.size(), kListThreadCount, [&](size_t shard) {
    if (const auto entry = base_indexes.find(static_cast<ShardId>(shard)); entry != base_indexes.end())
      shards[shard].replace_logs(entry->second, archive.list_logs(entry->first, entry->second));
  });
  return true;
}

std::optional<BaseName> Catalog::find_base(ShardId shard, uint64_t base_clock,
                                           uint64_t resolved_clock) const {
  const ShardCatalog& entry = shards[shard];
  const auto base = std::find_if(entry.bases.rbegin(), entry.bases.rend(), [&](const BaseName& candidate) {
    return candidate.clock < base_clock && resolved_clock <= entry.find_resolved_clock(candidate);
  });
  if (base != entry.bases.rend()) return *base;
  return resolved_clock <= entry.find_first_resolved_clock() ? find_inherited_base(shard) : std::nullopt;
}

std::optional<BaseName> Catalog::find_inherited_base(ShardId shard) const {
  const std::optional<SplitName>& origin = shards[shard].origin;
  if (!origin || origin->clock == UINT64_MAX) return std::nullopt;
  // The parent has logged the split once it resolves a later clock.
  return find_base(origin->parent, origin->clock, origin->clock + 1);
}

std::vector<ClockInterval> Catalog::list_restorable_intervals() const {
  std::vector<ClockInterval> all_intervals = {{0, UINT64_MAX}};
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    const ShardCatalog& entry = shards[shard];
    std::vector<ClockInterval> intervals;
    if (entry.origin) {
      const uint64_t inherited_clock = find_inherited_base(shard) ? entry.find_first_resolved_clock() : 0;
      intervals.push_back({0, std::max(entry.origin->clock, inherited_clock)});
    }
    for (const BaseName& base : entry.bases) {
      const uint64_t last_clock = entry.find_resolved_clock(base);
      // The later bases of one range of the log add nothing.
      if (last_clock <= base.clock || (!intervals.empty() && last_clock <= intervals.back().last_clock))
        continue;
      if (!intervals.empty() && base.clock <= intervals.back().last_clock) {
        intervals.back().last_clock = last_clock;
      } else {
        intervals.push_back({base.clock + 1, last_clock});
      }
    }
    all_intervals = intersect_intervals(all_intervals, intervals);
  }
  return all_intervals;
}

std::vector<RestoreSource> Catalog::select_bases(uint64_t clock) const {
  std::vector<RestoreSource> sources;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    if (!shards[shard].exists_at(clock)) continue;
    const std::optional<BaseName> base = find_base(shard, clock, clock);
    if (!base) {
      throw_error("the archive cannot restore {}: shard {} {}; {}", format_clock(clock), shard,
                  describe_missing_objects(shards[shard], clock),
                  suggest_instant(list_restorable_intervals(), clock));
    }
    sources.push_back({shard, *base});
  }
  return sources;
}

void Catalog::mark_unreadable(const BaseName& name) {
  for (BaseName& base : shards[name.shard].bases) base.is_unreadable |= base.index == name.index;
}

void Catalog::check_splits(const Ownership& ownership, uint64_t clock) const {
  for (const SplitRecord& split : ownership.splits) {
    if (split.clock < clock &&
        (split.child >= shards.size() || !shards[split.child].exists_at(split.clock + 1)))
      throw_error("the archive is incomplete: the object in {:?} for shard {} is missing", kSplitPrefix,
                  split.child);
  }
}

uint64_t Catalog::select_newest_clock() const {
  // Every log reaches this clock, so only a gap or a missing base can make it unrestorable.
  uint64_t clock = UINT64_MAX;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    const ShardCatalog& entry = shards[shard];
    if (entry.log_ranges.empty() && !entry.origin)
      throw_error("the archive is incomplete: shard {} has no log", shard);
    // A child needs no log up to its split.
    uint64_t shard_clock = entry.origin ? entry.origin->clock : 0;
    for (const LogName& range : entry.log_ranges) shard_clock = std::max(shard_clock, range.resolved_clock);
    clock = std::min(clock, shard_clock);
  }
  if (!backup_clocks.empty()) clock = std::max(clock, backup_clocks.back());
  select_bases(clock);
  return clock;
}

}  // namespace tideline::archive
