// Converts the epochs of an old log, and writes them as a log of the current version.
#pragma once

#include <deque>
#include <map>

#include "model/topology.h"
#include "ports/log.h"
#include "storage/migration/legacy/log_reader.h"
#include "storage/migration/legacy/manifest.h"

namespace tideline {

// Returns the longest suffix of `epochs` that can be unpacked, from the checkpoint of `manifest` or from an
// epoch that restarts the packing. `manifest` is empty if the store has no intact checkpoint. The results are
// not packed, so each depends only on its own records. Throws StorageError if an epoch that continues the
// checkpoint is malformed.
std::deque<Epoch> convert_epochs(std::deque<legacy::Epoch> epochs, const legacy::Manifest& manifest,
                                 const Topology& topology, ShardId shard);

struct ConvertedShardLog {
  VoteState vote_state;
  // As in legacy::ShardLog.
  legacy::LogPosition last_epoch;
  std::deque<Epoch> epochs;

  // Drops the oldest epochs until those up to `checkpoint_index` have at most `max_bytes`.
  void trim_checkpointed_epochs(EpochIndex checkpoint_index, size_t max_bytes);
};

struct ConvertedLog {
  std::map<ShardId, ConvertedShardLog> shards;
  LogSequence sequence = 0;

  // Returns an upper bound of the size of the segments.
  uint64_t estimate_disk_bytes() const;
  // Writes durable segments, numbered from `first_number`. Throws StorageError.
  void write_segments(FileSystem& file_system, const Path& directory, const FileOwner& owner,
                      uint64_t first_number) const;
};

}  // namespace tideline
