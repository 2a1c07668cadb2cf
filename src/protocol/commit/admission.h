// Decides whether a leader has the memory for more work, by the limits of its shard and of its node.
#pragma once

#include "admission/disk_space.h"
#include "model/limits.h"
#include "protocol/execution/executor.h"
#include "protocol/replication/lag_monitor.h"

namespace tideline {

// What the admission decisions of one worker's leaders share.
struct AdmissionContext {
  const Topology& topology;
  const ProtocolOptions& options;
  const WorkerClock& clock;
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

  Admission(AdmissionContext& context, ShardId shard, const ShardStore& store, const Executor& executor,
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
    return !context_.disk_space.is_ample(now) &&
           context_.disk_space.get_shard_space(context_.topology.shards[shard], now) >=
               (adds_data ? DiskSpace::kLow : DiskSpace::kExhausted);
  }

  // Each admit method returns Cause::kNone if it admits the work.
  // Admits a new transaction of `byte_count` at its origin. One that is not admitted waits in the FairQueue.
  Cause admit_transaction(size_t byte_count) {
    if (lag_monitor_.is_disk_saturated()) return Cause::kLogSyncDelay;
    if (store_.is_backlogged()) return Cause::kStoreBacklog;
    if (get_backlog_bytes() > max_backlog_bytes_) return Cause::kShardBacklog;
    return reserve_bytes(byte_count, /*has_begun=*/false);
  }
  // Admits a piece of a transaction that its origin has admitted. A refusal would waste the other pieces'
  // work, so the limits are higher. `own_bytes` is the part of the backlog that belongs to its attempt.
  Cause admit_piece(size_t byte_count, size_t own_bytes = 0) {
    if (get_backlog_bytes() > 2 * max_backlog_bytes_ + own_bytes) return Cause::kShardBacklog;
    return byte_count <= kSmallOutputBytes ? Cause::kNone : reserve_bytes(byte_count, /*has_begun=*/true);
  }

  // Admits the effects and results of the origin's piece, which can be much larger than the piece.
  Cause admit_transaction_output(const Piece& piece, const Evaluation& evaluation, NodeId gateway) {
    const bool has_large_results = evaluation.verdict.results.size() > kSmallOutputBytes;
    if (has_large_results &&
        !(context_.outbox.has_capacity(gateway, Lane::kControl) &&
          context_.memory.control_packets.allows_item(evaluation.verdict.results.size())))
      return Cause::kResultMemory;
    return admit_output(piece, evaluation, 0);
  }
  // Admits the effects and results of another shard's piece.
  Cause admit_piece_output(const Piece& piece, const Evaluation& evaluation, size_t own_bytes = 0) {
    const bool has_large_results = evaluation.verdict.results.size() > kSmallOutputBytes;
    if (has_large_results && context_.memory.control_packets.is_full(kResultMarginBytes))
      return Cause::kResultMemory;
    return admit_output(piece, evaluation, own_bytes);
  }

  void update_charge() { charge_.set_bytes(get_backlog_bytes()); }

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

  Cause admit_output(const Piece& piece, const Evaluation& evaluation, size_t own_bytes) {
    const size_t effect_bytes = evaluation.effects.bytes.size();
    const size_t result_bytes = evaluation.verdict.results.size();
    if (effect_bytes > kSmallOutputBytes && get_executed_bytes() > 2 * max_backlog_bytes_ + own_bytes)
      return Cause::kShardBacklog;
    if (result_bytes > kSmallOutputBytes) {
      if (context_.iteration_result_bytes > kMaxResultBytesPerIteration) return Cause::kResultMemory;
      context_.iteration_result_bytes += result_bytes;
    }
    // A request id stores the results.
    const size_t record_bytes =
        effect_bytes + (piece.content.has_primary_rows() ? result_bytes : 0) +
        std::min(piece.content.secondary_row_count * result_bytes, kMaxCopiedResultBytes);
    const bool is_reserved = record_bytes <= 2 * piece.get_fields().size() + kSmallOutputBytes;
    return is_reserved ? Cause::kNone : reserve_bytes(record_bytes, /*has_begun=*/true);
  }

  Cause reserve_bytes(size_t byte_count, bool has_begun) {
    const size_t backlog_bytes = get_backlog_bytes();
    if (backlog_bytes + byte_count <= guaranteed_bytes_) return Cause::kNone;
    if (has_begun ? pool_.is_full(kPieceMarginBytes)
                  : !(pool_.has_capacity(shard_) && pool_.allows_item(byte_count)))
      return Cause::kWriteMemory;
    charge_.set_bytes(backlog_bytes + kCopyCount * byte_count);
    return Cause::kNone;
  }

  AdmissionContext& context_;
  const ShardId shard_;
  const ShardStore& store_;
  const Executor& executor_;
  const LagMonitor& lag_monitor_;
  const size_t max_backlog_bytes_;
  const size_t guaranteed_bytes_;
  MemoryPool& pool_;
  MemoryCharge charge_;
  size_t undecided_bytes_ = 0;
};

}  // namespace tideline
