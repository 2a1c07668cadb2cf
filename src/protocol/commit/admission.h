// Decides whether a leader has the memory for more work, by the limits of its shard and of its node.
#pragma once

#include "admission/disk_space.h"
#include "model/limits.h"
#include "protocol/execution/executor.h"
#include "protocol/replication/copies.h"
#include "protocol/replication/lag_monitor.h"

namespace tideline {

// What the admission decisions of one worker's leaders share.
struct AdmissionContext {
  const Topology& topology;
  const ProtocolOptions& options;
  const WorkerClock& clock;
  const ClusterView& cluster_view;
  const ClusterDiskSpace& disk_space;
  const Outbox& outbox;
  NodeMemory& memory;
  // The large results that this iteration has produced.
  size_t iteration_result_bytes = 0;
};

class Admission {
 public:
  // Counts memory that an undecided attempt holds as backlog of the shard, until it is destroyed.
  class AttemptCharge {
   public:
    explicit AttemptCharge(Admission& admission) : total_bytes_(admission.undecided_bytes_) {}
    AttemptCharge(const AttemptCharge&) = delete;
    AttemptCharge& operator=(const AttemptCharge&) = delete;
    ~AttemptCharge() { set_bytes(0); }

    void set_bytes(size_t byte_count) { total_bytes_ += byte_count - std::exchange(byte_count_, byte_count); }

   private:
    size_t& total_bytes_;
    size_t byte_count_ = 0;
  };

  Admission(AdmissionContext& context, ShardId shard, const ShardStore& store, Executor& executor,
            const LagMonitor& lag_monitor)
      : context_(context),
        shard_(shard),
        store_(store),
        executor_(executor),
        lag_monitor_(lag_monitor),
        max_backlog_bytes_(context.options.max_unconfirmed_bytes),
        guaranteed_bytes_(context.options.memory_limits.guaranteed_replica_bytes),
        pool_(context.memory.leaders),
        charge_(pool_, shard) {}

  // True if a disk of `shard` is too full for a write. If `adds_data` is false, the write only deletes.
  bool lacks_disk_space(ShardId shard, bool adds_data) const {
    const Time now = context_.clock.now;
    return !context_.disk_space.is_ample(now) && shard < context_.topology.shards.size() &&
           get_shard_space(shard) >= (adds_data ? DiskSpace::kLow : DiskSpace::kExhausted);
  }

  bool has_full_disk() const { return get_shard_space(shard_) == DiskSpace::kFull; }

  // Each admit method returns Cause::kNone if it admits the work.
  // Admits a new transaction of `byte_count` at its origin. One that is not admitted waits in the FairQueue.
  Cause admit_transaction(size_t byte_count) {
    if (lag_monitor_.is_disk_saturated()) return Cause::kLogSyncDelay;
    if (store_.is_backlogged()) return Cause::kStoreBacklog;
    if (get_backlog_bytes() > max_backlog_bytes_) return Cause::kShardBacklog;
    const Cause cause = reserve_bytes(byte_count, nullptr);
    if (cause == Cause::kNone) record_admission(recent_transaction_bytes_, byte_count);
    return cause;
  }
  // Admits a piece of a transaction that its origin has admitted. A refusal would waste the other pieces'
  // work, so the limits are higher. `own_bytes` is the part of the backlog that belongs to its attempt.
  Cause admit_piece(const SendAddress& send, size_t byte_count, size_t own_bytes = 0) {
    if (get_backlog_bytes() > 2 * max_backlog_bytes_ + own_bytes) return Cause::kShardBacklog;
    record_admission(recent_piece_bytes_, byte_count);
    return byte_count <= kSmallOutputBytes ? Cause::kNone : reserve_bytes(byte_count, &send);
  }

  // These two admit the effects and results of a piece, which can be much larger than the piece. They turn
  // `evaluation` into a rejection if the transaction exceeds a limit with its other pieces on this node.
  Cause admit_transaction_output(const Piece& piece, Evaluation& evaluation, NodeId gateway) {
    if (is_small(evaluation)) return admit_record(piece, evaluation);
    const size_t result_bytes = evaluation.verdict.results.size();
    if (result_bytes > kSmallOutputBytes && !(context_.outbox.has_capacity(gateway, Lane::kResult) &&
                                              context_.memory.control_packets.allows_item(result_bytes)))
      return Cause::kResultMemory;
    return admit_large_output(piece, evaluation, 0);
  }
  // For a piece that another shard, or this one as the origin, has sent.
  Cause admit_piece_output(const Piece& piece, Evaluation& evaluation, size_t own_bytes = 0) {
    if (is_small(evaluation)) return admit_record(piece, evaluation);
    reject_excess(piece, evaluation);
    if (evaluation.verdict.results.size() > kSmallOutputBytes &&
        context_.memory.control_packets.is_full(kResultMarginBytes) && !is_large_send(piece.send))
      return Cause::kResultMemory;
    return admit_large_output(piece, evaluation, own_bytes);
  }

