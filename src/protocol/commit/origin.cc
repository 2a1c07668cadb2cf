#include "protocol/commit/origin.h"

#include "base/check.h"
#include "base/hash.h"
#include "model/limits.h"

namespace tideline {
namespace {

constexpr size_t kTypicalPieceBytes = 200;

struct RemotePiece {
  ShardId shard = 0;
  uint32_t exact_access_rate = 0;
  std::string operations;
};

// True if the provisional answer can assume that `operation` passes and returns nothing.
bool is_predictable(const Operation& operation) {
  return operation.is_write() && !operation.has_min && !operation.has_max;
}

}  // namespace

struct Origin::OriginPiece final : Piece, Recycled<OriginPiece> {
  explicit OriginPiece(Origin& owner) : owner(owner) {}
  void on_evaluated(Evaluation& evaluation) override { owner.execute_piece(*this, evaluation); }
  void on_aborted(Cause cause) override { owner.context_.outbox.report_abort(send, cause); }
  void on_postponed(Evaluation& evaluation) override { owner.send_early_answer(*this, evaluation); }

  Origin& owner;
  bool is_write = false;
  // It has a write other than a delete.
  bool adds_data = false;
  absl::InlinedVector<RemotePiece, 2> remote_pieces;
  bool are_remote_pieces_predictable = true;
  ShardId decider = 0;
  bool has_provisional_answer = false;
};

bool Origin::handle_input(const Submit& submit, std::string_view fields) {
  auto piece = std::make_unique<OriginPiece>(*this);
  piece->send = submit.send;
  piece->keep_message({get_message_type<Submit>(), executor_.shard}, fields);
  piece->age = submit.age;
  piece->max_result_bytes = kMaxResultBytes;
  if (!split_transaction(piece->find_copy(submit.transaction, fields), *piece)) return false;
  if (!piece->remote_pieces.empty()) choose_decider(*piece);
  executor_.scheduler.submit_piece(std::move(piece));
  return true;
}

bool Origin::split_transaction(std::string_view transaction, OriginPiece& piece) {
  Decoder decoder(transaction);
  std::string_view request_id;
  uint64_t age = 0;
  uint16_t operation_count = 0;
  if (!decoder.read(request_id, age)) return false;
  const std::string_view operation_bytes = decoder.get_remainder();
  if (!decoder.read(operation_count) || operation_count == 0 || operation_count > kMaxOperationCount)
    return false;

  std::string_view partition;
  uint64_t partition_hash = 0;
  RemotePiece* remote = nullptr;
  for (uint16_t index = 0; index < operation_count; ++index) {
    // Decoding in place spares a local operation its copy.
    PieceOperation& operation = piece.operations.emplace_back(index);
    if (!decoder.read(operation) || !is_executable(operation, operation_count == 1)) return false;
    piece.is_write |= operation.is_write();
    piece.adds_data |= operation.is_write() && operation.kind != OperationKind::kDelete;
    if (operation.partition != partition) {
      partition = operation.partition;
      partition_hash = hash_bytes(partition);
      const ShardId shard =
          index == 0 ? executor_.shard : context_.topology.find_shard(partition, partition_hash);
      remote = nullptr;
      if (shard != executor_.shard) {
        remote = std::find_if(piece.remote_pieces.begin(), piece.remote_pieces.end(),
                              [&](const RemotePiece& candidate) { return candidate.shard == shard; });
        if (remote == piece.remote_pieces.end())
          remote = &piece.remote_pieces.emplace_back(RemotePiece{shard});
        remote->exact_access_rate =
            std::max(remote->exact_access_rate, context_.directory.get_exact_access_rate(partition_hash));
      }
    }
    if (remote == nullptr) {
      operation.partition_hash = partition_hash;
    } else {
      if (remote->operations.empty()) remote->operations.reserve(kTypicalPieceBytes);
      append_encoded(remote->operations, index, operation);
      piece.are_remote_pieces_predictable &= is_predictable(operation);
      piece.operations.pop_back();
    }
  }
  const size_t operation_byte_count = operation_bytes.size() - decoder.get_remainder().size();
  std::string_view id_partition;
  if (!decoder.read(id_partition)) return false;
  if (piece.operations[0].kind == OperationKind::kLookUp) {
    piece.request_id = piece.operations[0].item;
    piece.is_look_up = piece.skips_operations = true;
  } else if (piece.is_write) {
    piece.request_id = request_id;
    piece.digest = hash_bytes(operation_bytes.substr(0, operation_byte_count));
  }
  return decoder.is_empty();
}

void Origin::choose_decider(OriginPiece& piece) const {
  const Directory& directory = context_.directory;
  // Only the decider takes no locks, so the hottest shard should decide. Among equals, the farthest one does:
  // its replication then overlaps the return of its decision.
  const auto rank = [&](ShardId shard, uint32_t exact_access_rate) {
    const bool is_lagging =
        directory.get_leader(shard).status.is_lagging && exact_access_rate < kChainAccessRate;
    return std::tuple(directory.can_decide(shard, context_.now), !is_lagging,
                      context_.options.scheduling.hot_decider ? exact_access_rate : 0,
                      shard != executor_.shard, directory.get_round_trip_to_leader(shard));
  };
  uint32_t exact_access_rate = 0;
  for (const PieceOperation& operation : piece.operations) {
    exact_access_rate =
        std::max(exact_access_rate, directory.get_exact_access_rate(operation.partition_hash));
  }
  piece.decider = executor_.shard;
  auto best_rank = rank(executor_.shard, exact_access_rate);
  for (const RemotePiece& remote : piece.remote_pieces) {
    piece.lock_duration = std::max(piece.lock_duration, directory.get_round_trip_to_leader(remote.shard));
    if (const auto remote_rank = rank(remote.shard, remote.exact_access_rate); remote_rank > best_rank) {
      best_rank = remote_rank;
      piece.decider = remote.shard;
    }
  }
  piece.takes_locks = piece.decider != executor_.shard;
}

bool Origin::lacks_disk_space(const OriginPiece& piece) const {
  if (!piece.is_write || context_.disk_space.is_ample(context_.now)) return false;
  const auto lacks_space = [&](ShardId shard) {
    return context_.disk_space.get_shard_space(context_.topology.shards[shard], context_.now) >=
           (piece.adds_data ? DiskSpace::kLow : DiskSpace::kExhausted);
  };
  return lacks_space(executor_.shard) ||
         std::ranges::any_of(piece.remote_pieces, lacks_space, &RemotePiece::shard);
}

void Origin::execute_piece(OriginPiece& piece, Evaluation& evaluation) {
  // The resend of a stored request id writes nothing, so it gets its outcome even from a full disk.
  if (evaluation.status != Evaluation::Status::kStored && lacks_disk_space(piece))
    return piece.on_aborted(Cause::kDiskFull);
  const Cause cause = admission_.admit_transaction_output(piece, evaluation, piece.send.node);
  if (cause != Cause::kNone) return piece.on_aborted(cause);
  const bool has_passed =
      evaluation.status == Evaluation::Status::kExecuted && evaluation.verdict.outcome == Outcome::kCommitted;
  if (has_passed && !piece.remote_pieces.empty()) {
    if (!hold_if_unavailable(piece)) start_attempt(piece, evaluation);
    return;
  }
  const Answer answer = executor_.commit_evaluation(evaluation, piece.is_write, /*stores_outcome=*/true,
                                                    get_shard_bit(executor_.shard));
  context_.outbox.send_report(piece.send, answer, evaluation.dependencies);
}

bool Origin::hold_if_unavailable(OriginPiece& piece) {
  const Directory& directory = context_.directory;
  bool has_candidate = directory.can_decide(executor_.shard, context_.now);
  for (const RemotePiece& remote : piece.remote_pieces) {
    has_candidate |= directory.can_decide(remote.shard, context_.now);
    if (directory.is_available(remote.shard, context_.now)) continue;
    context_.router.hold_message(remote.shard, piece.envelope, std::string(piece.get_fields()));
    return true;
  }
  if (directory.can_decide(piece.decider, context_.now)) return false;
  // The decider has announced a handover since it was chosen. Starting again chooses another.
  if (has_candidate) {
    context_.router.forward_message(piece.envelope, piece.get_fields());
  } else {
    context_.router.hold_for_handover(piece.decider, piece.envelope, std::string(piece.get_fields()));
  }
  return true;
}

void Origin::send_early_answer(OriginPiece& piece, const Evaluation& evaluation) {
  if (!context_.options.scheduling.early_provisional || piece.has_provisional_answer ||
      !piece.are_remote_pieces_predictable || piece.remote_pieces.empty() ||
      !evaluation.verdict.results.empty() || !evaluation.fits_reservations || lacks_disk_space(piece)) {
    return;
  }
  piece.has_provisional_answer = true;
  piece.reservation = evaluation.reserve_amounts();
  context_.outbox.send_report(piece.send, {.verdict = evaluation.verdict});
}

void Origin::start_attempt(OriginPiece& piece, Evaluation& evaluation) {
  const LeaderStatus& decider_status = context_.directory.get_leader(piece.decider).status;
  const EpochIndex decider_index =
      std::max(decider_status.last_index, context_.tracker.get_last_publication(piece.decider).index);
  const Attempt attempt{.id = {executor_.shard, executor_.term, ++attempt_count_},
                        .decider = piece.decider,
                        .decider_term = decider_status.term,
                        .expiry_index = decider_index + context_.options.attempt_expiry_epochs,
                        .vote_count = static_cast<uint16_t>(piece.remote_pieces.size()),
                        .is_read_only = !piece.is_write,
                        .age = piece.age,
                        .send = piece.send};
  const auto longest_round_trip_us = static_cast<uint32_t>(piece.lock_duration.count());
  if (!piece.takes_locks) {
    // The origin decides, so its piece runs again after the votes.
    send_early_answer(piece, evaluation);
    std::string operations;
    for (const PieceOperation& operation : piece.operations) {
      append_encoded(operations, operation.index, operation);
    }
    const std::string fields = encode(DecideRequest{attempt, operations, {}, piece.request_id, piece.digest});
    DecideRequest request;
    TIDELINE_CHECK(decode(fields, request) &&
                   decider_.handle_input(request, fields, std::move(piece.reservation)));
    for (const RemotePiece& remote : piece.remote_pieces) {
      context_.router.send_to_leader(remote.shard,
                                     PrepareRequest{attempt, remote.operations, longest_round_trip_us});
    }
    return;
  }
  DecideRequest request{attempt};
  Participant::Prepared& prepared =
      participant_.prepare_piece(attempt, evaluation, piece.lock_duration, request.ballot);
  for (const RemotePiece& remote : piece.remote_pieces) {
    if (remote.shard == piece.decider) {
      request.operations = remote.operations;
    } else {
      participant_.send_after_prepare(prepared, remote.shard,
                                      PrepareRequest{attempt, remote.operations, longest_round_trip_us});
    }
  }
  participant_.send_after_prepare(prepared, piece.decider, request);
  if (piece.are_remote_pieces_predictable && (evaluation.fits_reservations || piece.has_provisional_answer)) {
    context_.outbox.send_report(piece.send, {.verdict = evaluation.verdict}, request.ballot.dependencies);
  }
}

}  // namespace tideline
