// A NodeStorage in a temporary directory, driven as its worker would drive it.
#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <mutex>

#include "storage/io/file_owner.h"
#include "storage/node_storage.h"
#include "storage/table/manifest.h"

namespace tideline {

// Fails or blocks the writes and syncs of paths that end with a suffix.
class FaultyFileSystem final : public FileSystem {
 public:
  // Each fails once, with `error_number`. A failed sync of a log or a temporary file loses no bytes.
  void fail_write(std::string path_suffix, int error_number);
  void fail_sync(std::string path_suffix, int error_number);
  // Every sync after `count` more fails.
  void set_remaining_sync_count(size_t count) { remaining_sync_count_ = count; }
  // Syncs block while the suffix is set.
  void set_blocked_suffix(std::optional<std::string> path_suffix);
  // Returns and clears the paths that were synced.
  std::vector<std::string> take_synced_paths();

  ssize_t write_bytes(const Path& path, int descriptor, std::string_view bytes, uint64_t offset) override;
  int sync_file(const Path& path, int descriptor, bool is_directory) override;
  uint64_t get_available_bytes(const Path& path) override;
  bool link_file(const Path& source, const Path& destination) override {
    return can_link && FileSystem::link_file(source, destination);
  }
  bool is_mount_point(const Path& path) override { return path == mount_point; }

  std::atomic<uint64_t> available_bytes = uint64_t{1} << 40;
  // If true, get_available_bytes subtracts the files in the directory that it is asked about.
  std::atomic<bool> subtracts_files = false;
  std::atomic<bool> can_link = true;
  Path mount_point;

 private:
  using Fault = std::optional<std::pair<std::string, int>>;
  bool take_fault(Fault& fault, const Path& path);

  std::atomic<size_t> remaining_sync_count_ = SIZE_MAX;
  std::mutex mutex_;
  Fault write_fault_;
  Fault sync_fault_;
  std::optional<std::string> blocked_suffix_;
  std::vector<std::string> synced_paths_;
};

// Polls `condition`, and throws if it is still false after a generous timeout.
void wait_until(const std::function<bool()>& condition);
std::string read_file(const Path& path);
void overwrite_file(const Path& path, uint64_t offset, std::string_view bytes);
void flip_byte(const Path& path, uint64_t offset);
// Returns the files in `directory` that have `extension`, in name order.
std::vector<Path> list_files(const Path& directory, std::string_view extension);
// Returns incompressible bytes.
std::string make_random_bytes(size_t size, uint64_t seed);
RowKey make_key(std::string_view partition, std::string_view item, RowKind kind = RowKind::kItem);

// Node 0 of a three-node cluster with kShardCount shards and one worker. Store methods use shard 0.
class TestNode {
 public:
  static constexpr ShardId kShardCount = 3;
  static constexpr std::string_view kInitialRecord = "initial record";

  // Creates the directory, but does not open it.
  TestNode();
  ~TestNode();

  absl::Status try_open();
  // Closes the storage if it is open. Throws if it does not open.
  void reopen();
  void close() { storage.reset(); }
  // Replaces the directory with a copy of its present state, which a clean close would add to.
  void crash();
  // Returns the status that the storage reports to on_failure.
  absl::Status wait_for_failure();
  bool has_failure();
  // Returns has_failure, and forgets the failure.
  bool take_failure();
  double get_statistic(std::string_view name) const;
  // True if the replica of shard 0 has lost data, and has to recover.
  bool is_rebuilt() const;
  Path get_log_directory() const { return config.location.directory / "data" / "log"; }
  Path get_store_directory() const { return config.location.directory / "data" / "shard-0"; }
  FileOwner read_owner();
  Manifest read_manifest();
  void write_manifest(std::string_view manifest);

  Log& get_log() const { return storage->get_log(0); }
  void append_epoch(ShardId shard, EpochIndex index, Term term, std::string payload) const;
  LogSequence sync_log() const;
  std::vector<Epoch> read_log(ShardId shard, EpochIndex first_index, size_t max_bytes = SIZE_MAX) const;
  std::vector<Epoch> read_tail(ShardId shard, EpochIndex first_index) const;

  ShardStore& get_store(ShardId shard = 0) const { return *replicas[shard].store; }
  void put_bytes(std::string_view partition, std::string_view item, std::string_view bytes) const;
  // Waits until the checkpoint is durable.
  void save_checkpoint(EpochIndex index, std::string metadata = "", ShardId shard = 0);
  void poll_store(ShardId shard = 0) { get_store(shard).poll_events(events_); }
  StoreEvent wait_for_event();
  // Returns the encoded Value from a background read.
  std::string read_row(const RowKey& key);
  std::string scan_rows(const ScanRequest& request);
  uint64_t compute_digest();

  Topology topology;
  FaultyFileSystem file_system;
  StorageConfig config;
  std::unique_ptr<NodeStorage> storage;
  std::vector<StoredReplica> replicas;
  std::atomic<size_t> wake_count = 0;

 private:
  std::vector<Epoch> wait_for_log_read(ShardId shard, EpochIndex first_index) const;

  Path root_;
  std::vector<StoreEvent> events_;
  std::mutex mutex_;
  absl::Status failure_;
};

}  // namespace tideline
