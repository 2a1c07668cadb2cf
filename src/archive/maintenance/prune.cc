#include "archive/maintenance/prune.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <map>
#include <set>
#include <span>

#include "archive/archive_error.h"
#include "archive/backup/base_upload.h"
#include "archive/format/base_checks.h"
#include "archive/maintenance/instant_age.h"
#include "archive/progress.h"
#include "archive/tasks.h"

namespace tideline::archive {
namespace {

// The objects that only instants before the kept period need.
struct OldObjects {
  std::vector<std::string> backups;
  std::vector<std::string> bases;
  std::vector<std::string> logs;
  // The last epoch of `logs` for each of their shards.
  std::map<ShardId, EpochIndex> last_indexes;
  // Set if one of `bases` precedes a purge that the kept bases have had. It is the time at which the last of
  // those was written. Earlier tables may have erased values.
  std::optional<Duration> purge_time;
};

// Returns what `catalog` would be if all its objects were in a storage class that can be read.
Catalog ignore_storage_classes(Catalog catalog) {
  for (ShardCatalog& shard : catalog.shards) {
    for (BaseName& base : shard.bases) base.is_unreadable = false;
    for (LogName& log : shard.logs) {
      if (std::exchange(log.is_unreadable, false)) shard.log_ranges.push_back(log);
    }
    shard.log_ranges = merge_logs(std::move(shard.log_ranges));
  }
  return catalog;
}

// Returns the lowest restorable clock that is at least `min_clock`, or none.
std::optional<uint64_t> find_oldest_clock(const Catalog& catalog, uint64_t min_clock) {
  const std::vector<ClockInterval> intervals = catalog.list_restorable_intervals();
  const auto interval = std::ranges::lower_bound(intervals, min_clock, {}, &ClockInterval::last_clock);
  if (interval == intervals.end()) return std::nullopt;
  return std::max(min_clock, interval->first_clock);
}

class Pruner {
 public:
  Pruner(Archive& archive, const PruneOptions& options) : archive_(archive), options_(options) {}

  PruneResult run_prune() {
    // The first review records that the tables of the old bases were in use until now.
    const std::optional<TableReview> review = review_tables(options_.now - Duration(1));
    const bool is_recorded = try_record_review(review);
    const bool has_removed_base = remove_old_instants();
    std::vector<std::string> temporary_names;
    for (const ObjectInfo& object : archive_.get_store().list_objects(kTemporaryPrefix)) {
      if (is_past_grace_period(object.modification_time)) temporary_names.push_back(object.name);
    }
    remove_objects(temporary_names);
    if (!is_recorded) record_review(review);
    if (has_removed_base) record_review(review_tables(options_.now));
    if (base_damage_)
      throw_error("cannot delete unused tables until a damaged base is deleted or repaired: {}",
                  *base_damage_);
    return result_;
  }

 private:
  struct TableReview {
    Duration time{0};
    std::vector<std::string> unused_tables;
    bool has_earlier_lists = false;
    std::vector<std::string> obsolete_lists;
  };

  bool is_past_grace_period(Duration time) const { return options_.now - time >= kTableGracePeriod; }

  void remove_objects(const std::vector<std::string>& names) {
    if (!names.empty()) archive_.check_identity();
    Progress progress("deleting", names.size(), "objects");
    run_in_parallel(names.size(), kRequestThreadCount, [&](size_t index) {
      if (options_.stop_token.stop_requested()) throw_error("the prune was stopped");
      archive_.get_store().remove_object(names[index]);
      if (options_.shows_progress) progress.finish_item();
    });
    result_.removed_object_count += names.size();
  }

  // Returns true if it has removed a base.
  bool remove_old_instants() {
    const OldObjects objects = find_old_objects();
    remove_objects(objects.backups);
    const bool is_recorded = try_record_pruned_indexes(objects.last_indexes);
    const absl::Cleanup repeat_record = [&] {
      if (!is_recorded) try_record_pruned_indexes(objects.last_indexes);
    };
    if (!objects.purge_time) {
      // In this order, no remaining object depends on a deleted one.
      remove_objects(objects.bases);
      remove_objects(objects.logs);
      return !objects.bases.empty();
    }
    // Erased values get no grace period. The bases go last, so that an interrupted prune is repeated, and the
    // logs first, so that no instant seems restorable without its tables.
    remove_objects(objects.logs);
    std::vector<std::string> tables;
    for (const ObjectInfo& table : list_unused_tables({objects.bases.begin(), objects.bases.end()})) {
      if (table.modification_time <= *objects.purge_time) tables.push_back(table.name);
    }
    // A kept base that cannot be read may name any of them.
    if (!base_damage_) remove_objects(tables);
    remove_objects(objects.bases);
    return true;
  }

  // Marks the unreadable bases of the instants from `clock` on, until it finds an instant that needs none.
  bool has_readable_instant(Catalog& catalog, uint64_t clock) const {
    while (true) {
      mark_unreadable_bases(archive_, catalog, clock);
      const std::optional<uint64_t> next_clock = find_oldest_clock(catalog, clock);
      if (!next_clock || *next_clock == clock) return next_clock.has_value();
      clock = *next_clock;
    }
  }

