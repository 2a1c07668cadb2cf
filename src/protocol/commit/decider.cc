#include "protocol/commit/decider.h"

#include "model/limits.h"
#include "protocol/commit/timeouts.h"

namespace tideline {
namespace {

// Participants repeat the inquiries that do not fit.
constexpr size_t kMaxEarlyInquiryCount = 100'000;

}  // namespace

// The attempt may have been aborted while the piece waited.
struct Decider::DeciderPiece final : Piece, Recycled<DeciderPiece> {
  DeciderPiece(Decider& owner, const AttemptId& id) : owner(owner), id(id) {}
  void on_evaluated(Evaluation& evaluation) override {
    const Cause cause = owner.admission_.admit_piece_output(*this, evaluation);
    if (cause != Cause::kNone) return on_aborted(cause);
    if (PendingAttempt* pending = owner.attempts_.find_object(id)) owner.commit_attempt(*pending, evaluation);
  }
  void on_aborted(Cause cause) override {
    if (PendingAttempt* pending = owner.attempts_.find_object(id)) owner.abort_attempt(*pending, cause);
  }

  Decider& owner;
  AttemptId id;
};

Decider::PendingAttempt* Decider::find_or_create_attempt(const Attempt& attempt) {
  if (PendingAttempt* pending = attempts_.find_object(attempt.id)) return pending;
  if (attempt.decider_term != executor_.term || attempt.expiry_index < executor_.builder.get_index() ||
      fenced_.contains(attempt.id)) {
    return nullptr;
  }
  PendingAttempt& pending = attempts_.insert_object(std::make_unique<PendingAttempt>(*this, attempt));
  pending.deadline = get_attempt_deadline(context_, attempt.id.origin);
  incomplete_.push_back(pending);
  return &pending;
}

bool Decider::handle_input(const DecideRequest& request, std::string_view fields, Reservation reservation) {
  const Attempt& attempt = request.attempt;
  const bool is_origin = attempt.id.origin == executor_.shard;
  auto piece = std::make_unique<DeciderPiece>(*this, attempt.id);
  piece->keep_message({get_message_type<DecideRequest>(), executor_.shard}, fields);
  if (!piece->decode_operations(piece->find_copy(request.operations, fields))) return false;
  PendingAttempt* pending = find_or_create_attempt(attempt);
  if (pending == nullptr) {
    // The piece is delivered only once, so the attempt can never commit.
    const Cause cause = get_undecidable_cause(attempt);
    if (is_origin) {
      context_.outbox.report_abort(attempt.send, cause);
    } else {
      send_abort(attempt.id, attempt.id.origin, cause, /*is_presumed=*/false);
    }
    return true;
  }
  piece->request_id = piece->find_copy(request.request_id, fields);
  piece->digest = request.digest;
  piece->send = attempt.send;
  piece->age = attempt.age;
  piece->holds_locks_elsewhere = true;
  piece->reservation = std::move(reservation);
  pending->piece = std::move(piece);
  if (!is_origin) add_ballot(*pending, request.ballot);
  if (const Cause cause = admission_.admit_piece(fields.size()); cause != Cause::kNone) {
    abort_attempt(*pending, cause);
  } else {
    advance_attempt(*pending);
  }
  return true;
}

void Decider::handle_input(const Vote& vote) {
  const Ballot& ballot = vote.ballot;
  PendingAttempt* pending = find_or_create_attempt(vote.attempt);
  if (pending == nullptr) {
    if (ballot.verdict.outcome == Outcome::kCommitted) handle_input(Inquiry{vote.attempt, ballot.shard});
  } else if (ballot.verdict.outcome == Outcome::kAborted) {
    abort_attempt(*pending, ballot.verdict.cause);
  } else {
    add_ballot(*pending, ballot);
    advance_attempt(*pending);
  }
}

void Decider::add_ballot(PendingAttempt& pending, const Ballot& ballot) {
  ++pending.vote_count;
  pending.dependencies.merge_vector(ballot.dependencies);
  executor_.builder.advance_clock(ballot.clock);
  if (ballot.verdict.outcome == Outcome::kRejected) {
    pending.rejection = ballot.verdict;
  } else {
    pending.participants.push_back(ballot.shard);
    pending.results += ballot.verdict.results;
  }
}

void Decider::advance_attempt(PendingAttempt& pending) {
  pending.charge.set_bytes(pending.results.size() +
                           (pending.piece == nullptr ? 0 : pending.piece->get_fields().size()));
  if (pending.piece == nullptr || pending.vote_count != pending.attempt.vote_count) return;
  if (pending.results.size() > kMaxResultBytes) {
    pending.rejection = {.outcome = Outcome::kRejected, .reject_reason = RejectReason::kResultTooLarge};
  }
  if (pending.rejection.outcome != Outcome::kRejected && is_chain(*pending.piece)) {
    await_votes(pending);
  } else {
    submit_piece(pending);
  }
}

bool Decider::is_chain(const Piece& piece) const {
  const auto& operations = piece.operations;
  return context_.options.scheduling.durable_votes &&
         std::any_of(operations.begin(), operations.end(),
                     [](const auto& operation) { return operation.is_write(); }) &&
         std::any_of(operations.begin(), operations.end(), [&](const PieceOperation& operation) {
           return operation.is_exact() && operation.reads_item() &&
                  context_.directory.get_exact_access_rate(operation.partition_hash) >= kChainAccessRate;
         });
}

// Every later link of the chain depends on the votes, and would be rolled back if one were lost. Waiting for
// a leader on this node that does not lag would gain nothing: a failure of the node loses the chain's own
// epochs too.
void Decider::await_votes(PendingAttempt& pending) {
  pending.dependencies.erase_if([&](const Position& position) {
    const Directory::Leader& leader = context_.directory.get_leader(position.shard);
    const bool is_colocated =
        leader.node == context_.node && leader.status.term == position.term && !leader.status.is_lagging;
    if (is_colocated) pending.colocated_dependencies.add_position(position);
    return is_colocated;
  });
  context_.tracker.watch_dependencies(pending);
}

void Decider::on_votes_settled(PendingAttempt& pending, Durability durability) {
  if (durability == Durability::kLost) {
    abort_attempt(pending, Cause::kDependencyLost);
  } else if (pending.piece != nullptr) {
    submit_piece(pending);
  }
}

void Decider::submit_piece(PendingAttempt& pending) {
  pending.ListHook<PendingAttempt>::unlink();
  pending.piece->skips_operations = pending.rejection.outcome == Outcome::kRejected;
  pending.piece->max_result_bytes = kMaxResultBytes - std::min(kMaxResultBytes, pending.results.size());
  pending.charge.set_bytes(pending.results.size());
  executor_.scheduler.submit_piece(std::move(pending.piece));
}

void Decider::commit_attempt(PendingAttempt& pending, Evaluation& evaluation) {
  const Attempt& attempt = pending.attempt;
  if (attempt.expiry_index < executor_.builder.get_index()) {
    abort_attempt(pending, Cause::kVoteTimeout);
    return;
  }
  if (evaluation.status == Evaluation::Status::kStored) {
    // Another send of the request id committed first. The gateway ignores the abort, which follows the
    // answer.
    const Answer answer = executor_.commit_evaluation(evaluation, /*is_write=*/false,
                                                      /*stores_outcome=*/false, /*touched_shards=*/0);
    context_.outbox.send_report(attempt.send, answer, evaluation.dependencies);
    abort_attempt(pending, Cause::kLockConflict);
    return;
  }
  if (pending.rejection.outcome == Outcome::kRejected) {
    evaluation.verdict = pending.rejection;
  } else if (evaluation.verdict.outcome == Outcome::kCommitted) {
    evaluation.verdict.results = pending.results.append(evaluation.verdict.results);
  }
  evaluation.dependencies.merge_vector(pending.dependencies);
  evaluation.dependencies.merge_vector(pending.colocated_dependencies);
  uint64_t touched_shards = get_shard_bit(executor_.shard);
  for (const ShardId participant : pending.participants) touched_shards |= get_shard_bit(participant);
  const bool is_origin = attempt.id.origin == executor_.shard;
  const Answer answer =
      executor_.commit_evaluation(evaluation, !attempt.is_read_only, is_origin, touched_shards);

  const CommitRecord record{attempt.id, evaluation.dependencies, answer.verdict, pending.participants};
  const bool is_retained = !attempt.is_read_only && !pending.participants.empty();
  if (is_retained) retained_commits_.retain_commit(executor_.builder.open_record(record), record);
  for (const ShardId participant : pending.participants) {
    context_.router.send_to_leader(participant,
                                   make_decision(record, executor_.shard, participant, is_retained));
  }
  // The origin reports too, which suffices if the gateway is on its node.
  if (is_origin || context_.directory.get_leader(attempt.id.origin).node != attempt.send.node) {
    context_.outbox.send_report(attempt.send, answer, evaluation.dependencies);
  }
  attempts_.erase_object(pending);
}

void Decider::abort_attempt(PendingAttempt& pending, Cause cause) {
  const Attempt& attempt = pending.attempt;
  for (const ShardId participant : pending.participants)
    send_abort(attempt.id, participant, cause, /*is_presumed=*/false);
  if (attempt.id.origin == executor_.shard) context_.outbox.report_abort(attempt.send, cause);
  fence_attempt(attempt, cause);
  attempts_.erase_object(pending);
}

void Decider::send_abort(const AttemptId& attempt, ShardId participant, Cause cause, bool is_presumed) {
  context_.router.send_to_leader(participant, Decision{.attempt = attempt,
                                                       .decider = executor_.shard,
                                                       .verdict = make_abort_answer(cause).verdict,
                                                       .is_presumed = is_presumed});
}

void Decider::fence_attempt(const Attempt& attempt, Cause cause) {
  if (fenced_.try_emplace(attempt.id, cause).second)
    fence_expiries_.emplace_back(attempt.expiry_index, attempt.id);
}

Cause Decider::get_undecidable_cause(const Attempt& attempt) const {
  if (attempt.decider_term != executor_.term) return Cause::kLeaderChanged;
  const auto fence = fenced_.find(attempt.id);
  return fence != fenced_.end() ? fence->second : Cause::kVoteTimeout;
}

bool Decider::is_cut_final() const {
  return context_.tracker.classify_position({executor_.shard, executor_.term, executor_.first_index}) ==
         Durability::kDurable;
}

void Decider::handle_input(const Inquiry& inquiry) {
  const Attempt& attempt = inquiry.attempt;
  if (attempt.decider_term > executor_.term) return;
  if (attempt.decider_term < executor_.term && !is_cut_final()) {
    if (early_inquiries_.size() < kMaxEarlyInquiryCount) early_inquiries_.push_back(inquiry);
    return;
  }
  if (retained_commits_.resend_decision(attempt.id, inquiry.participant)) return;
  if (attempt.decider_term == executor_.term && !is_planted(PlantedBug::skip_fence)) {
    // An attempt in progress ends by itself, and may still commit: a participant's new leader asks at once.
    if (attempts_.find_object(attempt.id) != nullptr) return;
    fence_attempt(attempt, Cause::kVoteTimeout);
  }
  send_abort(attempt.id, inquiry.participant, get_undecidable_cause(attempt), /*is_presumed=*/true);
}

void Decider::run_timers() {
  while (!incomplete_.empty() && incomplete_.front().deadline <= context_.now) {
    abort_attempt(incomplete_.front(), Cause::kVoteTimeout);
  }
  while (!fence_expiries_.empty() && fence_expiries_.front().first < executor_.builder.get_index()) {
    fenced_.erase(fence_expiries_.front().second);
    fence_expiries_.pop_front();
  }
  if (!early_inquiries_.empty() && is_cut_final()) {
    for (const Inquiry& inquiry : std::exchange(early_inquiries_, {})) handle_input(inquiry);
  }
}

}  // namespace tideline
