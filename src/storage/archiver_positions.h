// How far the archivers have saved the logs of a node's shards, so that a purge does not remove what they
// lack.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

#include "base/cluster_version.h"
#include "model/ids.h"
#include "ports/log.h"

namespace tideline {

// Thread-safe.
class ArchiverPositions {
 public:
  // Per shard. A further archive replaces the one with the lowest index.
  static constexpr size_t kMaxArchiveCount = 8;

  struct Key {
    ShardId shard = 0;
    uint64_t archive_id = 0;

    auto operator<=>(const Key&) const = default;
  };
  // The last saved epoch. It is 0 until the first report after a restart or a split.
  using Indexes = std::map<Key, EpochIndex>;

  // One archiver's copy suffices for an archive, so the highest index counts.
  void record_index(const Key& key, EpochIndex last_index);
  // The archivers of `parent` will copy its `child` too, although they may be absent at the split.
  void add_child(ShardId parent, ShardId child);
  void remove_index(const Key& key);
  Indexes list_indexes() const;

  // Nodes may restart while the archivers are absent, so a file in `directory` has the keys. One thread calls
  // it periodically. The first call reads that file, and from kVersion6 on, each writes it if it is outdated.
  void sync_file(const std::filesystem::path& directory, ClusterVersion active_version);

 private:
  mutable std::mutex mutex_;
  Indexes indexes_;
  // The content of the file. Only sync_file uses it.
  std::optional<std::string> saved_text_;
};

}  // namespace tideline