  OldObjects find_old_objects() {
    Catalog catalog = Catalog::from_archive(archive_, read_log_summary(archive_));
    try_write_summary(catalog);
    const std::vector<ClockInterval> intervals = catalog.list_restorable_intervals();
    if (intervals.empty()) return {};
    const uint64_t cutoff_clock = find_cutoff_clock(
        catalog.shards[0].has_skipped_logs() ? archive_.list_logs(0) : catalog.shards[0].logs,
        intervals.back().last_clock, options_.keep_period, options_.now);
    // An unreadable object may be retrieved or repaired, so the instants that need it are kept too.
    const Catalog online_catalog = ignore_storage_classes(catalog);
    const uint64_t oldest_clock = find_oldest_clock(online_catalog, cutoff_clock).value();
    if (!has_readable_instant(catalog, oldest_clock)) return {};

    OldObjects objects;
    uint64_t max_base_clock = 0;
    // A shard that is restored from an ancestor, or does not exist yet, needs all of its objects.
    std::map<ShardId, EpochIndex> oldest_indexes;
    for (const auto& [shard, newest_base] : online_catalog.select_bases(oldest_clock)) {
      // An older base must stay in place of one that is unreadable.
      const BaseName base = catalog.find_base(shard, oldest_clock, oldest_clock).value_or(newest_base);
      max_base_clock = std::max(max_base_clock, base.clock);
      for (ShardId child = shard; child != base.shard; child = catalog.shards[child].origin.value().parent)
        oldest_indexes[child] = 0;
      EpochIndex& index = oldest_indexes.try_emplace(base.shard, base.index).first->second;
      index = std::min(index, base.index);
    }
    run_in_parallel(catalog.shards.size(), kRequestThreadCount, [&](size_t index) {
      const auto shard = static_cast<ShardId>(index);
      const auto oldest_index = oldest_indexes.find(shard);
      if (catalog.shards[shard].has_skipped_logs() && oldest_index != oldest_indexes.end())
        catalog.shards[shard].logs = list_oldest_logs(archive_.make_log_lister(shard), oldest_index->second);
    });
    for (const auto& [shard, oldest_index] : oldest_indexes) {
      const std::vector<BaseName>& bases = catalog.shards[shard].bases;
      const auto first_kept_base = std::ranges::lower_bound(bases, oldest_index, {}, &BaseName::index);
      for (const BaseName& base : std::span(bases.begin(), first_kept_base))
        objects.bases.push_back(base.format_name());
      for (const LogName& log : catalog.shards[shard].logs) {
        if (log.last_index > oldest_index || log.resolved_clock >= cutoff_clock) continue;
        objects.logs.push_back(log.format_name());
        objects.last_indexes[shard] = log.last_index;
      }
      if (first_kept_base == bases.end()) continue;
      const PurgeScope kept_scope = get_purged_scope(*first_kept_base);
      const auto precedes_purge = [&](const BaseName& base) { return get_purged_scope(base) < kept_scope; };
      if (std::any_of(bases.begin(), first_kept_base, precedes_purge))
        objects.purge_time = std::max(objects.purge_time, std::optional(first_kept_base->modification_time));
      const auto follows_purge = [&](const BaseName& base) { return get_purged_scope(base) > kept_scope; };
      if (const auto base = std::find_if(first_kept_base, bases.end(), follows_purge); base != bases.end()) {
        const Duration delay(base->clock - std::min(base->clock, cutoff_clock));
        result_.erasure_delay = std::min(result_.erasure_delay, delay);
      }
    }
    for (const uint64_t clock : catalog.backup_clocks) {
      if (clock <= max_base_clock) objects.backups.push_back(format_clock_name(kBackupPrefix, clock));
    }
    return objects;
  }

  // An archiver that returns must not upload these epochs again, because they may have erased values.
  bool try_record_pruned_indexes(const std::map<ShardId, EpochIndex>& last_indexes) {
    if (last_indexes.empty()) return true;
    try {
      std::vector<EpochIndex> indexes = archive_.read_pruned_indexes();
      for (const auto& [shard, index] : last_indexes) indexes[shard] = std::max(indexes[shard], index);
      archive_.write_payload(kPrunedName, encode(indexes));
      return true;
    } catch (const std::runtime_error& error) {
      // A full archive takes no object before others are deleted.
      spdlog::warn("cannot write the object {:?}: {}", kPrunedName, error.what());
      return false;
    }
  }

  void try_write_summary(const Catalog& catalog) {
    try {
      if (std::ranges::any_of(catalog.shards, [](const ShardCatalog& shard) {
            return shard.has_skipped_logs() || shard.logs.size() > kSummaryPageSize;
          }))
        archive_.write_payload(kSummaryName, encode(catalog.make_log_summary()));
    } catch (const std::runtime_error& error) {
      // A full archive takes no object before others are deleted. The previous summary stays valid.
      spdlog::warn("cannot write the object {:?}: {}", kSummaryName, error.what());
    }
  }

