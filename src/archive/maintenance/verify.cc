#include "archive/maintenance/verify.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "archive/archive_error.h"
#include "archive/format/base_checks.h"
#include "archive/log/archive_source.h"
#include "archive/restore/offline_store.h"
#include "archive/restore/replay.h"
#include "archive/tasks.h"
#include "storage/io/checksum.h"
#include "storage/store/foreign_rows.h"

namespace tideline::archive {
namespace {

// After a purge, a prune deletes such a base last, and it may have been interrupted.
bool has_lost_log_to_prune(const ShardCatalog& shard, const BaseName& base, EpochIndex pruned_index) {
  return base.index < pruned_index && shard.find_resolved_clock(base) == 0;
}

class Verifier {
 public:
  Verifier(const Archive& archive, const Catalog& catalog, const std::optional<Path>& scratch_directory)
      : archive_(archive),
        catalog_(catalog),
        scratch_directory_(scratch_directory),
        progress_("verifying", catalog.shards.size(), "shards") {}

  VerifyResult run_checks() {
    run_check([&] { select_newest_instant(archive_, catalog_); });
    for (const uint64_t clock : catalog_.backup_clocks) {
      run_check([&] { catalog_.select_bases(clock); },
                [&] { return !has_object(format_clock_name(kBackupPrefix, clock)); });
    }
    const std::vector<EpochIndex> pruned_indexes = archive_.read_pruned_indexes();
    run_in_parallel(catalog_.shards.size(), 2 * kTableThreadCount, [&](size_t index) {
      ShardCatalog shard = catalog_.shards[index];
      std::erase_if(shard.bases, [&](const BaseName& base) {
        return has_lost_log_to_prune(shard, base, pruned_indexes[index]);
      });
      check_bases(shard);
      check_logs(shard, pruned_indexes[index]);
      for (size_t base = 1; scratch_directory_ && base < shard.bases.size(); ++base) {
        run_check([&] { compare_bases(shard, shard.bases[base - 1], shard.bases[base]); },
                  [&] { return is_pruned(shard.bases[base - 1]); });
      }
      progress_.finish_item();
    });
    return {object_count_, compared_base_count_, {problems_.begin(), problems_.end()}};
  }

 private:
  // Records the exception of `check` as a problem, unless a prune has deleted its subject since the catalog
  // was listed.
  void run_check(
      absl::FunctionRef<void()> check, absl::FunctionRef<bool()> is_subject_pruned = [] { return false; }) {
    try {
      check();
    } catch (const std::runtime_error& error) {
      if (!is_subject_pruned()) add_problem(error.what());
    }
  }

  void add_problem(const std::string& description) {
    const std::lock_guard lock(mutex_);
    problems_.insert(description);
  }

  bool has_object(const std::string& name) const {
    return archive_.get_store().find_object(name).has_value();
  }

  bool is_pruned(const BaseName& base) const {
    const std::vector<BaseName> bases = archive_.list_bases(base.shard);
    // A prune deletes the oldest bases, in any order, and never the newest.
    if (!has_object(base.format_name())) return !bases.empty() && bases.back().index > base.index;
    const EpochIndex pruned_index = archive_.read_pruned_indexes()[base.shard];
    return base.index < pruned_index &&
           has_lost_log_to_prune({bases, archive_.list_logs(base.shard, base.index)}, base, pruned_index);
  }

  bool is_pruned(const LogName& log) const {
    return log.last_index <= archive_.read_pruned_indexes()[log.shard] && !has_object(log.format_name());
  }

  void check_bases(const ShardCatalog& shard) {
    // By name. The cause is empty for an intact table.
    std::map<std::string, std::string> table_errors;
    const auto check_table = [&](const TableInfo& table) -> const std::string& {
      const auto [entry, is_new] = table_errors.try_emplace(format_table_name(table));
      if (!is_new) return entry->second;
      ++object_count_;
      try {
        progress_.add_bytes(archive_.read_table(table).size());
      } catch (const std::runtime_error& error) {
        entry->second = error.what();
      }
      return entry->second;
    };
    for (const BaseName& name : shard.bases) {
      ++object_count_;
      const auto check_base = [&] {
        const Manifest manifest = archive_.read_base(name).manifest;
        std::vector<std::string> errors;
        visit_table_infos(manifest, [&](const TableInfo& table) {
          if (const std::string& error = check_table(table); !error.empty()) errors.push_back(error);
        });
        if (!errors.empty()) {
          if (is_pruned(name)) return;
          for (const std::string& error : errors) add_problem(error);
          throw_error("the archive's object {:?} needs a damaged or missing table", name.format_name());
        }
        const LogCursor cursor(manifest.index, manifest.metadata);
        // The source compares the history of the base with that of the log.
        if (shard.find_resolved_clock(name) > 0)
          ArchiveSource(archive_, shard.logs).read_epochs(cursor.get_last_epoch());
      };
      run_check(check_base, [&] { return is_pruned(name); });
    }
  }

