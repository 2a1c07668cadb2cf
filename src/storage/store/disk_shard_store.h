// The production ShardStore: a log-structured merge tree whose write-ahead log is the replicated log.
//
// Writes are appended to a WriteBuffer. A checkpoint hands the buffer to a background thread, which sorts it
// into tables and commits them with the checkpoint. journal/decisions/storage-layout.md explains the design.
#pragma once

#include <chrono>
#include <map>

#include "storage/buffer/checkpoint_scheduler.h"
#include "storage/store/disk_versioned_reader.h"
#include "storage/store/item_cache.h"
#include "storage/store/read_executor.h"
#include "storage/store/resident_items.h"
#include "storage/store/snapshot_receiver.h"
#include "storage/store/snapshot_sender.h"

namespace tideline {

// The arguments of ShardStore::fork_store, and the Version whose tables the child gets.
struct StoreFork {
  ShardId child = 0;
  Checkpoint checkpoint;
  PartitionSet partitions;
  std::shared_ptr<const Version> version;
  // That of the parent. Once it is stopped, the files of `version` may be gone.
  std::shared_ptr<const StopSignal> stop_signal;
  // The Version::flushed_buffer_count that `version` needs.
  uint64_t flushed_buffer_count = 0;
};

// What a store needs from the rest of its node. All but make_log_barrier may be called from any thread.
struct StoreHooks {
  std::function<void()> wake_worker;
  std::function<bool()> is_log_backlogged;
  // Returns a function that blocks until the log records that the shard has appended so far are synced.
  std::function<std::function<void()>()> make_log_barrier;
  // Follows each flush and each installed snapshot, and never overlaps the storing of a snapshot's chunk.
  std::function<void(const Version&)> on_durable_version;
  // A follower will need the shard's epochs from `first_index` on.
  std::function<void(EpochIndex first_index)> retain_epochs;
  // True if the node has a store of `shard` with a checkpoint.
  std::function<bool(ShardId shard)> has_checkpoint;
  // The fork counts as running until its last reference is gone.
  std::function<void(std::shared_ptr<const StoreFork>)> start_fork;
};

class DiskShardStore final : public ShardStore {
 public:
  DiskShardStore(StoreContext& context, const Path& directory, size_t jitter, StoreHooks hooks);
  // No task of the store may be running, or run later.
  ~DiskShardStore() override;

  // These five are thread-safe.
  std::shared_ptr<const Version> get_durable_version() const { return versions_.get_version(); }
  // Makes a checkpoint due, unless one that covers `index` has started.
  void request_checkpoint(EpochIndex index);
  // The node calls this at a fixed interval. It releases idle snapshots, and has the worker review garbage.
  void run_maintenance(std::chrono::milliseconds snapshot_timeout);
  // Starts VersionSet::complete_purge.
  void complete_purge(const PurgeScope& log_scope);
  // A Scrubber::Task.
  void verify_files(absl::FunctionRef<void(size_t)> on_read) const { versions_.verify_files(on_read); }

  // Thread-safe. It may use the disk.
  auto read_manifest() const { return versions_.read_manifest(); }

  void set_serving(bool is_serving) override;
  void prefetch_row(const RowKey& key) override;
  std::optional<Value> read_cached(const RowKey& key) override;
  void start_read(ReadId id, const RowKey& key) override;
  void start_scan(ReadId id, const ScanRequest& request) override;
  void cancel_read(ReadId id) override { read_executor_.cancel_read(id); }
  bool has_shadow_rows() const override { return has_shadow_rows_; }
  VersionedReader& get_versioned_reader() override { return versioned_reader_; }
  void write_row(const RowKey& key, const Value& value, const RowVersion& version = {}) override;
  void write_encoded_rows(Tree tree, std::string_view rows) override;
  void set_horizons(const Horizons& horizons) override;
  PurgeScope get_purged_scope() const override { return get_durable_version()->purged_scope; }
  void set_owned_partitions(const PartitionSet& partitions, uint64_t clock) override;
  bool needs_fork(ShardId child) const override { return fork_.expired() && !hooks_.has_checkpoint(child); }
  void fork_store(ShardId child, const Checkpoint& checkpoint, const PartitionSet& partitions) override;
  bool is_backlogged() const override;
  bool is_checkpoint_due() const override;
  void start_checkpoint(Checkpoint checkpoint) override;
  void start_digest(EpochIndex index) override;
  std::string get_snapshot_request() override;
  void serve_snapshot_request(NodeId follower, EpochIndex min_index, std::string_view request) override;
  void store_snapshot_chunk(EpochIndex min_index, std::string_view chunk) override;
  void discard_partial_snapshot() override;
  void poll_events(std::vector<StoreEvent>& events) override;

