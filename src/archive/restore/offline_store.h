// The store of one shard outside a node. It has the same files, and compacts in the same way.
#pragma once

#include "archive/format/archive.h"
#include "archive/progress.h"
#include "storage/store/version_set.h"

namespace tideline::archive {

// The inverse of write_stored_key. The result points into `stored_key`.
RowKey decode_stored_key(Tree tree, std::string_view stored_key);

// Writes the table files of `manifest` to `directory`, and syncs them.
void download_tables(const Archive& archive, const Manifest& manifest, const Path& directory,
                     Progress& progress);

class OfflineStore {
 public:
  static constexpr size_t kDefaultBufferBytes = size_t{64} << 20;

  // `directory` has the tables of `manifest`. The store keeps the manifest's checkpoint, whatever is written.
  OfflineStore(const Path& directory, const FileOwner& owner, const Manifest& manifest,
               size_t max_buffer_bytes = kDefaultBufferBytes);
  ~OfflineStore() { stop_compactions(); }

  // Thread-safe, if no two threads write one key.
  void write_row(const RowKey& key, const Value& value);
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
  const std::shared_ptr<const Checkpoint> checkpoint_;
  std::mutex flush_mutex_;
  std::mutex buffer_mutex_;
  std::unique_ptr<WriteBuffer> buffer_;
};

}  // namespace tideline::archive
