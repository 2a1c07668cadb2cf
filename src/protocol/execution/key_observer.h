// An evaluation's view of the overlay's keys. A value may affect a result, a rejection included, only after
// its lock has been tested and its unconfirmed writes have been observed through this class.
//
// Each method that returns bool returns false if it has ended the evaluation.
#pragma once

#include "protocol/execution/piece.h"
#include "protocol/execution/write_sets.h"
#include "protocol/messaging/cluster_view.h"
#include "protocol/options.h"

namespace tideline {

class KeyObserver {
 public:
  KeyObserver(ShardId shard, const ProtocolOptions& options, const WorkerClock& clock,
              const DurabilityTracker& tracker, const ClusterView& cluster_view, Overlay& overlay,
              const WriteSets& write_sets)
      : shard_(shard),
        options_(options),
        clock_(clock),
        tracker_(tracker),
        cluster_view_(cluster_view),
        overlay_(overlay),
        write_sets_(write_sets) {}

  Evaluation& begin_evaluation(const PieceContent& content, const LockPlan& lock_plan);
  // Drops the dependencies that are already durable.
  void finish_evaluation() { tracker_.prune_vector(evaluation_.dependencies); }

  // Readers change no value, so the evaluation continues past their locks, and check_readers ends it. The
  // piece can then be rejected at once, or answered provisionally while it waits.
  bool check_lock(Key& key, LockMode mode) {
    if (!key.is_locked_against(mode)) return true;
    return key.is_locked_against(LockMode::kRead) ? block_piece(Evaluation::Status::kLocked, key, mode)
                                                  : record_readers(key, mode);
  }
  // Blocks a piece that has otherwise passed, if it writes a key that is locked for reading.
  bool check_readers();
  // Tests that no scan has locked a range with `key`, which the piece writes.
  bool check_range_locks(const Key& key);
  bool load_value(Key& key) {
    return key.versions.has_value() || overlay_.load_key(key) ||
           block_piece(Evaluation::Status::kLoading, key);
  }
  // Depends on the last write of `key` that is not a delta.
  bool observe_exact_write(Key& key);
  // Depends on the deltas that follow that write.
  bool observe_deltas(Key& key);
  bool observe_value(Key& key) { return observe_exact_write(key) && observe_deltas(key); }
  // A blind write observes nothing, but it would stay in memory behind an overdue write.
  bool check_earlier_writes(Key& key);
  // So would any other write, but it is delayed only once the unresolved writes have reached their limit.
  bool check_write_backlog(Key& key, bool is_delta) {
    const KeyVersion* write = key.versions.find_blocking_write(is_delta);
    evaluation_.has_blocked_writes |= write != nullptr;
    return write == nullptr || !limits_backlog_ || check_punctuality(key, *write);
  }

  bool block_piece(Evaluation::Status status, Key& key, LockMode mode = LockMode::kWrite);
  bool reject_piece(RejectReason reason, uint16_t operation_index);

 private:
  bool record_readers(Key& key, LockMode mode);
  // Blocks the piece if another shard is late for `write`. Building on it would spread that shard's stall or
  // rollback.
  bool check_punctuality(Key& key, const KeyVersion& write);

  const ShardId shard_;
  const ProtocolOptions& options_;
  const WorkerClock& clock_;
  const DurabilityTracker& tracker_;
  const ClusterView& cluster_view_;
  Overlay& overlay_;
  const WriteSets& write_sets_;

  bool avoids_overdue_writes_ = false;
  // The piece writes, and the unresolved writes exceed ProtocolOptions::get_max_stalled_bytes.
  bool limits_backlog_ = false;
  // The first key whose read locks conflict with the piece, and the mode that the piece needs there.
  Key* read_locked_key_ = nullptr;
  LockMode read_locked_mode_ = LockMode::kWrite;
  Evaluation evaluation_;
};

// True if a write of `key`, an item or a prefix of stamped puts, can change a scan of `range`.
inline bool can_affect_range(const Key& key, const ItemRange& range) {
  return key.space == KeySpace::kPrefix ? range.overlaps_prefix(key.get_item())
                                        : range.contains_item(key.get_item());
}

}  // namespace tideline
