// Decides when each piece runs. The rules affect speed and fairness only; the evaluator tests the locks.
//
//  - A blocked piece waits for its key, and is queued on all its keys (lock_queue.h).
//  - A piece that would take a lock first waits behind the oldest queued piece that it would delay, but only
//    once. So readers and writers of a hot key alternate in batches. Its batch also awaits the pieces that
//    were ahead of it with locks elsewhere, which may need more keys than the oldest one.
//  - Wait-die prevents deadlocks: a piece whose transaction holds locks elsewhere waits only for holders that
//    it outranks, and behind a queued piece only for a limited time. Otherwise it aborts, and its origin
//    retries.
//  - A piece that has waited chooses its decider again, so a queue on a hot key does not drain at one piece
//    per round trip.
//  - A write waits for an older interactive transaction that has read its key (write_intents.h,
//  priority_reservations.h).
//  - A piece that lacks memory for its loads waits for the overdraft permit (load_budget.h).
//  - A piece that waits for an overdue holder leaves the queues and frees its scanned rows, and the memory of
//    such pieces is limited, so that a fault delays nobody else.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "protocol/execution/evaluator.h"
#include "protocol/execution/hot_partitions.h"
#include "protocol/execution/lock_queue.h"
#include "protocol/execution/priority_reservations.h"
#include "protocol/execution/write_intents.h"

namespace tideline {

class Scheduler {
 public:
  Scheduler(const ProtocolOptions& options, WorkerClock& clock, const ClusterView& cluster_view,
            Counters& counters, Overlay& overlay, Evaluator& evaluator, PieceLoader& loader,
            LoadBudget& load_budget, HotPartitions& hot_partitions)
      : options_(options),
        clock_(clock),
        cluster_view_(cluster_view),
        counters_(counters),
        overlay_(overlay),
        evaluator_(evaluator),
        intents_(overlay),
        claims_(overlay),
        loader_(loader),
        load_budget_(load_budget),
        hot_partitions_(hot_partitions) {}
  ~Scheduler();

  // The piece is first evaluated by run_pieces, which gives its prefetches time to complete. It is postponed
  // until `start_time`, and aborted at `deadline`.
  void submit_piece(std::unique_ptr<Piece> piece, Time start_time, Time deadline);
  void run_pieces();
  void run_timers();
  // Not while a piece runs.
  void destroy_piece(Piece& piece);
  // Destroys the pieces for which `take_piece` returns true.
  void remove_pieces(absl::FunctionRef<bool(Piece&)> take_piece);
  // See PriorityReservations::record_commit.
  void record_commit(const EffectList& effects, uint64_t start_timestamp) {
    if (!claims_.is_empty()) claims_.record_commit(effects, start_timestamp);
  }

  bool has_work() const { return !arrived_.empty() || !woken_.empty() || overlay_.has_notified_keys(); }
  uint64_t get_piece_count() const { return piece_count_; }
  size_t get_piece_bytes() const { return piece_bytes_; }

 private:
  void run_woken_pieces();
  void run_piece(Piece& piece);
  // Returns false if `piece`, which is not blocked, may run now.
  bool postpone_piece(Piece& piece, Evaluation& evaluation);
  // Returns false if no intent delays `piece`.
  bool wait_for_intent(Piece& piece, const Evaluation& evaluation);
  // Returns false if no claim delays `piece`.
  bool wait_for_claim(Piece& piece, const Evaluation& evaluation);
  // Makes `piece` wait for the interactive transaction that has read `key`, until `wakeup_time` at most.
  void wait_for_reader(Piece& piece, const Evaluation& evaluation, Key& key, Time wakeup_time);
  Duration get_claim_lifetime() const { return 2 * get_grace_period(); }
  // Returns the time for a holder to wait for a batch of other holders, or for a remote client to read and
  // then write.
  Duration get_grace_period() const;
  // Wakes the oldest piece that waits for the overdraft permit, if this shard has it.
  void grant_overdraft();
  void release_overdraft();
  void wait_for_key(Piece& piece, const Evaluation& evaluation);
  // `piece` is about to wait for a late shard. Aborts it and returns false if too many pieces wait already.
  bool admit_stalled_piece(Piece& piece, Cause timeout_cause);
  // Returns when the longest holder that conflicts with `mode` is overdue, or Time::max().
  Time get_overdue_time(const KeyLocks& locks, LockMode mode) const;
  void wait_for_holders(Piece& piece, const Evaluation& evaluation);
  // A reader delays `piece`. Counts that once for each partition that the piece writes.
  void record_delay_by_reader(Piece& piece);
  WaitState& begin_wait(Piece& piece, Cause timeout_cause, Time wakeup_time);
  // Passes the duration since begin_wait to the piece, once that adds up to a long wait.
  void end_wait(WaitState& state);
  void abort_on_conflict(Piece& piece, Time conflict_end);

  const ProtocolOptions& options_;
  WorkerClock& clock_;
  const ClusterView& cluster_view_;
  Counters& counters_;
  Overlay& overlay_;
  Evaluator& evaluator_;
  WriteIntents intents_;
  PriorityReservations claims_;
  PieceLoader& loader_;
  LoadBudget& load_budget_;
  HotPartitions& hot_partitions_;

  // Owns all pieces.
  IntrusiveList<Piece, Piece> pieces_;
  uint64_t piece_count_ = 0;
  size_t piece_bytes_ = 0;
  // The pieces to evaluate for the first time, and again.
  WaiterList arrived_;
  WaiterList woken_;
  // The pieces that wait for the overdraft permit, and the one that has it.
  WaiterList overdraft_waiters_;
  Piece* overdraft_piece_ = nullptr;
  IntrusiveMultiset<WaitState> timers_;
};

}  // namespace tideline
