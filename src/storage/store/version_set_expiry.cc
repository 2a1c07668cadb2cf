// Frees the expired data and the foreign rows of a VersionSet, and tracks the purges that operators have
// requested.
#include "storage/store/expiry_filter.h"
#include "storage/store/version_set.h"

namespace tideline {

std::vector<std::shared_ptr<Table>> VersionSet::drop_expired_tables(Version& version) {
  std::vector<std::shared_ptr<Table>> dropped_tables;
  for (const Family family : kFamilies) {
    // A purge finds its runs by their positions.
    if (families_[family].is_rewriting || version.horizons->clock == 0) continue;
    const std::vector<bool> is_merge_input = families_[family].merges.mark_inputs(version.runs[family]);
    for (size_t index = 0; index < is_merge_input.size(); ++index) {
      if (is_merge_input[index]) continue;
      Run& run = version.runs[family][index];
      Run remainder{.sample = run.sample};
      for (const RunTable& entry : run.tables) {
        if (entry.table->get_info().classify_expiry(*version.horizons) == TableExpiry::kAllRows) {
          dropped_tables.push_back(entry.table);
        } else {
          remainder.append_table(entry.table, entry.filter);
        }
      }
      run = std::move(remainder);
    }
    std::erase_if(version.runs[family], [](const Run& run) { return run.tables.empty(); });
  }
  context_.counters.expired_table_count += dropped_tables.size();
  return dropped_tables;
}

TableList VersionSet::list_expiring_tables(const Version& version, Family family) const {
  if (version.horizons->clock == 0 && version.ownership->id == 0) return {};
  const bool is_purging = families_[family].expired_scope < version.horizons->purge;
  TableList tables;
  for (const Run& run : version.runs[family]) {
    for (const RunTable& entry : run.tables) {
      const TableInfo& info = entry.table->get_info();
      if (info.may_have_foreign_rows(*version.ownership) ||
          info.classify_expiry(*version.horizons) >=
              (is_purging ? TableExpiry::kRecent : TableExpiry::kOverdue))
        tables.push_back(entry.table.get());
    }
  }
  return tables;
}

void VersionSet::expire_family(Family family) {
  FamilyState& state = families_[family];
  std::unique_lock lock(commit_mutex_);
  state.is_expiry_queued = false;
  // The end of that compaction queues the expiry again.
  if (state.is_rewriting || !state.merges.is_empty()) return;
  state.is_rewriting = true;
  const std::shared_ptr<const Horizons> horizons = get_version()->horizons;
  // The current Version keeps each of them until it is rewritten, unless a snapshot replaces all.
  std::vector<std::weak_ptr<const Table>> tables;
  for (const Table* table : list_expiring_tables(*get_version(), family))
    tables.push_back(table->weak_from_this());
  const uint64_t initial_snapshot_count = snapshot_count_;
  const Clock::time_point start_time = Clock::now();
  lock.unlock();

  bool lacks_space = false;
  size_t passed_count = 0;
  // One table is rewritten in any case, so that frequent merges cannot starve the expiry.
  for (; passed_count < tables.size() && (passed_count == 0 || !state.is_merge_due); ++passed_count) {
    const std::shared_ptr<const Table> table = tables[passed_count].lock();
    if (table == nullptr || snapshot_count_ != initial_snapshot_count) break;
    // The commit below drops it without a read.
    if (table->get_info().classify_expiry(*horizons) == TableExpiry::kAllRows) continue;
    const std::unique_ptr<RowCursor> rows = make_filtered_cursor(
        make_table_cursor({table.get()}, kAllKeys, /*is_sequential=*/true), get_tree(family), *horizons);
    lacks_space |=
        !rewrite_table(family, initial_snapshot_count, *table, *rows, table->get_info().size).is_committed;
  }

  lock.lock();
  state.is_rewriting = false;
  if (lacks_space) {
    const Clock::time_point now = Clock::now();
    state.next_expiry_time = now + kMinExpiryRetryDelay + PurgeSchedule::kBackoffFactor * (now - start_time);
  } else if (passed_count == tables.size() && snapshot_count_ == initial_snapshot_count) {
    state.expired_scope = std::max(state.expired_scope, horizons->purge);
  }
  if (tables.empty()) return publish_version(*get_version());
  commit_version(*get_version());
}

PurgeScope VersionSet::get_purged_table_scope() const {
  PurgeScope scope = get_version()->horizons->purge;
  for (const Family family : kFamilies) {
    const FamilyState& state = families_[family];
    scope = std::min(scope, state.expired_scope);
    if (family != kRequestFamily)
      scope = std::min(scope, state.planner.get_purge_schedule().get_purged_scope());
  }
  return scope;
}

void VersionSet::complete_purge(const PurgeScope& log_scope) {
  const std::lock_guard lock(commit_mutex_);
  Version version = *get_version();
  if (pending_purge_.scope <= version.purged_scope) {
    const PurgeScope scope = std::min(log_scope, get_purged_table_scope());
    if (scope <= version.purged_scope) return;
    pending_purge_ = {scope, obsolete_files_};
  }
  if (!std::ranges::all_of(pending_purge_.files, &std::weak_ptr<const void>::expired) ||
      purge_blockers_->is_blocked(pending_purge_.scope))
    return;
  version.purged_scope = pending_purge_.scope;
  commit_version(std::move(version));
}

}  // namespace tideline
