// The write-ahead log of one node. The workers submit batches, and one thread writes and syncs them in
// groups. All methods are thread-safe.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "storage/io/thread_pool.h"
#include "storage/log/catch_up_log.h"
#include "storage/log/local_witness.h"
#include "storage/log/log_recovery.h"
#include "storage/log/segment_writer.h"
#include "storage/log/sync_latency.h"
#include "storage/memory_budget.h"

namespace tideline {

struct LogBatch {
  uint16_t worker_index = 0;
  std::vector<LogRecord> records;
  // The owners of the records' payloads.
  std::vector<std::shared_ptr<const std::string>> payloads;
  size_t encoded_size = 0;
  LogSequence sequence = 0;
};

struct NodeLogConfig {
  Path directory;
  FileOwner owner;
  std::string local_witness_name;
  KnownDamage known_damage;
  MemoryBudget budget;
  size_t retention_bytes = 0;
  // How long retain_epochs has an effect.
  std::chrono::milliseconds catch_up_timeout{0};
  // Returns the free space of the log's volume that nothing else needs.
  std::function<uint64_t()> get_spare_bytes;
  // True if the log's volume has no room for the log to grow to its retention.
  std::function<bool()> is_volume_nearly_full;
  // False if the volume has so little space that retain_epochs must have no effect.
  std::function<bool()> can_retain_epochs;
  // Returns the size of the tables of `shard`.
  std::function<uint64_t(ShardId shard)> get_store_bytes;
  std::function<ArchiverPositions::Indexes()> list_archived_indexes = [] {
    return ArchiverPositions::Indexes();
  };
  uint16_t worker_count = 1;
  std::function<void(uint16_t worker_index)> wake_worker;
  // Asks for a checkpoint of `shard` if none that covers `index` has started.
  std::function<void(ShardId shard, EpochIndex index)> request_checkpoint;
};

class NodeLog {
 public:
  struct Statistics {
    uint64_t written_bytes = 0;
    uint64_t sync_count = 0;
    double sync_seconds = 0;
    uint64_t retained_bytes = 0;
    uint64_t catch_up_bytes = 0;
    size_t memory_bytes = 0;
  };

  // Recovers the log. `shards` has every shard, and for each replica its checkpoint_index and snapshot_index.
  NodeLog(NodeLogConfig config, std::map<ShardId, ShardLog> shards, FileSystem& file_system,
          StopSignal& stop_signal);
  ~NodeLog() { stop_threads(); }
  // Writes the submitted batches first, unless the StopSignal is set.
  void stop_threads();

  // The name of a segment that is about to be removed or recycled.
  static Path get_retired_path(const Path& directory) { return directory / "retired"; }

  RecoveredLog take_recovered_log(ShardId shard) { return std::move(recovered_logs_.at(shard)); }
  // These two are constant.
  VoteState get_recovered_vote_state(ShardId shard) const;
  const IncarnationList& get_incarnations() const { return index_.incarnations; }
  // True if the start has found a damaged or missing segment. It is constant too.
  bool was_damaged() const { return index_.was_damaged; }
  // True if the shard's replica has lost epochs, and has none in the log.
  bool has_lost_all_epochs(ShardId shard) const;
  // True if a segment still has discarded epochs of a shard that is not in the sorted `replica_shards`.
  bool has_deleted_epochs(const std::vector<ShardId>& replica_shards) const;
  // Returns the vote state with which the shard's replica may discard its synced epochs, or none if only a
  // new incarnation can.
  std::optional<VoteState> find_vote_state_after_discard(ShardId shard) const;
  LogSequence submit_batch(LogBatch batch);
  // Starts to write the submitted batches, if there are any. Later ones then wait for the next call, but not
  // beyond `next_deadline`. A sync costs about 100 us of CPU whatever its size, so busy workers share one.
  void request_sync(std::chrono::steady_clock::time_point next_deadline);
  LogSequence get_synced_sequence() const { return synced_sequence_.load(std::memory_order_acquire); }
  Duration get_sync_latency() const { return sync_latency_.get_estimate(); }
  // True while the unsynced batches exceed their memory budget.
  bool is_backlogged() const {
    return queued_bytes_.load(std::memory_order_relaxed) > config_.budget.log_queue;
  }
  // Calls `on_read` from another thread.
  void start_read(ShardId shard, EpochIndex first_index, size_t max_bytes,
                  std::function<void(LogRead)> on_read);
  // See Log::start_tail_read.
  void start_tail_read(ShardId shard, EpochIndex first_index, size_t max_bytes,
                       std::function<void(LogRead)> on_read);

