// The store of one shard outside a node. It has the same files, and compacts in the same way.
#pragma once

#include "archive/format/archive.h"
#include "archive/progress.h"
#include "storage/store/version_set.h"

namespace tideline::archive {

// The inverse of write_stored_key. The result points into `stored_key`.
RowKey decode_stored_key(Tree tree, std::string_view stored_key);

// Writes the table files of `manifest` to `directory`, and syncs them. A failure leaves none.
void download_tables(const Archive& archive, const Manifest& manifest, const Path& directory,
                     Progress& progress);

class OfflineStore {
 public:
  static constexpr size_t kDefaultBufferBytes = size_t{64} << 20;

  // `directory` has the tables of `manifest`. Writes do not change the manifest's checkpoint.
  OfflineStore(const Path& directory, const FileOwner& owner, const Manifest& manifest,
               size_t max_buffer_bytes = kDefaultBufferBytes);
  ~OfflineStore() { stop_compactions(); }

  // Thread-safe, if no two threads write one key.
  void write_row(const RowKey& key, const Value& value);
  // For one thread that replays a log: first adopts the log's `horizons`, which may hide an earlier row of
  // `key`.
  void write_row(const RowKey& key, const Value& value, const Horizons& horizons) {
    if (horizons.clock != std::exchange(replayed_horizon_clock_, horizons.clock)) set_horizons(horizons);
    write_row(key, value);
  }
  // Thread-safe. `horizons` cover those of the manifest. Expired data is omitted from all later results.
  void set_horizons(const Horizons& horizons);
  Horizons get_horizons();
  // Replaces the metadata of the checkpoint.
  void set_metadata(std::string metadata);
  bool has_row(const RowKey& key);
  // Visits the stored keys and the encoded values of the rows that exist, in the order of each tree.
  void visit_rows(absl::FunctionRef<void(Tree, std::string_view key, std::string_view value)> visit);
  // Makes all rows durable, and returns the final manifest. No other call may follow.
  Manifest close_store();

 private:
  // Needs buffer_mutex_, or a single thread.
  std::unique_ptr<WriteBuffer> replace_buffer();
  void flush_buffer(const WriteBuffer& buffer);
  void stop_compactions();
  void check_compactions();

  const size_t max_buffer_bytes_;
  FileSystem file_system_;
  std::mutex error_mutex_;
  std::optional<StorageError> compaction_error_;
  StopSignal stop_signal_;
  StoreContext context_;
  CheckpointScheduler::Member& scheduler_member_;
  std::optional<VersionSet> versions_;
  std::mutex flush_mutex_;
  // These three need flush_mutex_.
  std::shared_ptr<const Checkpoint> checkpoint_;
  std::shared_ptr<const Horizons> horizons_;
  bool has_new_checkpoint_ = false;
  uint64_t replayed_horizon_clock_ = 0;
  std::mutex buffer_mutex_;
  std::unique_ptr<WriteBuffer> buffer_;
};

}  // namespace tideline::archive
