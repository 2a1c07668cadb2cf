// The files of one store. Flushes, compactions and snapshots each replace its Version by writing the
// manifest. Methods are thread-safe. Those that use the disk throw StorageError, and workers must not call
// them.
#pragma once

#include <functional>
#include <mutex>

#include "storage/buffer/write_buffer.h"
#include "storage/store/compaction_policy.h"
#include "storage/store/compaction_space.h"
#include "storage/store/garbage_tracking.h"
#include "storage/store/version.h"

namespace tideline {

// Read and write the encoded Manifest of the store in `directory`. Its file also names the owner, the
// store and the start. A manifest of another start than the log's is corrupt, because a restore may have
// discarded the epochs that it covers.
std::optional<std::string> read_manifest_file(const StoreContext& context, const Path& directory);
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

  // These four do not block.
  std::shared_ptr<const Version> get_version() const;
  void set_read_mode(StoreReadMode mode) { read_mode_ = mode; }
  // Reports the use of the store since the last call. Returns true if refresh_version should follow.
  bool record_usage(bool is_idle, uint64_t skipped_tombstone_count);
  const Path& get_directory() const { return directory_; }

  // Returns the current Version with its encoded manifest.
  std::pair<std::shared_ptr<const Version>, std::string> read_manifest() const;

  void ensure_directory();
  // Adds the rows of `buffer`, and commits them with `checkpoint` after `before_commit` has returned. One
  // thread at a time may call this or install_snapshot.
  void flush_buffer(const WriteBuffer& buffer, std::shared_ptr<const Checkpoint> checkpoint,
                    absl::FunctionRef<void()> before_commit);
  // Replaces everything. `get_table` returns a synced table in the directory for each entry of `manifest`.
  void install_snapshot(const Manifest& manifest,
                        absl::FunctionRef<std::shared_ptr<Table>(const TableInfo&)> get_table);
  // Loads or releases filters after set_read_mode, and starts the compactions that are due.
  void refresh_version();
  // Reads the manifest and the tables from the disk. Passes the size of each read of a table to `on_read`.
  void verify_files(absl::FunctionRef<void(size_t)> on_read) const;

 private:
  class RunBuilder;

  // Returns none, and leaves no file, if the rest of the output no longer fits on the volume.
  std::optional<Run> merge_runs(Family family, std::span<const Run> inputs, std::span<const Run> older_runs,
                                CompactionSpace& space);
  // Needs commit_mutex_. The window may be merged only if `space` is then reserved. Otherwise it waits for
  // the volume's other writers.
  RunWindow pick_window(const Version& version, Family family, CompactionSpace& space);
  GarbageSummary summarize_garbage(const Version& version, Family family) const;
  void compact_family(Family family);
  // These need commit_mutex_.
  void ensure_marker();
  absl::Cord encode_complete_manifest(const Version& version) const;
  void commit_version(Version version);
  void publish_version(Version version);
  void assign_filters(Version& version) const;

  StoreContext& context_;
  const Path directory_;
  const size_t jitter_;
  const std::function<void(const Version&)> on_published_;
  std::atomic<StoreReadMode> read_mode_ = StoreReadMode::kNone;
  std::atomic<bool> is_idle_ = false;
  std::atomic<bool> is_identifying_ = false;
  std::atomic<bool> is_rewriting_ = false;
  // A compaction has lacked disk space since the last record_usage.
  std::atomic<bool> has_deferred_compaction_ = false;
  // A scan does not know the family of a tombstone, so each counts for both families of items.
  std::array<std::atomic<uint64_t>, kFamilyCount> skipped_tombstone_counts_{};
  bool has_directory_ = false;
  // A commit writes the next manifest beside the current one, so a compaction leaves this much free.
  std::atomic<uint64_t> manifest_bytes_ = 0;

  // Held from reading the current Version until its successor is published.
  mutable std::mutex commit_mutex_;
  bool has_marker_ = false;
  std::array<bool, kFamilyCount> is_compacting_{};
  std::array<OutputBounds, kFamilyCount> output_bounds_{};
  // The number of installed snapshots. Each invalidates the running compactions.
  uint64_t snapshot_count_ = 0;
  // As last reported to the pacer.
  std::array<ptrdiff_t, kFamilyCount> overdue_run_counts_{};
  mutable std::mutex version_mutex_;
  std::shared_ptr<const Version> version_;
};

}  // namespace tideline
