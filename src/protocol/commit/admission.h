// Decides whether a leader has the memory for more work, by the limits of its shard and of its node.
#pragma once

#include "model/limits.h"
#include "protocol/execution/executor.h"

namespace tideline {

class Admission {
 public:
  explicit Admission(Executor& executor)
      : executor_(executor),
        guaranteed_bytes_(executor.context.options.memory_limits.guaranteed_replica_bytes),
        pool_(executor.context.memory->leaders),
        charge_(pool_, executor.shard) {}

  // The first of each pair is for the origin, and the second for the other shards of a transaction.
  bool admit_transaction(size_t byte_count) {
    return !executor_.refuses_transactions() && reserve_bytes(byte_count, /*has_begun=*/false);
  }
  bool admit_piece(size_t byte_count) {
    return !executor_.refuses_pieces() &&
           (byte_count <= kSmallOutputBytes || reserve_bytes(byte_count, /*has_begun=*/true));
  }

  // A small piece can have large effects and results.
  bool admit_transaction_output(const Piece& piece, const Evaluation& evaluation, NodeId gateway) {
    return (evaluation.verdict.results.size() <= kSmallOutputBytes ||
            executor_.context.outbox.has_capacity(gateway, Lane::kControl)) &&
           admit_records(piece, evaluation);
  }
  bool admit_piece_output(const Piece& piece, const Evaluation& evaluation) {
    return (evaluation.verdict.results.size() <= kSmallOutputBytes ||
            !executor_.context.memory->control_packets.is_full(kResultMarginBytes)) &&
           admit_records(piece, evaluation);
  }

  void update_charge() { charge_.set_bytes(executor_.get_backlog_bytes()); }

 private:
  // A leader holds each write in its overlay and in an epoch.
  static constexpr size_t kCopyCount = 2;
  // With these margins, the earlier pieces of a transaction cannot get its later ones refused. The origin
  // reserves the whole transaction, and each other shard its piece again.
  static constexpr size_t kPieceMarginBytes = 2 * kCopyCount * kMaxTransactionBytes;
  static constexpr size_t kResultMarginBytes = kMaxResultBytes;

  // Reserves memory for records that are much larger than their piece. A request id stores the results.
  bool admit_records(const Piece& piece, const Evaluation& evaluation) {
    const size_t record_bytes =
        evaluation.effects.bytes.size() + (piece.request_id.empty() ? 0 : evaluation.verdict.results.size());
    return record_bytes <= 2 * piece.get_fields().size() + kSmallOutputBytes ||
           reserve_bytes(record_bytes, /*has_begun=*/true);
  }

  bool reserve_bytes(size_t byte_count, bool has_begun) {
    const size_t backlog_bytes = executor_.get_backlog_bytes();
    if (backlog_bytes + byte_count <= guaranteed_bytes_) return true;
    const bool is_admitted =
        has_begun ? !pool_.is_full(kPieceMarginBytes) : pool_.has_capacity(executor_.shard);
    if (is_admitted) charge_.set_bytes(backlog_bytes + kCopyCount * byte_count);
    return is_admitted;
  }

  Executor& executor_;
  const size_t guaranteed_bytes_;
  MemoryPool& pool_;
  MemoryCharge charge_;
};

}  // namespace tideline
