// Applies a replica's durable epochs to its store, and checkpoints the result.
#pragma once

#include <optional>

#include "protocol/records/log_state.h"
#include "protocol/replication/applied_epoch_cache.h"
#include "protocol/replication/context.h"
#include "protocol/replication/epoch_log.h"
#include "protocol/replication/unpacked_epoch_queue.h"
#include "protocol/split/dominance_meter.h"

namespace tideline {

// The metadata of a Checkpoint.
struct CheckpointMetadata {
  uint32_t format_version = kRecordFormatVersion;
  // The last cut ends at the checkpoint's index.
  TermHistory terms;
  // LogState::encode_state.
  std::string_view log_state;

  TIDELINE_FIELDS(format_version, terms.cuts, terms.term_ids, terms.membership, terms.common_end, log_state)
};

// Decodes `checkpoint` into `state` and returns its terms, or none if it is malformed.
std::optional<TermHistory> decode_checkpoint(const Checkpoint& checkpoint, LogState& state);

class Applier {
 public:
  // `state` is that of the store's checkpoint, whose index is `applied_index`.
  Applier(const ReplicationContext& context, ShardId shard, EpochLog& log, ShardStore& store, LogState state,
          EpochIndex applied_index);

  // Applies a bounded number of bytes, so that a backlog does not stall the worker's other shards.
  void apply_epochs();
  // The same for a follower, but only once per period unless a whole iteration's bytes are waiting. The state
  // of a shard leaves the caches between its epochs, so a batch of them costs much less.
  void apply_epoch_batch();
  // Takes the durable index that the last epoch names. A follower that restores the majority learns it no
  // other way until it has caught up.
  void read_durable_index();
  // Continues from a snapshot that has replaced the store.
  void restart_from_snapshot(const Checkpoint& checkpoint);

  EpochIndex get_applied_index() const { return applied_index_; }
  EpochIndex get_durable_index() const { return durable_index_; }
  EpochIndex get_started_digest_index() const { return started_digest_index_; }
  const LogState& get_state() const { return state_; }
  uint64_t get_row_count() const { return row_count_; }
  bool has_dominant_partition() const { return dominance_.is_dominated(); }
  AppliedEpochCache& get_epoch_cache() { return epoch_cache_; }
  UnpackedEpochQueue& get_unpacked_epochs() { return unpacked_epochs_; }
  RecordId take_lowest_committed_prepare() { return state_.take_lowest_committed_prepare(); }
  size_t get_unapplied_bytes() const { return log_.get_bytes_after(applied_index_); }
  // Returns the bytes that are durable but not applied.
  size_t get_backlog_bytes() const { return get_unapplied_bytes() - log_.get_bytes_after(durable_index_); }
  // Returns for how long the store has refused writes without a pause.
  Duration get_store_stall_duration() const {
    return context_.clock.now - store_stall_start_.value_or(context_.clock.now);
  }

 private:
  // Tells the store the clock of the checkpoint that state_ was decoded from.
  void report_checkpoint_clock();
  void advance_durable_index();
  void start_checkpoint();
  // Creates this node's replica of the child of the pending split, if it needs one.
  void fork_child();
  // Passes the SplitRecord or the SplitDoneRecord of the last applied epoch to the store.
  void apply_ownership();
  // A digest covers whole epochs, so that its index identifies the rows.
  void start_digest();

  const ReplicationContext& context_;
  const ShardId shard_;
  EpochLog& log_;
  ShardStore& store_;
  LogState state_;
  EpochIndex applied_index_;
  EpochIndex durable_index_;
  EpochIndex started_digest_index_ = 0;
  Time next_batch_time_;
  Time next_fork_time_ = Time::min();
  std::optional<Time> store_stall_start_;
  AppliedEpochCache epoch_cache_;
  UnpackedEpochQueue unpacked_epochs_;
  uint64_t row_count_ = 0;
  DominanceMeter dominance_;
};

}  // namespace tideline
