#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "storage/io/file_owner.h"
#include "storage/io/storage_error.h"
#include "storage/log/local_witness.h"
#include "storage/mount_markers.h"
#include "storage/node_storage.h"
#include "storage/replica_list.h"

namespace tideline {

constexpr std::string_view kIdentityName = "identity";
constexpr std::string_view kRecordName = "record";
constexpr std::string_view kRecordRole = "the node record";

// Returns the names in `directory`, which may be missing, except those of a newly formatted volume.
std::vector<std::string> list_volume_entries(const Path& directory);

// The file in which the previous process found corruption, if it was one of a store or of the log.
struct ReportedDamage {
  std::optional<ShardId> shard;
  std::optional<uint64_t> segment_number;
};

struct Waiver {
  SiteWaiver scope;
  WaiverToken token;

  TIDELINE_FIELDS(scope, token)
};

// The layout of a node's directory, and its small files: the identity, the node record, the list of replicas,
// the waiver and the corruption marker. Methods throw StorageError.
//
// A missing or empty directory, at any level, may be a volume that is not mounted yet. So only declare_loss
// creates one again, whereas a damaged or missing file is rebuilt automatically.
class DataDirectory {
 public:
  enum class IfMissing : uint8_t { kRefuse, kCreate };

  // Locks the directory.
  DataDirectory(const StorageLocation& location, FileSystem& file_system, IfMissing if_missing);

  // Initializes an empty directory.
  void initialize_contents(std::string_view record);
  // Creates the directories that are missing, so that the next start rebuilds their data. Deletes nothing.
  void declare_loss();
  // Refuses the directory if it has another owner or lacks a subdirectory. Changes nothing.
  void check_contents();
  // Refuses the directory if `stored` is the identity of another node.
  void check_node_identity(const NodeIdentity& stored) const;
  // Refuses the directory if a volume of its last start is not mounted.
  void check_mounts() const;
  // Refuses to declare a loss if there is no `missing_directory` and every volume is mounted.
  void check_loss(const std::optional<Path>& missing_directory) const;
  [[noreturn]] void throw_missing(const Path& path) const;
  // Durably creates the directories of the stores of `shards`, unless they exist.
  void create_store_directories(const std::vector<ShardId>& shards);

  // Checks the contents, repairs the identity and the record, and returns the durable record.
  std::optional<std::string> recover_record();
  // Notes in the log's directory that it is more than what `init` has left under a mount point.
  void mark_log_used();
  void write_record(std::string_view record);
  // Throws corruption if a copy of the identity, the record or the list of replicas is damaged on the disk.
  void verify_files() const;
  // Throws if a copy of one of these is missing.
  void check_files_exist() const;

  // Adds `scope` to the waiver of the next start.
  void write_waiver(const SiteWaiver& scope, const std::string& witness_name);
  // Removes the waiver durably. The result has no sites if there is none.
  Waiver take_waiver();

  // Saves a corruption error for the next start.
  void report_damage(const StorageError& error);
  ReportedDamage read_reported_damage() const;
  void clear_reported_damage();

  // Notes outside the store's volume that it has a checkpoint. Without one, its directory then counts as a
  // mount point without its volume.
  void expect_checkpoint(ShardId shard);
  bool expects_checkpoint(ShardId shard) const { return path_exists(get_expectation_path(shard)); }
  // Empties a store. Its files stay until a leader's snapshot arrives or remove_discarded_store is called,
  // because they may be the last ones if the other replicas are damaged too.
  void discard_store(ShardId shard);
  void remove_discarded_store(ShardId shard);
  bool has_discarded_store(ShardId shard) const;

  // One thread at a time may call this group. Each change of the list is durable.
  // Lists the directory of `shard`, which has no replica, as obsolete, and empties or creates it.
  void prepare_store(ShardId shard);
  // Does that unless it is done, and lets `fill_directory` add files. If that returns true, it lists the
  // replica in the copy of the list that counts, and copy_replica_list must follow. Returns that result.
  bool add_store(ShardId shard, absl::FunctionRef<bool()> fill_directory);
  // Writes the second copy of the list.
  void copy_replica_list();
  // Lists the replica of `shard` as obsolete. Its files stay.
  void remove_store(ShardId shard);
  // Removes one table of an obsolete store, or the rest of one that has none. Returns false if none is left.
  bool remove_obsolete_file();
  // Frees their space at once, and writes nothing.
  void remove_obsolete_tables();

  const Path& get_path() const { return directory_; }
  const FileOwner& get_owner() const { return owner_; }
  // Until the directory's list is read, and in a new directory, these are the topology's desired copies.
  std::vector<ShardId> get_shards() const { return get_replica_list().shards; }
  bool has_replica(ShardId shard) const { return std::ranges::binary_search(get_shards(), shard); }
  // The two directories that have a copy of the identity and of the record. The first copy is written first.
  std::array<Path, 2> get_copy_directories() const { return {directory_ / "data", directory_}; }
  Path get_log_directory() const { return directory_ / "data" / "log"; }
  Path get_store_directory(ShardId shard) const;

 private:
  // Returns none if the file is missing or damaged.
  std::optional<std::string> read_intact_file(const Path& path) const;
  std::optional<std::string> read_record(const Path& directory) const;
  // Refuses another node's directory. Returns none if it has no intact identity and no data.
  std::optional<DirectoryIdentity> read_identity() const;
  // Sets owner_ and replica_list_ from the disk, and returns false if the directory is empty.
  bool load_owner();
  void load_replica_list();
  ReplicaList get_replica_list() const;
  // Writes the first copy only.
  void commit_replica_list(ReplicaList list);
  void set_replica_state(ShardId shard, ReplicaList::State state);
  // Removes the files of an obsolete store durably, and the marker of its checkpoint, which needs a sync.
  void empty_store_directory(ShardId shard);
  void write_identity(const Path& directory);
  Waiver read_waiver() const;
  void check_subdirectories() const;
  MountMarkers get_mount_markers() const;
  std::optional<Path> find_missing_directory() const;
  bool has_log() const;
  // Returns the shards that have no checkpoint, although they are known to have had one.
  std::vector<ShardId> find_missing_checkpoints() const;
  Path get_expectation_path(ShardId shard) const;
  // Writes the identity and the list of replicas, and creates the directories of the stores.
  void complete_layout();
  Path get_discarded_store_directory(ShardId shard) const;
  [[noreturn]] void throw_refusal(std::string_view reason) const;

  const Path directory_;
  const Topology topology_;
  const std::function<bool(std::string_view)> has_started_;
  FileOwner owner_;
  mutable std::mutex replica_list_mutex_;
  ReplicaList replica_list_;
  // Their directories are as prepare_store has left them.
  std::set<ShardId> prepared_shards_;
  FileSystem& file_system_;
  std::unique_ptr<File> lock_file_;
  std::atomic<bool> has_record_ = false;
};

}  // namespace tideline
