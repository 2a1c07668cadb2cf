// The files of one store. Flushes, compactions and snapshots each replace its Version by writing the
// manifest. Methods are thread-safe. Those that use the disk throw StorageError, and workers must not call
// them.
#pragma once

#include <functional>
#include <mutex>

#include "storage/buffer/write_buffer.h"
#include "storage/store/compaction_planner.h"
#include "storage/store/compaction_space.h"
#include "storage/store/merge_claims.h"
#include "storage/store/purge.h"
#include "storage/store/purge_blockers.h"
#include "storage/store/version.h"
#include "storage/table/table_writer.h"

namespace tideline {

// Read and write the encoded Manifest of the store in `directory`. Its file also names the owner, the
// store and the start. A manifest of another start than the log's is corrupt, because a restore may have
// discarded the epochs that it covers.
std::optional<std::string> read_manifest_file(const StoreContext& context, const Path& directory,
                                              std::vector<uint64_t>* stored_start_ids = nullptr);
void write_manifest_file(const StoreContext& context, const Path& directory, const absl::Cord& manifest);
// Returns the manifest of the store in `directory`, which is then durable, without writing a file. Returns
// none if the store is damaged.
std::optional<Manifest> read_durable_manifest(const StoreContext& context, const Path& directory);
// Removes an unfinished manifest in `directory`, and the tables that the durable `manifest` does not name.
// The store must not be open.
void remove_unreferenced_files(const Path& directory, const Manifest& manifest);

class VersionSet {
 public:
  // Recovers `directory`, which may be missing, and removes the tables that its manifest does not name.
  // `on_published` receives every later Version, in order. `jitter` staggers the compactions of stores.
  VersionSet(StoreContext& context, Path directory, size_t jitter,
             std::function<void(const Version&)> on_published);
  ~VersionSet();

  // These five do not block.
  std::shared_ptr<const Version> get_version() const;
  void set_read_mode(StoreReadMode mode) { read_mode_ = mode; }
  // Reports the use of the store since the last call. Returns true if refresh_version should follow.
  bool record_usage(bool is_idle, uint64_t skipped_tombstone_count);
  const Path& get_directory() const { return directory_; }
  const std::shared_ptr<PurgeBlockers>& get_purge_blockers() const { return purge_blockers_; }

  // Returns the current Version with its encoded manifest.
  std::pair<std::shared_ptr<const Version>, std::string> read_manifest() const;

  void ensure_directory();
  // Adds the rows of `buffer`, and commits them with `checkpoint`, `horizons` and `ownership` after
  // `before_commit` has returned. `on_tables_synced` gets the Version ahead of its manifest. One thread at a
  // time may call this or install_snapshot.
  void flush_buffer(const WriteBuffer& buffer, std::shared_ptr<const Checkpoint> checkpoint,
                    std::shared_ptr<const Horizons> horizons, std::shared_ptr<const StoreOwnership> ownership,
                    absl::FunctionRef<void()> before_commit,
                    const std::function<void(const Version&)>& on_tables_synced = {});
  // Replaces everything. `get_table` returns a synced table in the directory for each entry of `manifest`.
  void install_snapshot(const Manifest& manifest,
                        absl::FunctionRef<std::shared_ptr<Table>(const TableInfo&)> get_table);
  // Loads or releases filters after set_read_mode, and starts the compactions that are due.
  void refresh_version();
  // Raises Version::purged_scope towards `log_scope`, which the node's log has been purged of, as far as the
  // tables have been purged, their predecessors removed, and earlier pins released.
  void complete_purge(const PurgeScope& log_scope);
  // Reads the manifest and the tables from the disk. Passes the size of each read of a table to `on_read`.
  void verify_files(absl::FunctionRef<void(size_t)> on_read) const;

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::seconds kMinExpiryRetryDelay{5};

