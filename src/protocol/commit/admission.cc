#include "protocol/commit/admission.h"

#include "model/result_limit.h"

namespace tideline {
namespace {

LargeSend::SendKey get_send_key(const SendAddress& send) { return {send.node, send.worker, send.id}; }

LargeSend::AttemptKey get_attempt_key(const Piece& piece) {
  const AttemptId& id = piece.lock_plan.priority.attempt;
  return {id.origin, id.origin_term, id.sequence};
}

// An origin that decides evaluates its piece again, so only that evaluation counts.
LargeSend::Output get_piece_output(const Piece& piece, const Evaluation& evaluation) {
  const bool is_repeated = get_attempt_key(piece) == LargeSend::AttemptKey() && !piece.lock_plan.takes_locks;
  if (is_repeated || !evaluation.has_passed()) return {};
  // The origin's results may be those of another attempt than the next piece's.
  const bool has_attempt = get_attempt_key(piece) != LargeSend::AttemptKey();
  return {evaluation.appended_byte_count, has_attempt ? evaluation.verdict.results.size() : 0};
}

}  // namespace

bool Admission::is_large_send(const SendAddress& send) const {
  return context_.memory.large_send.is_holder(get_send_key(send));
}

// The earlier pieces hold their locks, so the sums are those of one point in the serial order. A rejection
// is final, so appends are summed by the homes of their shards, which no change of leaders affects.
void Admission::reject_excess(const Piece& piece, Evaluation& evaluation) {
  const LargeSend::Output own = get_piece_output(piece, evaluation);
  const LargeSend::Output earlier =
      context_.memory.large_send.get_output(get_send_key(piece.send), get_attempt_key(piece), get_home());
  if (own.result_bytes > 0 && earlier.result_bytes + own.result_bytes > kMaxResultBytes) {
    executor_.reject_evaluation(
        make_result_limit_rejection(earlier.result_bytes, evaluation.verdict.results));
  } else if (own.appended_bytes > 0 &&
             earlier.appended_bytes + own.appended_bytes > get_append_limit(piece)) {
    executor_.reject_evaluation({.outcome = Outcome::kRejected,
                                 .reject_reason = RejectReason::kValueTooLarge,
                                 .failed_operation = evaluation.last_append});
  }
}

Cause Admission::admit_large_output(const Piece& piece, const Evaluation& evaluation, size_t own_bytes) {
  const size_t result_bytes = evaluation.verdict.results.size();
  if (evaluation.effects.bytes.size() > kSmallOutputBytes &&
      get_executed_bytes() > 2 * max_backlog_bytes_ + own_bytes)
    return Cause::kShardBacklog;
  if (result_bytes > kSmallOutputBytes) {
    if (context_.iteration_result_bytes > kMaxResultBytesPerIteration) return Cause::kResultMemory;
    context_.iteration_result_bytes += result_bytes;
  }
  // A piece that needs no capacity must not start another overdraft of a full pool.
  const bool has_capacity =
      !pool_.is_full(kPieceMarginBytes) && !context_.memory.control_packets.is_full(kResultMarginBytes);
  const Cause cause = admit_record(piece, evaluation);
  if (cause == Cause::kNone && (has_capacity || is_large_send(piece.send))) {
    context_.memory.large_send.add_output(get_send_key(piece.send), get_attempt_key(piece), get_home(),
                                          get_piece_output(piece, evaluation));
  }
  return cause;
}

Cause Admission::admit_record(const Piece& piece, const Evaluation& evaluation) {
  const size_t result_bytes = evaluation.verdict.results.size();
  // A request id stores the results.
  const size_t record_bytes =
      evaluation.effects.bytes.size() + (piece.content.has_primary_rows ? result_bytes : 0) +
      std::min(piece.content.secondary_row_count * result_bytes, kMaxCopiedResultBytes);
  const bool is_reserved = record_bytes <= 2 * piece.get_fields().size() + kSmallOutputBytes;
  // The pool counts the keys of a waiting piece twice: with the piece, and as objects of the overlay.
  return is_reserved ? Cause::kNone : reserve_bytes(record_bytes, &piece.send, 2 * piece.get_memory_bytes());
}

size_t Admission::estimate_origin_bytes(size_t backlog_bytes) const {
  if (recent_piece_bytes_ == 0) return backlog_bytes;
  return backlog_bytes * recent_transaction_bytes_ / (recent_transaction_bytes_ + recent_piece_bytes_);
}

Cause Admission::reserve_bytes(size_t byte_count, const SendAddress* begun_send, size_t own_bytes) {
  const size_t backlog_bytes = get_pooled_bytes();
  if (backlog_bytes + byte_count <= guaranteed_bytes_) return Cause::kNone;
  // The pool refuses no small piece. If those counted against the guarantee, a shard that receives many, such
  // as a merchant's, could start no transaction for as long as the pool is full.
  if (begun_send == nullptr && byte_count <= kSmallOutputBytes &&
      estimate_origin_bytes(backlog_bytes) + byte_count <= guaranteed_bytes_)
    return Cause::kNone;
  if (begun_send != nullptr ? pool_.is_full(kPieceMarginBytes + own_bytes) && !is_large_send(*begun_send)
                            : !(pool_.has_capacity(shard_) && pool_.allows_item(byte_count)))
    return Cause::kWriteMemory;
  charge_.set_bytes(backlog_bytes + kCopyCount * byte_count);
  return Cause::kNone;
}

}  // namespace tideline
