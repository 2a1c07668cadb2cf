#include "archive/format/catalog.h"

#include <algorithm>

#include "archive/archive_error.h"
#include "archive/clock_text.h"
#include "archive/tasks.h"

namespace tideline::archive {
namespace {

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
std::string describe_obstacle(const ShardCatalog& shard, uint64_t clock) {
  const auto later_base = std::ranges::lower_bound(shard.bases, clock, {}, &BaseName::clock);
  if (later_base == shard.bases.begin())
    return shard.bases.empty() ? "has no base" : "has no base before that instant";
  const BaseName& base = *std::prev(later_base);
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

std::vector<LogName> merge_logs(std::vector<LogName> logs) {
  std::ranges::sort(logs, {}, &LogName::first_index);
  std::vector<LogName> ranges;
  for (const LogName& log : logs) {
    if (ranges.empty() || log.first_index > ranges.back().last_index + 1) ranges.push_back(log);
    ranges.back().last_index = std::max(ranges.back().last_index, log.last_index);
    ranges.back().resolved_clock = std::max(ranges.back().resolved_clock, log.resolved_clock);
  }
  return ranges;
}

uint64_t ShardCatalog::find_resolved_clock(const BaseName& base) const {
  const auto range = std::ranges::upper_bound(log_ranges, base.index, {}, &LogName::last_index);
  return range != log_ranges.end() && range->first_index <= base.index + 1 ? range->resolved_clock : 0;
}

std::optional<BaseName> ShardCatalog::find_base(uint64_t clock) const {
  const auto base = std::find_if(bases.rbegin(), bases.rend(), [&](const BaseName& candidate) {
    return candidate.clock < clock && clock <= find_resolved_clock(candidate);
  });
  return base == bases.rend() ? std::nullopt : std::optional(*base);
}

std::vector<ClockInterval> ShardCatalog::list_restorable_intervals() const {
  std::vector<ClockInterval> intervals;
  for (const BaseName& base : bases) {
    const uint64_t last_clock = find_resolved_clock(base);
    // The later bases of one range of the log add nothing.
    if (last_clock > base.clock && (intervals.empty() || last_clock > intervals.back().last_clock))
      intervals.push_back({base.clock + 1, last_clock});
  }
  return intervals;
}

Catalog Catalog::from_archive(const Archive& archive) {
  // A backup's clock is written after its other objects, so it is listed before them.
  Catalog catalog{std::vector<ShardCatalog>(archive.get_shard_map().shard_count),
                  archive.list_clocks(kBackupPrefix)};
  run_in_parallel(catalog.shards.size(), kRequestThreadCount, [&](size_t index) {
    const auto shard = static_cast<ShardId>(index);
    catalog.shards[shard] = {archive.list_bases(shard), archive.list_logs(shard)};
  });
  return catalog;
}

std::vector<ClockInterval> Catalog::list_restorable_intervals() const {
  std::vector<ClockInterval> intervals = {{0, UINT64_MAX}};
  for (const ShardCatalog& shard : shards)
    intervals = intersect_intervals(intervals, shard.list_restorable_intervals());
  return intervals;
}

std::vector<BaseName> Catalog::select_bases(uint64_t clock) const {
  std::vector<BaseName> bases;
  for (const ShardCatalog& shard : shards) {
    const std::optional<BaseName> base = shard.find_base(clock);
    if (!base) {
      throw_error("the archive cannot restore {}: shard {} {}; {}", format_clock(clock), bases.size(),
                  describe_obstacle(shard, clock), suggest_instant(list_restorable_intervals(), clock));
    }
    bases.push_back(*base);
  }
  return bases;
}

uint64_t Catalog::select_newest_clock() const {
  // Every log reaches this clock, so only a gap or a missing base can make it unrestorable.
  uint64_t clock = UINT64_MAX;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].log_ranges.empty())
      throw_error("the archive is incomplete: shard {} has no log", shard);
    clock = std::min(clock,
                     std::ranges::max(shards[shard].log_ranges, {}, &LogName::resolved_clock).resolved_clock);
  }
  if (!backup_clocks.empty()) clock = std::max(clock, backup_clocks.back());
  select_bases(clock);
  return clock;
}

}  // namespace tideline::archive