  // Blocks until `record_count` records of `shard`, appended since the log was opened, are synced.
  void wait_until_synced(ShardId shard, uint64_t record_count);
  void wait_for_sequence(LogSequence sequence);
  // Reports a durable checkpoint, behind which the log may be truncated. Index 0 means that the store
  // is gone, and then the call uses the disk.
  void set_checkpoint(ShardId shard, EpochIndex checkpoint_index, EpochIndex snapshot_index);
  // Keeps the shard's epochs from `first_index` on for catch_up_timeout, unless the disk runs short. A
  // read has the same effect.
  void retain_epochs(ShardId shard, EpochIndex first_index);
  // See Log::set_catch_up_index.
  void set_catch_up_index(ShardId shard, EpochIndex first_index) {
    catch_up_log_->set_copy_index(shard, first_index);
  }
  CatchUpLog::NeededIndexes list_lagging_copies() const { return catch_up_log_->list_lagging_copies(); }
  // Starts to recycle the segments that are no longer needed.
  void start_retirement();
  // Starts to end the current segment, and recycles no file until the purge is finished.
  void start_purge();
  // True if a purge has started, and finish_purge would remove the segment of this epoch.
  bool is_epoch_before_purge(ShardId shard, EpochIndex index) const;
  // Starts to remove the segments up to that one, as far as checkpoints and followers permit. The caller
  // repeats it until it returns true, when no file has their bytes.
  bool finish_purge();
  // A Scrubber::Task.
  void verify_segments(absl::FunctionRef<void(size_t)> on_read) const;
  // Throws if the file of a segment is missing.
  void check_segments_exist() const;
  Statistics get_statistics() const;

 private:
  void run_writer();
  // Waits until batches are due, until a purge starts, until the log closes, or until `idle_deadline`.
  std::vector<LogBatch> take_batches(std::optional<std::chrono::steady_clock::time_point> idle_deadline);
  void write_batches(const std::vector<LogBatch>& batches);
  void write_frame(LogSequence sequence, bool is_relocation = false);
  bool is_roll_due();
  void roll_segment();
  void pace_checkpoints();
  void release_old_epochs(ShardId shard, bool needs_oldest_segment);
  void retire_segments();
  CatchUpLog::NeededIndexes trim_catch_up_log();
  std::vector<Epoch> read_epochs(ShardId shard, EpochIndex first_index, size_t max_bytes);
  // Reads only the segments.
  std::vector<std::string> read_records(ShardId shard, EpochIndex first_index, size_t max_bytes,
                                        bool reads_discarded_epochs = false);

  const NodeLogConfig config_;
  const size_t segment_bytes_;
  // Only the writer thread uses it. is_roll_due looks at the volume again when the segment has this size.
  uint64_t space_check_offset_ = 0;
  // Only the writer thread uses it. The last epoch of each shard that kept the oldest segment from reuse.
  std::map<ShardId, EpochIndex> blocking_indexes_;
  // The approximate limit of the bytes that a restart replays.
  const size_t max_pinned_bytes_;
  // Each shard with writes is checkpointed once in this many bytes of the log.
  const size_t checkpoint_period_bytes_;
  FileSystem& file_system_;
  StopSignal& stop_signal_;
  SegmentWriter writer_;
  LocalWitness local_witness_;
  std::map<ShardId, RecoveredLog> recovered_logs_;
  // The bytes written since the writer last called pace_checkpoints.
  size_t unpaced_bytes_ = 0;
  std::atomic<LogSequence> synced_sequence_ = 0;
  std::atomic<size_t> queued_bytes_ = 0;
  SyncLatency sync_latency_;

  std::mutex queue_mutex_;
  std::condition_variable has_batch_;
  std::deque<LogBatch> queue_;
  LogSequence submitted_sequence_ = 0;
  // Batches after requested_sequence_ are held until hold_deadline_.
  LogSequence requested_sequence_ = 0;
  std::chrono::steady_clock::time_point hold_deadline_;
  // The writer wakes at hold_deadline_ at the latest, so submit_batch need not notify it.
  bool is_writer_holding_ = false;
  std::atomic<bool> is_closing_ = false;

  // Held while segments are read, so that none is retired. It is locked before index_mutex_.
  std::mutex retirement_mutex_;
  // Never held during disk operations.
  mutable std::mutex index_mutex_;
  std::condition_variable has_synced_;
  LogIndex index_;
  // Set once the log is recovered.
  std::optional<CatchUpLog> catch_up_log_;
  Statistics statistics_;
  // Between start_purge and its end.
  struct Purge {
    // The first segment that stays, or 0 until the writer has started it.
    uint64_t segment_number = 0;
    bool is_removing = false;
  };
  std::optional<Purge> purge_;
  std::atomic<bool> is_purge_roll_due_ = false;

  ThreadPool read_pool_;
  ThreadPool retirement_pool_;
  std::thread writer_thread_;
};

}  // namespace tideline