  // The compactions of one family: merges, or one expiry, or one purge. The fields that are not atomic need
  // commit_mutex_.
  struct FamilyState {
    CompactionPlanner planner;
    MergeClaims merges;
    // An expiry or a purge is running.
    bool is_rewriting = false;
    bool is_expiry_queued = false;
    bool is_purge_queued = false;
    // A kTieringMerge is due, so a running purge or expiry yields.
    std::atomic<bool> is_merge_due = false;
    // A running purge yields to this too.
    std::atomic<bool> is_expiry_due = false;
    // An expiry has lacked disk space, and waits until then.
    Clock::time_point next_expiry_time{};
    // The tables have no data that had expired when this purge was requested.
    PurgeScope expired_scope{};
    // As last reported to the pacer.
    ptrdiff_t overdue_run_count = 0;
    // A scan does not know the family of a tombstone, so each counts for both families of items.
    std::atomic<uint64_t> skipped_tombstone_count = 0;
  };

  // version_set_compaction.cc defines this group. The first two need commit_mutex_.
  void schedule_compaction(Version& version, Family family);
  // Plans for the runs that a merge of `size` may take.
  CompactionPlan plan_compaction(const Version& version, Family family, CompactionSpace& space,
                                 MergeSize size = kLargeMerge);
  GarbageSummary summarize_garbage(const Version& version, Family family) const;
  void merge_family(Family family, MergeSize size);
  void purge_family(Family family);
  // Also drops the foreign rows. Commits nothing if snapshot_count_ is no longer `snapshot_count`.
  TableRewrite rewrite_table(Family family, uint64_t snapshot_count, const Table& table, RowCursor& live_rows,
                             uint64_t estimated_bytes);

  // version_set_expiry.cc defines this group. All but the first need commit_mutex_.
  // Rewrites the tables with overdue data or foreign rows, one at a time.
  void expire_family(Family family);
  // Removes the tables whose rows have all expired, without reading them, and returns them.
  std::vector<std::shared_ptr<Table>> drop_expired_tables(Version& version);
  TableList list_expiring_tables(const Version& version, Family family) const;
  PurgeScope get_purged_table_scope() const;

  RunWriteOptions get_write_options(Family family, CompactionPacer* pacer,
                                    std::shared_ptr<const Horizons> horizons) const {
    return {family, read_mode_ != StoreReadMode::kNone, pacer, std::move(horizons)};
  }
  // These need commit_mutex_.
  void reset_purges(const PurgeScope& purged_scope);
  void ensure_marker();
  absl::Cord encode_complete_manifest(const Version& version) const;
  void commit_version(Version version);
  void publish_version(Version version);
  void update_filters(Version& version);

  StoreContext& context_;
  const Path directory_;
  const std::function<void(const Version&)> on_published_;
  std::atomic<StoreReadMode> read_mode_ = StoreReadMode::kNone;
  std::atomic<bool> is_idle_ = false;
  // A compaction has lacked disk space since the last record_usage.
  std::atomic<bool> has_deferred_compaction_ = false;
  // Only record_usage uses it.
  std::chrono::steady_clock::time_point next_refresh_time_;
  bool has_directory_ = false;
  // A commit writes the next manifest beside the current one, so a compaction leaves this much free.
  std::atomic<uint64_t> manifest_bytes_ = 0;

  // Held from reading the current Version until its successor is published.
  mutable std::mutex commit_mutex_;
  bool has_marker_ = false;
  std::atomic<bool> is_filter_load_queued_ = false;
  std::array<FamilyState, kFamilyCount> families_;
  // Table::get_file_token of the obsolete tables whose files may still exist.
  using FileTokens = std::vector<std::weak_ptr<const void>>;
  FileTokens obsolete_files_;
  // A purge that is complete once `files` are gone.
  struct PendingPurge {
    PurgeScope scope;
    FileTokens files;
  } pending_purge_;
  const std::shared_ptr<PurgeBlockers> purge_blockers_ = std::make_shared<PurgeBlockers>();
  // The number of installed snapshots. Each invalidates the running compactions.
  std::atomic<uint64_t> snapshot_count_ = 0;
  mutable std::mutex version_mutex_;
  std::shared_ptr<const Version> version_;
};

}  // namespace tideline