 private:
  struct SnapshotDemand {
    EpochIndex min_index = 0;
    std::string request;
  };
  // Results from other threads.
  struct Inbox {
    std::vector<StoreEvent> events;
    std::vector<QueuedRead> reads;
    bool is_review_due = false;
  };

  // A new time-ordered request id is, so it is known to be absent without a cache miss.
  bool is_after_all_requests(std::string_view stored_key) const;
  void update_read_mode();
  void serve_waiting_followers();
  // Passes waiting_fork_ on if `version` has its tables.
  void start_waiting_fork(const Version& version);
  // Calls `update` with the inbox and the snapshot request locked, then wakes the worker.
  void post_to_worker(absl::FunctionRef<void()> update);
  void delay_chunk_event();
  void drain_inbox(std::vector<StoreEvent>& events);
  void adopt_durable_version();
  void adopt_checkpoint_horizons();
  void review_garbage();
  // Starts a new open buffer in front of `older_buffers`.
  // `copy` is the row in the open buffer, and equals `row`.
  void record_write(Tree tree, const BufferedRow& row, const BufferedRow& copy);
  void replace_open_buffer(std::vector<std::shared_ptr<WriteBuffer>> older_buffers);
  // Returns the previous view.
  std::shared_ptr<const StoreView> set_view(StoreView view);

  StoreContext& context_;
  CheckpointScheduler& scheduler_;
  const StoreHooks hooks_;
  CheckpointScheduler::Member& scheduler_member_;
  VersionSet versions_;
  // The checkpoint of the last published Version. versions_ serializes its uses.
  std::shared_ptr<const Checkpoint> durable_checkpoint_ = versions_.get_version()->checkpoint;
  ResidentItems resident_items_{context_, versions_};

  // These belong to the worker.
  std::shared_ptr<const StoreView> view_;
  WriteBuffer* open_buffer_ = nullptr;
  // These three summarize view_ as it was set, which saves the cache misses of following its pointers.
  bool is_flushing_ = false;
  bool is_compaction_backlogged_ = false;
  // The largest load_key_prefix of a request.
  uint64_t max_older_request_prefix_ = 0;
  bool has_shadow_rows_ = false;
  // Since the last review_garbage.
  bool has_recent_write_ = false;
  // These four describe the open buffer.
  bool has_buffered_tombstone_ = false;
  bool has_buffered_item_ = false;
  size_t garbage_review_count_ = 0;
  bool is_garbage_checkpoint_due_ = false;
  // Those of the last set_horizons, and those of the last checkpoint.
  std::shared_ptr<const Horizons> horizons_;
  std::shared_ptr<const Horizons> checkpoint_horizons_;
  // The calls of set_horizons since then.
  size_t horizon_change_count_ = 0;
  // That of the next checkpoint.
  std::shared_ptr<const StoreOwnership> ownership_;
  std::weak_ptr<const StoreFork> fork_;
  uint64_t started_checkpoint_count_ = 0;
  EpochIndex started_checkpoint_index_ = 0;
  // Present while the store is serving.
  std::optional<ItemCache> cache_;
  uint64_t last_fill_id_ = 0;
  KeyEncoder key_encoder_;
  ReadExecutor read_executor_;
  DiskVersionedReader versioned_reader_;
  StoreReadMode read_mode_ = StoreReadMode::kNone;
  std::map<NodeId, SnapshotDemand> waiting_followers_;
  // Chunks whose events have not been polled.
  size_t pending_chunk_count_ = 0;

  // Runs flushes and the receiver.
  SerialQueue commit_queue_;
  SnapshotReceiver receiver_;
  SerialQueue sender_queue_;
  SnapshotSender sender_;

  std::atomic<EpochIndex> requested_checkpoint_index_ = 0;
  std::atomic<bool> has_updates_ = false;
  std::mutex inbox_mutex_;
  Inbox inbox_;
  std::string snapshot_request_;
  std::shared_ptr<StoreFork> waiting_fork_;
};

}  // namespace tideline