  // A cross-shard write takes its results to the shards of its request id, which cannot refuse them after the
  // decision. So each node that produces or decides them admits them, before the piece's other output, and
  // charges them to the shard that it awaits, so that a failed one holds back only its own transactions.
  Cause admit_write_results(const SendAddress& send, ShardId awaited_shard, size_t result_bytes) const {
    const MemoryPool& pool = context_.memory.write_results;
    return result_bytes <= kSmallOutputBytes ||
                   (pool.has_capacity(awaited_shard) && pool.allows_item(result_bytes)) || is_large_send(send)
               ? Cause::kNone
               : Cause::kResultMemory;
  }
  // Returns null for small results.
  std::unique_ptr<MemoryCharge> charge_write_results(ShardId awaited_shard, size_t result_bytes) {
    if (result_bytes <= kSmallOutputBytes) return nullptr;
    return std::make_unique<MemoryCharge>(context_.memory.write_results, awaited_shard, result_bytes);
  }

  void update_charge() { charge_.set_bytes(get_pooled_bytes()); }

  // Returns the most bytes that the appends of the piece's transaction may produce on the shards of this
  // home.
  size_t get_append_limit(const Piece& piece) const {
    const size_t limit_bytes = context_.options.memory_limits.appended_bytes;
    const size_t share_bytes = size_t{piece.content.home_append_mebibytes} << 20;
    return share_bytes == 0 ? limit_bytes : std::min(limit_bytes, share_bytes);
  }

 private:
  // A leader holds each write in its overlay and in an epoch.
  static constexpr size_t kCopyCount = 2;
  // With these margins, the earlier pieces of a transaction cannot get its later ones refused. The origin
  // reserves the whole transaction, and each other shard its piece again.
  static constexpr size_t kPieceMarginBytes = 2 * kCopyCount * kMaxTransactionBytes;
  static constexpr size_t kResultMarginBytes = kMaxResultBytes;
  static constexpr size_t kMaxResultBytesPerIteration = size_t{32} << 20;

  // Returns the memory of the work that has run on this leader, and that its store has not applied.
  size_t get_executed_bytes() const {
    return executor_.get_executed_bytes() + lag_monitor_.get_unapplied_bytes() + undecided_bytes_;
  }
  size_t get_backlog_bytes() const { return get_executed_bytes() + executor_.get_piece_bytes(); }
  // The objects of a small row take many times its encoded size.
  size_t get_pooled_bytes() const { return get_backlog_bytes() + executor_.get_object_bytes(); }

  // Adds to one of the two recent sums, which decay together.
  void record_admission(size_t& recent_bytes, size_t byte_count) {
    recent_bytes += byte_count;
    if (recent_transaction_bytes_ + recent_piece_bytes_ > guaranteed_bytes_ / 4) {
      recent_transaction_bytes_ /= 2;
      recent_piece_bytes_ /= 2;
    }
  }
  // Estimates the part of `backlog_bytes` that belongs to the transactions whose origin is this shard.
  size_t estimate_origin_bytes(size_t backlog_bytes) const;

  static bool is_small(const Evaluation& evaluation) {
    return std::max(evaluation.effects.bytes.size(), evaluation.verdict.results.size()) <= kSmallOutputBytes;
  }
  // An incoming copy does not count: it waits for space, and its move can be cancelled.
  DiskSpace get_shard_space(ShardId shard) const {
    return context_.disk_space.get_shard_space(list_copies(context_.topology, context_.cluster_view, shard),
                                               context_.clock.now);
  }
  NodeId get_home() const { return context_.topology.shards[shard_].replicas[0]; }
  bool is_large_send(const SendAddress& send) const;
  void reject_excess(const Piece& piece, Evaluation& evaluation);
  Cause admit_large_output(const Piece& piece, const Evaluation& evaluation, size_t own_bytes);
  Cause admit_record(const Piece& piece, const Evaluation& evaluation);
  // `begun_send` is null for a new transaction. `own_bytes` of the pool are those of the piece that asks.
  Cause reserve_bytes(size_t byte_count, const SendAddress* begun_send, size_t own_bytes = 0);

  AdmissionContext& context_;
  const ShardId shard_;
  const ShardStore& store_;
  Executor& executor_;
  const LagMonitor& lag_monitor_;
  const size_t max_backlog_bytes_;
  const size_t guaranteed_bytes_;
  MemoryPool& pool_;
  MemoryCharge charge_;
  size_t undecided_bytes_ = 0;
  size_t recent_transaction_bytes_ = 0;
  size_t recent_piece_bytes_ = 0;
};

}  // namespace tideline