  PurgeScope get_purged_scope(const BaseName& name) {
    if (!purged_scopes_.contains(name.format_name())) read_manifest(name);
    return purged_scopes_[name.format_name()];
  }

  // Returns none if the base is damaged. Thread-safe.
  std::optional<Manifest> read_manifest(const BaseName& name) {
    try {
      Manifest manifest = archive_.read_base(name).manifest;
      const std::lock_guard lock(mutex_);
      purged_scopes_[name.format_name()] = manifest.purged_scope;
      return manifest;
    } catch (const DamagedObjectError& error) {
      // Another prune may have deleted it since the list.
      if (!archive_.get_store().find_object(name.format_name())) return std::nullopt;
      const std::lock_guard lock(mutex_);
      base_damage_ = error.what();
      return std::nullopt;
    }
  }

  // Returns the tables that no intact base names, other than `ignored_bases`.
  std::vector<ObjectInfo> list_unused_tables(const std::set<std::string>& ignored_bases = {}) {
    base_damage_.reset();
    std::vector<ObjectInfo> tables = archive_.list_tables();
    std::set<std::string> used_names;
    run_in_parallel(archive_.count_shards(), kRequestThreadCount, [&](size_t shard) {
      for (const BaseName& name : archive_.list_bases(static_cast<ShardId>(shard))) {
        if (ignored_bases.contains(name.format_name())) continue;
        const std::optional<Manifest> manifest = read_manifest(name);
        if (!manifest) continue;
        const std::lock_guard lock(mutex_);
        visit_table_infos(*manifest,
                          [&](const TableInfo& table) { used_names.insert(format_table_name(table)); });
      }
    });
    std::erase_if(tables, [&](const ObjectInfo& table) { return used_names.contains(table.name); });
    return tables;
  }

  // Returns the tables that all these lists of unused tables name.
  std::set<std::string> intersect_lists(std::span<const uint64_t> list_times) const {
    std::optional<std::set<std::string>> intersection;
    for (const uint64_t time : list_times) {
      const std::string name = format_clock_name(kUnusedPrefix, time);
      std::vector<std::string> tables;
      // A damaged list names no table, which restarts their grace periods.
      if (const std::optional<std::string> payload = archive_.find_payload(name);
          !payload || !decode(*payload, tables))
        return {};
      if (intersection)
        std::erase_if(tables, [&](const std::string& table) { return !intersection->contains(table); });
      intersection.emplace(tables.begin(), tables.end());
    }
    return intersection.value_or(std::set<std::string>());
  }

  // Deletes the tables that every review of a whole grace period has found unused, and that nobody has
  // written in it. Does nothing while a base is damaged, because an intact copy of that would need its
  // tables.
  std::optional<TableReview> review_tables(Duration time) {
    const std::vector<ObjectInfo> unused_tables = list_unused_tables();
    if (base_damage_) return std::nullopt;
    std::vector<uint64_t> list_times = archive_.list_clocks(kUnusedPrefix);
    TableReview review{.time = time, .has_earlier_lists = !list_times.empty()};
    // A list from a prune whose clock was far ahead would keep every other table until that date.
    for (; !list_times.empty() && Duration(list_times.back()) > time + kTableGracePeriod;
         list_times.pop_back())
      review.obsolete_lists.push_back(format_clock_name(kUnusedPrefix, list_times.back()));
    size_t expired_list_count = 0;
    for (const uint64_t list_time : list_times) {
      if (!is_past_grace_period(Duration(list_time))) break;
      review.obsolete_lists.push_back(format_clock_name(kUnusedPrefix, list_time));
      ++expired_list_count;
    }
    std::set<std::string> expired_tables;
    if (expired_list_count > 0)
      expired_tables = intersect_lists(std::span(list_times).subspan(expired_list_count - 1));

    std::vector<std::string> removed_tables;
    for (const ObjectInfo& table : unused_tables) {
      const bool is_expired =
          expired_tables.contains(table.name) && is_past_grace_period(table.modification_time);
      (is_expired ? removed_tables : review.unused_tables).push_back(table.name);
    }
    remove_objects(removed_tables);
    result_.unused_table_count = review.unused_tables.size();
    return review;
  }

  void record_review(const std::optional<TableReview>& review) {
    if (!review) return;
    if (!review->unused_tables.empty() || review->has_earlier_lists)
      archive_.write_payload(format_clock_name(kUnusedPrefix, review->time.count()),
                             encode(review->unused_tables));
    for (const std::string& name : review->obsolete_lists) archive_.get_store().remove_object(name);
  }

  // A full archive takes no object before others are deleted.
  bool try_record_review(const std::optional<TableReview>& review) {
    try {
      record_review(review);
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  }

  Archive& archive_;
  const PruneOptions& options_;
  PruneResult result_;
  std::mutex mutex_;
  // Describes a damaged base that has been read since the start of the last search for unused tables.
  std::optional<std::string> base_damage_;
  // By name, of the bases that have been read.
  std::map<std::string, PurgeScope> purged_scopes_;
};

}  // namespace

PruneResult prune_archive(Archive& archive, const PruneOptions& options) {
  return Pruner(archive, options).run_prune();
}

}  // namespace tideline::archive
