// Reads and writes the objects of one cluster's archive.
#pragma once

#include <atomic>
#include <bitset>
#include <functional>
#include <mutex>

#include "archive/format/envelope.h"
#include "archive/format/objects.h"
#include "archive/store/object_store.h"

namespace tideline::archive {

struct ArchiveLocation {
  std::string url;
  std::optional<EncryptionKey> key;
  StoreOptions store_options;
};

// Archive::list_logs for one shard.
using LogLister = std::function<std::vector<LogName>(EpochIndex min_last_index, size_t max_count)>;

// Thread-safe. A read throws DamagedObjectError unless the object exists, is intact and is of this cluster.
class Archive {
 public:
  enum class IfMissing : uint8_t { kCreate, kFail };

  // Returns none until a node has given the cluster's topology. That of a cluster file may have other routes.
  using ShardMapSource = std::function<std::optional<ShardMap>()>;

  // Opens an existing archive.
  explicit Archive(const ArchiveLocation& location);
  // Creates the archive unless it exists. Refuses that of another cluster.
  Archive(const ArchiveLocation& location, const std::string& cluster_id, const Topology& topology);
  // Does no I/O. Every access calls open_archive first.
  Archive(const ArchiveLocation& location, const std::string& cluster_id, ShardMapSource find_shard_map,
          IfMissing if_missing);

  // Does no I/O once it has succeeded. Throws ForeignArchiveError for the archive of another cluster, and
  // UnavailableError if it cannot create the archive for lack of the shard map.
  void open_archive() const;
  // Throws if the archive has been deleted since it was opened, or replaced by one of another key or cluster.
  // Every write calls it first.
  void check_identity() const;
  bool is_open() const { return is_open_; }

  const ArchiveLocation& get_location() const { return location_; }
  const std::string& get_cluster_id() const { return cluster_id_; }
  const ShardMap& get_shard_map() const;
  ObjectStore& get_store() const;
  // Counts the writes of this instance.
  uint64_t get_written_bytes() const { return written_bytes_; }

  // Returns the first `max_count` objects that end at or after `min_last_index`, ordered by last_index.
  std::vector<LogName> list_logs(ShardId shard, EpochIndex min_last_index = 0,
                                 size_t max_count = SIZE_MAX) const;
  LogLister make_log_lister(ShardId shard) const { return std::bind_front(&Archive::list_logs, this, shard); }
  std::optional<LogName> find_last_log(ShardId shard) const;
  LogObject read_log(const LogName& name) const;
  void write_log(const LogObject& log);

  // Indexed by ShardId. Returns zeros if the object kPrunedName is missing or damaged.
  std::vector<EpochIndex> read_pruned_indexes() const;

  // Ordered by index.
  std::vector<BaseName> list_bases(ShardId shard) const;
  BaseObject read_base(const BaseName& name) const;
  // Returns none if there is no base, or if the last one is damaged.
  std::optional<BaseObject> read_last_base(ShardId shard) const;
  // Its tables must have been written.
  void write_base(const BaseObject& base);

  // Ordered by child.
  std::vector<SplitName> list_splits() const;
  // Does nothing if this instance has written it.
  void write_split(const SplitName& split);
  // Includes the children of splits.
  size_t count_shards() const;

  std::vector<ObjectInfo> list_tables() const;
  // Returns none unless the table's object exists, has the right size and is online.
  std::optional<ObjectInfo> find_table(const TableInfo& table) const;
  // True if `object` has the size of `table`, and is online.
  bool is_usable_table(const ObjectInfo& object, const TableInfo& table) const;
  std::string read_table(const TableInfo& table) const;

  // `prefix` is kBackupPrefix or kUnusedPrefix. The result is ascending.
  std::vector<uint64_t> list_clocks(const std::string& prefix) const;

  std::string read_payload(const std::string& name) const;
  // Returns none where read_payload would throw DamagedObjectError.
  std::optional<std::string> find_payload(const std::string& name) const;
  void write_payload(const std::string& name, std::string payload);

 private:
  struct ClusterObject {
    std::string cluster_id;
    ShardMap shard_map;
  };

  ClusterObject decode_cluster(std::string bytes) const;
  // Returns none if there is no archive at the location.
  std::optional<ClusterObject> read_cluster() const;
  ClusterObject read_or_create_cluster() const;

  const ArchiveLocation location_;
  const std::unique_ptr<ObjectStore> store_;
  std::string cluster_id_;
  const ShardMapSource find_shard_map_;
  const IfMissing if_missing_ = IfMissing::kFail;
  mutable std::once_flag open_flag_;
  // Constant once is_open_ is set.
  mutable ShardMap shard_map_;
  mutable std::atomic<bool> is_open_ = false;
  // Set once shard_map_ has been compared with the cluster's.
  mutable std::atomic<bool> is_verified_ = false;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::mutex split_mutex_;
  // Indexed by the child.
  std::bitset<kMaxShardCount> written_splits_;
};

}  // namespace tideline::archive
