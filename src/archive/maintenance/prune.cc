#include "archive/maintenance/prune.h"

#include <map>
#include <set>
#include <span>

#include "archive/archive_error.h"
#include "archive/backup/base_upload.h"
#include "archive/format/catalog.h"
#include "archive/progress.h"
#include "archive/tasks.h"

namespace tideline::archive {
namespace {

class Pruner {
 public:
  Pruner(Archive& archive, const PruneOptions& options) : archive_(archive), options_(options) {}

  PruneResult run_prune() {
    // The first review records that the tables of the old bases were in use until now.
    review_tables(options_.now - Duration(1));
    if (remove_old_instants()) review_tables(options_.now);
    std::vector<std::string> temporary_names;
    for (const ObjectInfo& object : archive_.get_store().list_objects(kTemporaryPrefix)) {
      if (is_past_grace_period(object.modification_time)) temporary_names.push_back(object.name);
    }
    remove_objects(temporary_names);
    return result_;
  }

 private:
  bool is_past_grace_period(Duration time) const { return options_.now - time >= kTableGracePeriod; }

  void remove_objects(const std::vector<std::string>& names) {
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
    const Catalog catalog = Catalog::from_archive(archive_);
    const std::vector<ClockInterval> intervals = catalog.list_restorable_intervals();
    if (intervals.empty()) return false;
    // The period ends at the newest instant, so that a wrong date on this machine deletes nothing.
    const uint64_t cutoff_clock =
        std::max(Duration(intervals.back().last_clock) - options_.keep_period, Duration(0)).count();
    const auto interval = std::ranges::lower_bound(intervals, cutoff_clock, {}, &ClockInterval::last_clock);
    const uint64_t oldest_clock = std::max(cutoff_clock, interval->first_clock);

    std::vector<std::string> bases;
    std::vector<std::string> logs;
    uint64_t max_base_clock = 0;
    // A shard that is restored from an ancestor, or does not exist yet, needs all of its objects.
    std::map<ShardId, EpochIndex> oldest_indexes;
    for (const auto& [shard, base] : catalog.select_bases(oldest_clock)) {
      max_base_clock = std::max(max_base_clock, base.clock);
      for (ShardId child = shard; child != base.shard; child = catalog.shards[child].origin.value().parent)
        oldest_indexes[child] = 0;
      EpochIndex& index = oldest_indexes.try_emplace(base.shard, base.index).first->second;
      index = std::min(index, base.index);
    }
    for (const auto& [shard, oldest_index] : oldest_indexes) {
      for (const BaseName& base : catalog.shards[shard].bases) {
        if (base.index < oldest_index) bases.push_back(base.format_name());
      }
      for (const LogName& log : catalog.shards[shard].logs) {
        if (log.last_index <= oldest_index && log.resolved_clock < cutoff_clock)
          logs.push_back(log.format_name());
      }
    }
    std::vector<std::string> backups;
    for (const uint64_t clock : catalog.backup_clocks) {
      if (clock <= max_base_clock) backups.push_back(format_clock_name(kBackupPrefix, clock));
    }
    // In this order, no remaining object depends on a deleted one.
    for (const auto* names : {&backups, &bases, &logs}) remove_objects(*names);
    return !bases.empty();
  }

  std::vector<ObjectInfo> list_unused_tables() const {
    std::vector<ObjectInfo> tables = archive_.list_tables();
    std::mutex mutex;
    std::set<std::string> used_names;
    run_in_parallel(archive_.count_shards(), kRequestThreadCount, [&](size_t shard) {
      for (const BaseName& name : archive_.list_bases(static_cast<ShardId>(shard))) {
        const BaseObject base = archive_.read_base(name);
        const std::lock_guard lock(mutex);
        visit_table_infos(base.manifest,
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
      if (!decode(archive_.read_payload(name), tables))
        throw_error("the archive's object {:?} is malformed", name);
      if (intersection)
        std::erase_if(tables, [&](const std::string& table) { return !intersection->contains(table); });
      intersection.emplace(tables.begin(), tables.end());
    }
    return intersection.value_or(std::set<std::string>());
  }

  // Deletes the tables that every review of a whole grace period has found unused, and that nobody has
  // written in it. Lists the other unused ones under `time`.
  void review_tables(Duration time) {
    const std::vector<uint64_t> list_times = archive_.list_clocks(kUnusedPrefix);
    std::vector<std::string> expired_lists;
    for (const uint64_t list_time : list_times) {
      if (is_past_grace_period(Duration(list_time)))
        expired_lists.push_back(format_clock_name(kUnusedPrefix, list_time));
    }
    std::set<std::string> expired_tables;
    if (!expired_lists.empty())
      expired_tables = intersect_lists(std::span(list_times).subspan(expired_lists.size() - 1));

    std::vector<std::string> removed_tables;
    std::vector<std::string> kept_tables;
    for (const ObjectInfo& table : list_unused_tables()) {
      const bool is_expired =
          expired_tables.contains(table.name) && is_past_grace_period(table.modification_time);
      (is_expired ? removed_tables : kept_tables).push_back(table.name);
    }
    if (!kept_tables.empty() || !list_times.empty())
      archive_.write_payload(format_clock_name(kUnusedPrefix, time.count()), encode(kept_tables));
    result_.unused_table_count = kept_tables.size();
    remove_objects(removed_tables);
    for (const std::string& name : expired_lists) archive_.get_store().remove_object(name);
  }

  Archive& archive_;
  const PruneOptions& options_;
  PruneResult result_;
};

}  // namespace

PruneResult prune_archive(Archive& archive, const PruneOptions& options) {
  return Pruner(archive, options).run_prune();
}

}  // namespace tideline::archive
