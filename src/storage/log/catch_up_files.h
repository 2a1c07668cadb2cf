// Epochs that another copy of a shard still lacks, but whose log segments have been recycled. Each shard has
// its own files, so a catch-up reads sequentially, and memory holds one entry for each file. A start does not
// read them.
//
// Checkpoints cover all of these epochs, so the files are not synced, and damage costs only a snapshot.
// Methods are thread-safe, and throw StorageError.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "storage/log/log_format.h"

namespace tideline {

class CatchUpFiles {
 public:
  // A file ends with the first frame that reaches `file_bytes`.
  CatchUpFiles(FileSystem& file_system, Path directory, const FileOwner& owner, uint64_t file_bytes);

  // Removes all such files of a log that is not open.
  static void remove_all_files(const Path& directory);

  // `records` are the encoded LogRecords of the epochs from `first_index` to `last_index`.
  void append_records(ShardId shard, EpochIndex first_index, EpochIndex last_index, std::string_view records);
  // Returns at least one epoch and then up to `max_bytes`, or none if no intact file has `first_index`.
  std::vector<Epoch> read_epochs(ShardId shard, EpochIndex first_index, size_t max_bytes);
  // Removes the files that end before `index`. The last file counts as endless, unless `index` is UINT64_MAX.
  // The caller syncs the directory. Returns true if it has removed one.
  bool remove_files_before(ShardId shard, EpochIndex index);

  struct Extent {
    EpochIndex first_index = 0;
    uint64_t byte_count = 0;
  };
  // Has the shards that have files.
  std::map<ShardId, Extent> list_extents() const;
  uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  struct FramePosition {
    EpochIndex first_index = 0;
    uint64_t offset = 0;
  };
  struct FileState {
    uint64_t byte_count = 0;
    // 0 in a file of an earlier start, which may end with a torn frame.
    EpochIndex next_index = 0;
    // Where the last read ended.
    FramePosition read_position;
  };
  // By first index.
  using FileMap = std::map<EpochIndex, FileState>;

  Path get_path(ShardId shard, EpochIndex first_index) const;
  uint64_t compute_salt(ShardId shard, EpochIndex first_index) const;
  // Needs mutex_.
  void read_file(ShardId shard, FileMap::value_type& file, EpochIndex first_index, size_t max_bytes,
                 std::vector<Epoch>& epochs);

  FileSystem& file_system_;
  const Path directory_;
  const uint64_t directory_incarnation_;
  const uint64_t file_bytes_;
  std::atomic<uint64_t> total_bytes_ = 0;
  // Held during reads and writes.
  mutable std::mutex mutex_;
  std::map<ShardId, FileMap> files_;
};

}  // namespace tideline
