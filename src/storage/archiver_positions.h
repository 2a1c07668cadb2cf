// How far the archivers have saved the logs of a node's shards, so that a purge does not remove what they
// lack.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

#include "model/ids.h"
#include "ports/log.h"

namespace tideline {

// Thread-safe.
class ArchiverPositions {
 public:
  // By shard, the last saved epoch. It is 0 until the first report after a restart or a split.
  using Indexes = std::map<ShardId, EpochIndex>;

  // One archiver's copy suffices, so the highest index counts.
  void record_index(ShardId shard, EpochIndex last_index);
  // The archivers of `parent` will copy its `child` too, although they may be absent at the split.
  void add_child(ShardId parent, ShardId child);
  void remove_shard(ShardId shard);
  Indexes list_indexes() const;

  // Nodes may restart while the archivers are absent, so a file in `directory` names the shards that have
  // one. One thread calls it periodically. The first call reads that file, and each writes it if it is
  // outdated.
  void sync_file(const std::filesystem::path& directory);

 private:
  mutable std::mutex mutex_;
  Indexes indexes_;
  // The content of the file. Only sync_file uses it.
  std::optional<std::string> saved_text_;
};

}  // namespace tideline
