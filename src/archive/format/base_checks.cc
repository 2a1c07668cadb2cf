#include "archive/format/base_checks.h"

#include <algorithm>
#include <set>

#include "archive/archive_error.h"
#include "archive/clock_text.h"
#include "archive/tasks.h"

namespace tideline::archive {
namespace {

// `tables` is ordered by name.
void check_base(const Archive& archive, const std::vector<ObjectInfo>& tables, const BaseName& base) {
  const Manifest manifest = archive.read_base(base).manifest;
  visit_table_infos(manifest, [&](const TableInfo& table) {
    const std::string name = format_table_name(table);
    const auto object = std::ranges::lower_bound(tables, name, {}, &ObjectInfo::name);
    if (object == tables.end() || object->name != name)
      throw_error<DamagedObjectError>("the archive is incomplete: its object {:?} is missing", name);
    // The read names the cause.
    if (!archive.is_usable_table(*object, table)) archive.read_table(table);
  });
}

// True if the logs have a gap after `clock`, and the writers of all such gaps knew of them.
bool has_only_known_gaps(const Archive& archive, const Catalog& catalog, uint64_t clock) {
  bool has_gap = false;
  for (const ShardCatalog& shard : catalog.shards) {
    if (std::ranges::any_of(shard.bases, &BaseName::is_unreadable)) return false;
    for (size_t index = 1; index < shard.log_ranges.size(); ++index) {
      if (shard.log_ranges[index - 1].resolved_clock < clock) continue;
      const auto log =
          std::ranges::find(shard.logs, shard.log_ranges[index].first_index, &LogName::first_index);
      if (!archive.read_log(*log).follows_gap) return false;
      has_gap = true;
    }
  }
  return has_gap;
}

}  // namespace

bool is_readable_base(const Archive& archive, const std::vector<ObjectInfo>& tables, const BaseName& base) {
  try {
    check_base(archive, tables, base);
    return true;
  } catch (const DamagedObjectError&) {
    return false;
  }
}

std::vector<std::string> mark_unreadable_bases(const Archive& archive, Catalog& catalog, uint64_t clock) {
  // Tables are written before their base, so they are listed after it.
  const std::vector<ObjectInfo> tables = archive.list_tables();
  std::vector<std::string> problems;
  std::set<std::string> checked_names;
  while (true) {
    std::vector<BaseName> bases;
    for (ShardId shard = 0; shard < catalog.shards.size(); ++shard) {
      const std::optional<BaseName> base =
          catalog.shards[shard].exists_at(clock) ? catalog.find_base(shard, clock, clock) : std::nullopt;
      if (base && checked_names.insert(base->format_name()).second) bases.push_back(*base);
    }
    if (bases.empty()) return problems;
    std::mutex mutex;
    run_in_parallel(bases.size(), kRequestThreadCount, [&](size_t index) {
      try {
        check_base(archive, tables, bases[index]);
      } catch (const DamagedObjectError& error) {
        const std::lock_guard lock(mutex);
        catalog.mark_unreadable(bases[index]);
        problems.push_back(fmt::format("cannot use {:?}: {}", bases[index].format_name(), error.what()));
      }
    });
  }
}

std::vector<std::string> check_instant_objects(const Archive& archive, Catalog& catalog, uint64_t clock) {
  std::vector<std::string> problems;
  do {
    std::ranges::move(mark_unreadable_bases(archive, catalog, clock), std::back_inserter(problems));
  } while (catalog.list_needed_logs(archive, clock));
  return problems;
}

std::vector<RestoreSource> select_readable_bases(const Archive& archive, Catalog& catalog, uint64_t clock) {
  const std::vector<std::string> problems = check_instant_objects(archive, catalog, clock);
  try {
    return catalog.select_bases(clock);
  } catch (const std::runtime_error& error) {
    if (problems.empty()) throw;
    throw_error<DamagedObjectError>("{}; {}", error.what(), problems.front());
  }
}

NewestInstant select_newest_instant(const Archive& archive, const Catalog& catalog) {
  try {
    return {catalog.select_newest_clock()};
  } catch (const std::runtime_error&) {
    const std::vector<ClockInterval> intervals = catalog.list_restorable_intervals();
    if (intervals.empty()) throw;
    const uint64_t clock = intervals.back().last_clock;
    const bool lacks_backup = !catalog.backup_clocks.empty() && catalog.backup_clocks.back() > clock;
    if (lacks_backup || !has_only_known_gaps(archive, catalog, clock)) throw;
    return {clock, fmt::format(
                       "the log after {} has a gap and no later base, so its transactions are not restorable",
                       format_clock(clock))};
  }
}

}  // namespace tideline::archive