  void check_logs(const ShardCatalog& shard, EpochIndex pruned_index) {
    std::map<Term, TermId> term_ids;
    const bool is_inherited = shard.origin && catalog_.find_inherited_base(shard.origin->child);
    const EpochIndex first_needed_index = shard.bases.empty() || is_inherited ? 0 : shard.bases.front().index;
    for (const LogName& name : shard.logs) {
      // No restore needs it, and a prune may be deleting it.
      if (name.last_index <= first_needed_index) continue;
      ++object_count_;
      const auto check_log = [&] {
        const LogObject log = archive_.read_log(name);
        check_epochs(log, term_ids);
        const bool needs_previous_epoch =
            !log.follows_gap && !shard.bases.empty() &&
            name.first_index > std::max(shard.bases.front().index, pruned_index) + 1;
        if (needs_previous_epoch &&
            std::ranges::binary_search(shard.log_ranges, name.first_index, {}, &LogName::first_index))
          throw_error("the archive is incomplete: the log object before {:?} is missing", name.format_name());
      };
      run_check(check_log, [&] { return is_pruned(name); });
    }
  }

  void check_epochs(const LogObject& log, std::map<Term, TermId>& term_ids) {
    LogCursor cursor(log.name.first_index - 1, log.metadata);
    size_t byte_count = 0;
    for (const Epoch& epoch : log.epochs) {
      cursor.apply_epoch(epoch);
      byte_count += epoch.payload->size();
      const TermId term_id = cursor.get_last_epoch().term_id;
      if (term_ids.try_emplace(epoch.term, term_id).first->second != term_id)
        throw_error("the archive's object {:?} is from another history of its shard than the earlier ones",
                    log.name.format_name());
    }
    progress_.add_bytes(byte_count);
    catalog_.check_splits(cursor.get_ownership(), /*clock=*/UINT64_MAX);
    if (cursor.compute_resolved_clock() != log.name.resolved_clock)
      throw_error("the archive's object {:?} does not resolve the clock in its name", log.name.format_name());
  }

  void compare_bases(const ShardCatalog& shard, const BaseName& older, const BaseName& newer) {
    const auto connects_bases = [&](const LogName& range) {
      return range.first_index <= older.index + 1 && range.last_index >= newer.index;
    };
    if (std::ranges::none_of(shard.log_ranges, connects_bases)) return;
    if (compute_digest(shard, older, newer.index) != compute_digest(shard, newer, newer.index))
      throw_error("the rows of {:?} differ from those of {:?} and the log between them", newer.format_name(),
                  older.format_name());
    ++compared_base_count_;
  }

  // Returns a digest of the rows of `base` after the epochs up to `index`.
  uint64_t compute_digest(const ShardCatalog& shard, const BaseName& base, EpochIndex index) {
    const Path directory = *scratch_directory_ / fmt::format("tideline-verify-{:016x}", generate_unique_id());
    const absl::Cleanup remove_directory = [&] {
      std::error_code ignored_error;
      std::filesystem::remove_all(directory, ignored_error);
    };
    const Manifest manifest = archive_.read_base(base).manifest;
    download_tables(archive_, manifest, directory, progress_);
    OfflineStore store(directory, FileOwner(), manifest);
    LogCursor cursor(manifest.index, manifest.metadata);
    ArchiveSource source(archive_, shard.logs);
    replay_to_index(cursor, source, index, [&](const RowKey& key, const Value& value, const RowVersion&) {
      store.write_row(key, value, cursor.get_horizons());
    });
    store.set_horizons(cursor.get_horizons());
    uint64_t digest = 0;
    const PartitionSet partitions = cursor.get_ownership().compute_partitions();
    store.visit_rows([&](Tree tree, std::string_view key, std::string_view value) {
      if (is_owned_row(partitions, tree, key)) digest = hash_bytes(value, hash_bytes(key, digest + tree));
    });
    return digest;
  }

  const Archive& archive_;
  const Catalog& catalog_;
  const std::optional<Path>& scratch_directory_;
  Progress progress_;
  std::atomic<size_t> object_count_ = 0;
  std::atomic<size_t> compared_base_count_ = 0;
  std::mutex mutex_;
  std::set<std::string> problems_;
};

}  // namespace

VerifyResult verify_archive(const Archive& archive, const Catalog& catalog,
                            const std::optional<Path>& scratch_directory) {
  return Verifier(archive, catalog, scratch_directory).run_checks();
}

}  // namespace tideline::archive
