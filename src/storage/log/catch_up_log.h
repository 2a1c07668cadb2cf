// Decides which epochs outlive their log segments, and moves them to CatchUpFiles. They are needed by a
// reader that has recently asked for earlier ones, by a copy that is absent, or by an archive that is within
// the log's retention.
//
// Methods are thread-safe. Those that use the disk throw StorageError.
#pragma once

#include <chrono>
#include <functional>

#include "storage/archiver_positions.h"
#include "storage/log/catch_up_files.h"
#include "storage/log/log_index.h"

namespace tideline {

class CatchUpLog {
 public:
  using Clock = std::chrono::steady_clock;
  // The first epoch that must stay readable, for each shard that has one before its checkpoint.
  using NeededIndexes = std::map<ShardId, EpochIndex>;

  struct Limits {
    // For the files of all shards, while they are being read and while they await an absent copy.
    uint64_t leased_bytes = 0;
    uint64_t awaiting_bytes = 0;
    // Returns the size of a snapshot of `shard`. An absent copy is better served by that than by more epochs.
    std::function<uint64_t(ShardId shard)> get_snapshot_bytes;
    // The part of the log's retention that the segments do not use. Archives get files within it.
    uint64_t archive_bytes = 0;
    ArchiverPositions::Indexes archived_indexes;
    // The purge no longer waits for archivers.
    bool removes_purged_epochs = false;
  };

  // `index` is guarded by `index_mutex`, which the caller of a method does not hold.
  CatchUpLog(FileSystem& file_system, const Path& directory, const FileOwner& owner, uint64_t file_bytes,
             const LogIndex& index, std::mutex& index_mutex);

  // These three do not use the disk. See Log::set_catch_up_index.
  void set_copy_index(ShardId shard, EpochIndex first_index);
  void add_lease(ShardId shard, EpochIndex first_index, Clock::time_point expiry_time);
  uint64_t get_file_bytes() const { return files_.get_total_bytes(); }

  // Returns the copy index of each shard of which a copy lacks a checkpointed epoch that this log still has.
  NeededIndexes list_lagging_copies() const;
  // From now on, absent copies do not keep the epochs that the log has at present.
  void start_purge();
  // True while a file has one of those epochs.
  bool has_purged_epochs() const;
  // True if epoch `index` is one of those, and the files of `shard` begin at or before it.
  bool has_purged_epoch(ShardId shard, EpochIndex index) const;

  // Removes the files that are not needed or exceed `limits`.
  NeededIndexes remove_unneeded_files(const Limits& limits);
  // Copies the epochs from `needed_indexes` on. The segment must stay until it returns.
  void copy_oldest_segment(const NeededIndexes& needed_indexes);
  // Durably removes the files of a shard whose store has been discarded.
  void discard_shard(ShardId shard);
  std::vector<Epoch> read_epochs(ShardId shard, EpochIndex first_index, size_t max_bytes);

 private:
  struct Demand {
    // 0 if no copy is known to lack an epoch.
    EpochIndex copy_index = 0;
    // The last epoch before the last purge.
    EpochIndex purged_index = 0;
    // The expiry time of each first index.
    std::map<EpochIndex, Clock::time_point> leases;

    // Returns the lowest leased index from `min_index` on, or UINT64_MAX.
    EpochIndex find_leased_index(EpochIndex min_index) const;
  };
  // The epochs of a shard that a read may return.
  struct ReadableRange {
    EpochIndex first_index = 0;
    EpochIndex first_segment_index = 0;
    EpochIndex checkpoint_index = 0;
  };

  std::map<ShardId, ReadableRange> list_readable_ranges(
      const std::map<ShardId, CatchUpFiles::Extent>& extents) const;
  // Returns the demands without their expired leases.
  std::map<ShardId, Demand> list_demands();

  FileSystem& file_system_;
  const Path directory_;
  const LogIndex& index_;
  std::mutex& index_mutex_;
  CatchUpFiles files_;
  // Held while files are written or removed.
  std::mutex change_mutex_;
  // Never held during disk operations.
  mutable std::mutex demand_mutex_;
  std::map<ShardId, Demand> demands_;
};

}  // namespace tideline
