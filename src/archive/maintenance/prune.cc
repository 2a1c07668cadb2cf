#include "archive/maintenance/prune.h"

#include <set>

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
    remove_old_instants();
    remove_unused_tables();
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

  void remove_old_instants() {
    const Catalog catalog = Catalog::from_archive(archive_);
    const std::vector<ClockInterval> intervals = catalog.list_restorable_intervals();
    if (intervals.empty()) return;
    const uint64_t cutoff_clock = std::max(options_.now - options_.keep_period, Duration(0)).count();
    const auto interval = std::ranges::lower_bound(intervals, cutoff_clock, {}, &ClockInterval::last_clock);
    const uint64_t oldest_clock = interval == intervals.end() ? intervals.back().last_clock
                                                              : std::max(cutoff_clock, interval->first_clock);

    std::vector<std::string> bases;
    std::vector<std::string> logs;
    uint64_t max_base_clock = 0;
    for (const BaseName& oldest_base : catalog.select_bases(oldest_clock)) {
      max_base_clock = std::max(max_base_clock, oldest_base.clock);
      for (const BaseName& base : catalog.shards[oldest_base.shard].bases) {
        if (base.index < oldest_base.index) bases.push_back(base.format_name());
      }
      for (const LogName& log : catalog.shards[oldest_base.shard].logs) {
        if (log.last_index <= oldest_base.index && log.resolved_clock < cutoff_clock)
          logs.push_back(log.format_name());
      }
    }
    std::vector<std::string> backups;
    for (const uint64_t clock : catalog.backup_clocks) {
      if (clock <= max_base_clock && clock < cutoff_clock)
        backups.push_back(format_clock_name(kBackupPrefix, clock));
    }
    // In this order, no remaining object depends on a deleted one.
    for (const auto* names : {&backups, &bases, &logs}) remove_objects(*names);
  }

  std::vector<ObjectInfo> list_unused_tables() const {
    std::vector<ObjectInfo> tables = archive_.list_tables();
    std::mutex mutex;
    std::set<std::string> used_names;
    run_in_parallel(archive_.get_shard_map().shard_count, kRequestThreadCount, [&](size_t shard) {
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

  // A table goes if a prune before the grace period has found it unused too, and nobody has written it since.
  void remove_unused_tables() {
    std::vector<std::string> expired_lists;
    std::set<std::string> expired_tables;
    for (const uint64_t clock : archive_.list_clocks(kUnusedPrefix)) {
      if (!is_past_grace_period(Duration(clock))) break;
      const std::string& name = expired_lists.emplace_back(format_clock_name(kUnusedPrefix, clock));
      std::vector<std::string> tables;
      if (!decode(archive_.read_payload(name), tables))
        throw_error("the archive's object {:?} is malformed", name);
      expired_tables.insert(tables.begin(), tables.end());
    }

    std::vector<std::string> removed_tables;
    std::vector<std::string> kept_tables;
    for (const ObjectInfo& table : list_unused_tables()) {
      const bool is_expired =
          expired_tables.contains(table.name) && is_past_grace_period(table.modification_time);
      (is_expired ? removed_tables : kept_tables).push_back(table.name);
    }
    if (!kept_tables.empty())
      archive_.write_payload(format_clock_name(kUnusedPrefix, options_.now.count()), encode(kept_tables));
    result_.unused_table_count = kept_tables.size();
    remove_objects(removed_tables);
    remove_objects(expired_lists);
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
