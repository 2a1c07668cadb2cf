// Executes transactions at one shard's leader during one term. It owns the overlay, with all its locks and
// unresolved writes, and the pieces that wait.
#pragma once

#include "protocol/execution/hot_partitions.h"
#include "protocol/execution/lock_set.h"
#include "protocol/execution/scheduler.h"
#include "protocol/execution/write_sets.h"
#include "protocol/messages/status.h"

namespace tideline {

class Executor {
 public:
  // Records go into the open epoch of `builder`. `digest_salt` is as in Evaluator.
  Executor(const ProtocolOptions& options, WorkerClock& clock, const ClusterView& cluster_view,
           DurabilityTracker& tracker, Counters& counters, StoreReader& reader, EpochBuilder& builder,
           NodeMemory& memory, const ClusterVersions& versions, uint32_t digest_salt);

  // The piece is postponed until `start_time`, and aborted at `deadline`.
  void submit_piece(std::unique_ptr<Piece> piece, Time start_time, Time deadline);
  void submit_piece(std::unique_ptr<Piece> piece) {
    submit_piece(std::move(piece), clock_.now, clock_.now + options_.lock_timeout);
  }
  void remove_piece(Piece& piece) { scheduler_.destroy_piece(piece); }
  // Destroys the waiting pieces for which `take_piece` returns true.
  void remove_pieces(absl::FunctionRef<bool(Piece&)> take_piece) { scheduler_.remove_pieces(take_piece); }
  // From now on, every piece that uses another partition, waiting or new, gets Piece::on_misrouted.
  void restrict_partitions(PartitionSet partitions, ShardId last_child);

  // Only within Piece::on_evaluated. See Evaluator::reject_evaluation.
  void reject_evaluation(const Verdict& rejection) { evaluator_.reject_evaluation(rejection); }
  // Orders an evaluation that writes nothing here and now. Its verdict holds once its dependencies are
  // durable.
  void order_evaluation(Evaluation& evaluation);
  // Like order_evaluation, but also stamps the verdict and installs the effects. `touched_shards` has
  // get_shard_bit of each shard of the transaction.
  void commit_evaluation(Evaluation& evaluation, bool stores_results, uint64_t touched_shards);
  // Copies the outcome of `answer`, a duplicate or conflict that holds once `dependencies` is durable, into
  // the send's id_partition, and adds the position of that write. `effects` are those of an evaluation with
  // has_empty_id_partition, which is current or still holds its locks.
  void fill_id_partition(const EffectList& effects, const Verdict& answer, DependencyVector& dependencies);
  // Takes the locks of `effects`, whose bytes must outlive `locks`.
  void take_locks(std::optional<LockSet>& locks, const EffectList& effects,
                  const std::optional<KeyDeferral>& key_deferral, const LockOwner& owner) {
    locks.emplace(overlay_, effects, key_deferral, owner);
  }
  // Installs the writes of a prepared piece, which still holds `locks`.
  void install_writes(WritesRecord& record, const LockSet& locks, uint64_t touched_shards) {
    write_sets_.install_writes(record, locks.get_key_deferral(), touched_shards);
  }

  // Tells the scheduler that the transaction with `start_timestamp` has installed `effects`.
  void record_commit(const Verdict& verdict, const EffectList& effects, uint64_t start_timestamp) {
    if (verdict.outcome == Outcome::kCommitted) scheduler_.record_commit(effects, start_timestamp);
  }

  // For a new leader: installs an open record.
  void restore_record(RecordId id, const WritesRecord& record) { write_sets_.restore_record(id, record); }
  // For a new leader: installs a row that is resolved in the epoch `index`, which is not applied yet.
  void restore_resolved_row(const RowKey& key, const Value& value, EpochIndex index) {
    write_sets_.restore_resolved_row(key, value, index);
  }

  void finish_read(ReadCompleted& read);
  // The store has applied the epochs up to `applied_index`, so their writes can leave the overlay.
  void evict_writes(EpochIndex applied_index) {
    write_sets_.evict_writes(scan_loader_.advance_eviction_index(applied_index));
  }
  void run_timers() { scheduler_.run_timers(); }
  void run_pieces() {
    write_sets_.resolve_queued_sets();
    scheduler_.run_pieces();
  }
  bool has_work() const { return scheduler_.has_work() || write_sets_.has_queued_sets(); }
  // Returns the list to publish, if one is due.
  std::optional<HotPartitionList> take_hot_partitions() {
    return hot_partitions_.take_list(builder_.get_shard(), clock_.now, options_.heartbeat_interval);
  }

  uint64_t get_clock() const { return builder_.get_clock(); }
  ExpiryCheck& get_expiry_check() { return evaluator_.get_expiry_check(); }
  void advance_clock(uint64_t clock) { builder_.advance_clock(clock); }
  // Returns the memory of the open epoch and of the writes in the overlay.
  size_t get_executed_bytes() const { return builder_.get_size() + write_sets_.get_memory_bytes(); }
  size_t get_object_bytes() const { return overlay_.get_object_bytes(); }
  size_t get_piece_bytes() const { return scheduler_.get_piece_bytes(); }
  uint64_t get_piece_count() const { return scheduler_.get_piece_count(); }
  uint64_t get_unresolved_count() const { return write_sets_.get_unresolved_count(); }

 private:
  // Returns the value of NodeKind::kNow, or none if it may not be the cluster time.
  std::optional<uint64_t> read_time();
  // Returns true if it has called Piece::on_misrouted.
  bool refuse_if_misrouted(Piece& piece) const;

  const ProtocolOptions& options_;
  WorkerClock& clock_;
  EpochBuilder& builder_;
  LoadBudget load_budget_;
  Overlay overlay_;
  WriteSets write_sets_;
  ScanLoader scan_loader_;
  PieceLoader piece_loader_;
  KeyObserver observer_;
  Evaluator evaluator_;
  HotPartitions hot_partitions_;
  Scheduler scheduler_;
  // It is 0 unless restrict_partitions has been called.
  ShardId last_child_ = 0;
  PartitionSet owned_partitions_;
};

}  // namespace tideline
