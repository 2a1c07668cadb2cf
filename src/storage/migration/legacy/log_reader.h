// Recovers a log of data directory versions 2 to 4 into memory, without changing it.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "storage/migration/legacy/log_format.h"

namespace tideline::legacy {

struct Epoch {
  LogPosition position;
  std::string payload;
};

struct ShardLog {
  // It has VoteState::kDamaged if the end of the log is lost.
  VoteState vote_state;
  // The term is 0 if it is unknown.
  LogPosition last_epoch;
  // The segments have the consecutive epochs from this index to last_epoch.
  EpochIndex first_index = 1;
  // A suffix of those epochs, which includes all after the checkpoint. If last_epoch.index is 0, they are
  // discarded epochs, which a peer may lack.
  std::deque<Epoch> epochs;
};

struct Log {
  std::map<ShardId, ShardLog> shards;
  uint64_t sequence = 0;
  // The salts of the replayed segments.
  std::vector<uint64_t> salts;
};

struct LogReadOptions {
  // Has an entry for each replica.
  std::map<ShardId, EpochIndex> checkpoint_indexes;
  // The limit of each shard's epochs in the result that its checkpoint covers.
  size_t max_checkpointed_bytes = 0;
  // The number of a segment in which the previous process found corruption, or 0.
  uint64_t corrupt_segment_number = 0;
};

// Methods throw StorageError, and refuse a segment of another node.
class LogReader {
 public:
  // `segment_numbers` is in ascending order.
  LogReader(FileSystem& file_system, Path directory, std::vector<uint64_t> segment_numbers, OwnerCheck owner)
      : file_system_(file_system),
        directory_(std::move(directory)),
        segment_numbers_(std::move(segment_numbers)),
        owner_(std::move(owner)) {}

  // Returns 0 if the last segment is damaged or has no start id.
  uint64_t read_last_start_id() const;
  // Drops a torn last frame. Damage before the last segment loses the epochs up to it.
  Log read_log(const LogReadOptions& options) const;

 private:
  struct Segment;
  class Replay;

  // Returns false if the header is damaged or belongs to another incarnation of the directory.
  bool load_segment(uint64_t number, Segment& segment) const;

  FileSystem& file_system_;
  const Path directory_;
  const std::vector<uint64_t> segment_numbers_;
  const OwnerCheck owner_;
};

// Returns true if the local witness `witness_name` shows that `log` lacks a sync.
bool is_log_rolled_back(const std::string& witness_name, const Log& log);

}  // namespace tideline::legacy
