#include "protocol/commit/decider.h"

#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "model/limits.h"

namespace tideline {
namespace {

// Participants repeat the queries that do not fit.
constexpr size_t kMaxEarlyQueryCount = 100'000;

}  // namespace

// The attempt may have been aborted while the piece waited.
struct Decider::DeciderPiece final : Piece, Recycled<DeciderPiece> {
  DeciderPiece(Decider& owner, const AttemptId& id) : owner(owner), id(id) {}
  void on_evaluated(Evaluation& evaluation) override {
    PendingAttempt* pending = owner.attempts_.find_object(id);
    if (pending == nullptr) return;
    if (pending->tally.has_passed() && evaluation.has_passed())
      owner.reject_excess_appends(pending->tally, evaluation);
    const size_t own_bytes = pending->tally.get_result_bytes() + owner.open_attempts_.get_attempt_bytes(id);
    Cause cause = Cause::kNone;
    if (!pending->attempt.is_read_only && pending->tally.has_passed() && evaluation.has_passed()) {
      const size_t result_bytes = pending->tally.get_result_bytes() + evaluation.verdict.results.size();
      for (const ShardId participant : pending->tally.get_participants()) {
        if (cause == Cause::kNone)
          cause = owner.admission_.admit_write_results(send, participant, result_bytes);
      }
    }
    if (cause == Cause::kNone) cause = owner.admission_.admit_piece_output(*this, evaluation, own_bytes);
    if (cause != Cause::kNone) return on_aborted({cause});
    owner.decide_attempt(*pending, *this, evaluation);
  }
  void on_long_wait(const Wait& wait) override {
    owner.context_.reporter.report_wait(send, owner.builder_.get_shard(), wait);
  }
  void on_aborted(const PieceAbort& abort) override {
    PendingAttempt* pending = owner.attempts_.find_object(id);
    if (pending == nullptr) return;
    owner.abort_attempt(*pending, abort.cause,
                        get_retry_delay(owner.context_.cluster_view, pending->attempt, abort));
  }

  Decider& owner;
  AttemptId id;
};

Decider::PendingAttempt* Decider::find_or_create_attempt(const Attempt& attempt) {
  if (PendingAttempt* pending = attempts_.find_object(attempt.id)) return pending;
  if (attempt.decider_term != first_position_.term || attempt.expiry_index < builder_.get_index() ||
      fences_.contains(attempt.id)) {
    return nullptr;
  }
  PendingAttempt& pending = attempts_.insert_object(std::make_unique<PendingAttempt>(*this, attempt));
  pending.deadline = context_.get_attempt_deadline(attempt.id.origin);
  incomplete_.push_back(pending);
  return &pending;
}

void Decider::start_own_attempt(DecideRequest request, const Piece& piece, Reservation reservation) {
  const PieceContent& content = piece.content;
  std::string operations;
  for (const PieceOperation& operation : content.operations)
    append_encoded(operations, operation.index, operation);
  request.piece = {operations, content.request_id, {}, piece.lock_plan.intends_to_write};
  request.piece.priority_boost_us = piece.lock_plan.priority_boost_us;
  request.piece.home_append_mebibytes = content.home_append_mebibytes;
  // The new piece needs its own copy of the bytes, and may be forwarded as this message.
  const std::string fields = encode(request);
  const bool is_valid = decode(fields, request) && add_piece(request, fields, std::move(reservation));
  TIDELINE_CHECK(is_valid);
}

bool Decider::add_piece(const DecideRequest& request, std::string_view fields, Reservation reservation) {
  const Attempt& attempt = request.attempt;
  auto piece = std::make_unique<DeciderPiece>(*this, attempt.id);
  piece->keep_message({get_message_type<DecideRequest>(), get_shard()}, fields);
  const auto is_shard = [](const auto& entry) { return entry.shard < kMaxShardCount; };
  if (!piece->decode_content(request.piece, fields) || !std::ranges::all_of(request.other_voters, is_shard) ||
      !std::ranges::all_of(request.deferred_requests, is_shard))
    return false;
  PendingAttempt* pending = find_or_create_attempt(attempt);
  if (pending == nullptr) {
    // The piece is delivered only once, so the attempt can never commit.
    send_abort(attempt, attempt.id.origin, Decision::Kind::kAbort);
    for (const ExpectedVoter& voter : request.other_voters)
      send_abort(attempt, voter.shard, Decision::Kind::kAbort);
    return true;
  }
  retained_commits_.prefetch_entry(attempt.id);
  piece->send = attempt.send;
  piece->lock_plan = {.priority = {attempt.start_timestamp, attempt.id},
                      .holds_locks_elsewhere = true,
                      .is_cross_shard_read = attempt.is_read_only,
                      .intends_to_write = request.piece.intends_to_write,
                      .priority_boost_us = request.piece.priority_boost_us};
  piece->reservation = std::move(reservation);
  pending->piece = std::move(piece);
  pending->discards_rejection = request.discards_rejection;
  pending->refusal = request.refusal;
  if (!request.other_voters.empty()) pending->other_voters = request.other_voters;
  if (!request.deferred_requests.empty()) pending->deferred_requests = request.deferred_requests;
  // An origin has admitted the whole transaction.
  if (is_origin(attempt)) {
    advance_attempt(*pending);
    return true;
  }
  const Cause cause = admission_.admit_piece(attempt.send, fields.size(), pending->tally.get_result_bytes());
  add_vote(*pending, request.vote);
  if (cause != Cause::kNone) {
    abort_attempt(*pending, cause);
  } else {
    advance_attempt(*pending);
  }
  return true;
}

void Decider::handle_prepare_reply(const PrepareReply& message) {
  const Vote& vote = message.vote;
  PendingAttempt* pending = find_or_create_attempt(message.attempt);
  if (pending == nullptr) {
    if (vote.is_prepared) handle_query({message.attempt, vote.shard});
  } else if (vote.verdict.outcome == Outcome::kAborted) {
    abort_attempt(*pending, vote.verdict.cause, Duration(vote.retry_delay_us));
  } else {
    add_vote(*pending, vote);
    advance_attempt(*pending);
  }
}

void Decider::add_vote(PendingAttempt& pending, const Vote& vote) {
  pending.tally.add_vote(vote);
  pending.dependencies.merge_vector(vote.dependencies);
  builder_.advance_clock(vote.clock);
}

bool Decider::awaits_failed_leader(const PendingAttempt& pending) const {
  const auto has_failed = [&](const ExpectedVoter& voter) {
    return voter.term <= context_.cluster_view.get_leader(voter.shard).last_failed_term;
  };
  if (pending.piece == nullptr)
    return has_failed({pending.attempt.id.origin, pending.attempt.id.origin_term});
  return pending.tally.get_vote_count() < pending.attempt.vote_count &&
         std::ranges::any_of(pending.other_voters, has_failed);
}

void Decider::on_new_term() {
  for (auto next = incomplete_.begin(); next != incomplete_.end();) {
    if (PendingAttempt& pending = *next++; awaits_failed_leader(pending))
      abort_attempt(pending, Cause::kLeaderChanged);
  }
}

void Decider::on_route_change(NodeId node) {
  const auto is_led_there = [&](ShardId shard) {
    return context_.cluster_view.get_leader(shard).node == node;
  };
  IntrusiveList<PendingAttempt, PendingAttempt> affected;
  for (auto next = incomplete_.begin(); next != incomplete_.end();) {
    PendingAttempt& pending = *next++;
    if (!is_led_there(pending.attempt.id.origin) &&
        std::ranges::none_of(pending.other_voters, is_led_there, &ExpectedVoter::shard))
      continue;
    pending.deadline = std::min(pending.deadline, context_.clock.now + context_.get_transit_timeout());
    pending.ListHook<PendingAttempt>::unlink();
    affected.push_back(pending);
  }
  incomplete_.splice(incomplete_.begin(), affected);
}

void Decider::send_deferred_requests(PendingAttempt& pending) {
  for (const auto& [shard, fields] : std::exchange(pending.deferred_requests, {}))
    context_.router.forward_message({get_message_type<PrepareRequest>(), shard}, fields);
  restart_deadline(pending);
}

void Decider::advance_attempt(PendingAttempt& pending) {
  if (awaits_failed_leader(pending)) return abort_attempt(pending, Cause::kLeaderChanged);
  if (!pending.deferred_requests.empty() &&
      pending.tally.get_vote_count() + pending.deferred_requests.size() >= pending.attempt.vote_count)
    send_deferred_requests(pending);
  pending.charge.set_bytes(pending.tally.get_result_bytes() +
                           (pending.piece == nullptr ? 0 : pending.piece->get_fields().size()));
  if (pending.piece == nullptr || pending.tally.get_vote_count() != pending.attempt.vote_count) return;
  if (pending.tally.has_passed() && is_hot_read_modify_write(*pending.piece)) {
    await_votes(pending);
  } else {
    submit_piece(pending);
  }
}

bool Decider::is_hot_read_modify_write(const Piece& piece) const {
  return context_.options.scheduling.durable_votes && piece.content.has_writes() &&
         std::ranges::any_of(piece.content.operations, [&](const PieceOperation& operation) {
           return operation.is_exact() && operation.reads_item() &&
                  context_.cluster_view.get_exact_access_rate(operation.partition_name.stored_hash) >=
                      kChainAccessRate;
         });
}

// Every later link of the chain depends on the votes, and would be rolled back if one were lost. Waiting for
// a leader on this node that does not lag would gain nothing: a failure of the node loses the chain's own
// epochs too.
void Decider::await_votes(PendingAttempt& pending) {
  pending.dependencies.erase_if([&](const Position& position) {
    const ClusterView::Leader& leader = context_.cluster_view.get_leader(position.shard);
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
  PieceContent& content = pending.piece->content;
  if (pending.tally.has_passed()) {
    content.max_result_bytes = kMaxResultBytes - pending.tally.get_result_bytes();
  } else {
    // Only the rows of the request id can still change the verdict.
    content.operations.clear();
  }
  pending.charge.set_bytes(pending.tally.get_result_bytes());
  executor_.submit_piece(std::move(pending.piece));
}

// Admission::reject_excess sees only the pieces that one node leads.
void Decider::reject_excess_appends(const VoteTally& tally, const Evaluation& evaluation) {
  if (tally.get_appends().empty()) return;
  const auto get_home = [&](ShardId shard) { return context_.topology.shards[shard].replicas[0]; };
  std::vector<uint64_t> bytes_by_home(context_.topology.nodes.size());
  bytes_by_home[get_home(get_shard())] = evaluation.appended_byte_count;
  for (const auto& [shard, byte_count, last_append, max_home_bytes] : tally.get_appends()) {
    // The origin's topology may be later than this one.
    if (shard >= context_.topology.shards.size()) continue;
    uint64_t& home_bytes = bytes_by_home[get_home(shard)];
    home_bytes += byte_count;
    if (home_bytes <= max_home_bytes) continue;
    return executor_.reject_evaluation({.outcome = Outcome::kRejected,
                                        .reject_reason = RejectReason::kValueTooLarge,
                                        .failed_operation = last_append});
  }
}

void Decider::decide_attempt(PendingAttempt& pending, const Piece& piece, Evaluation& evaluation) {
  const Attempt& attempt = pending.attempt;
  if (attempt.expiry_index < builder_.get_index()) return abort_attempt(pending, Cause::kVoteTimeout);
  VoteTally& tally = pending.tally;
  // An attempt has one decision, which needs every vote.
  TIDELINE_CHECK(!fences_.contains(attempt.id) && attempt.decider_term == first_position_.term &&
                 tally.get_vote_count() >= attempt.vote_count);
  tally.add_verdict(evaluation.verdict, evaluation.finding, evaluation.has_conclusive_conflict);
  if (pending.refusal != Cause::kNone && !tally.is_stored()) return abort_attempt(pending, pending.refusal);
  tally.add_secondary_rows(piece.content.secondary_row_count);
  evaluation.verdict = tally.get_verdict();
  evaluation.dependencies.merge_vector(pending.dependencies);
  evaluation.dependencies.merge_vector(pending.colocated_dependencies);
  if (tally.is_stored() && !fill_id_partition(pending, evaluation)) return;

  const bool writes =
      !attempt.is_read_only && !tally.is_stored() && (tally.has_passed() || !pending.discards_rejection);
  if (writes) {
    uint64_t touched_shards = get_shard_bit(get_shard());
    for (const ShardId participant : tally.get_participants()) touched_shards |= get_shard_bit(participant);
    const bool stores_results =
        piece.content.has_primary_rows || (piece.content.secondary_row_count > 0 && tally.copies_results());
    executor_.commit_evaluation(evaluation, stores_results, touched_shards);
    executor_.record_commit(evaluation.verdict, evaluation.effects, piece.lock_plan.get_original_timestamp());
  } else {
    executor_.order_evaluation(evaluation);
  }
  CommitRecord record{attempt.id, evaluation.dependencies, evaluation.verdict, tally.get_participants()};
  if (!record.verdict.results.empty()) record.id_holders = tally.get_id_holders();
  if (writes && !record.participants.empty()) retained_commits_.open_commit(record);
  const Decision::Kind kind = writes              ? Decision::Kind::kCommit
                              : tally.is_stored() ? Decision::Kind::kStored
                                                  : Decision::Kind::kNoWrites;
  const auto proof_count = static_cast<uint16_t>(attempt.is_read_only ? record.participants.size() : 0);
  for (const ShardId participant : record.participants) {
    Decision decision = make_decision(record, builder_, participant, kind);
    decision.proof_count = proof_count;
    context_.router.send_to_leader(participant, decision);
  }

  const Answer answer = make_final_answer(evaluation.verdict, tally.is_stored(), builder_.get_clock());
  if (is_origin(attempt)) {
    open_attempts_.report_answer(attempt, answer, evaluation.dependencies, proof_count);
  } else if (context_.cluster_view.get_leader(attempt.id.origin).node != attempt.send.node) {
    // The origin reports too, but that would be a detour.
    context_.reporter.send_report(
        attempt.send, {attempt.send.id, answer, evaluation.dependencies, {proof_count, attempt.id}});
  }
  attempts_.erase_object(pending);
}

// A participant's fill is neither retained nor acknowledged. The origin repeats the attempt instead, which
// then finds the row.
bool Decider::fill_id_partition(PendingAttempt& pending, Evaluation& evaluation) {
  const std::optional<ShardId> shard =
      evaluation.has_empty_id_partition ? get_shard() : pending.tally.get_empty_id_shard();
  if (!shard.has_value() || evaluation.verdict.outcome == Outcome::kExpired) return true;
  if (admission_.lacks_disk_space(*shard, /*adds_data=*/false)) {
    abort_attempt(pending, Cause::kDiskFull);
    return false;
  }
  if (shard == get_shard()) {
    executor_.fill_id_partition(evaluation.effects, evaluation.verdict, evaluation.dependencies);
    return true;
  }
  executor_.order_evaluation(evaluation);
  context_.router.send_to_leader(*shard,
                                 Decision{pending.attempt.id, get_shard(), Decision::Kind::kFillIdPartition,
                                          builder_.get_clock(), evaluation.verdict, evaluation.dependencies});
  abort_attempt(pending, Cause::kLockConflict);
  return false;
}

void Decider::abort_attempt(PendingAttempt& pending, Cause cause, Duration retry_delay) {
  const Attempt& attempt = pending.attempt;
  fence_attempt(attempt, {cause, context_.clock.now + retry_delay});
  const ShardList& participants = pending.tally.get_participants();
  for (const ShardId participant : participants) send_abort(attempt, participant, Decision::Kind::kAbort);
  // The pieces that have not voted may be in lock queues, and would take their locks for nothing.
  if (pending.tally.get_vote_count() < attempt.vote_count) {
    const absl::flat_hash_set<ShardId> notified_shards(participants.begin(), participants.end());
    for (const ExpectedVoter& voter : pending.other_voters) {
      if (!notified_shards.contains(voter.shard)) send_abort(attempt, voter.shard, Decision::Kind::kAbort);
    }
  }
  if (is_origin(attempt)) send_abort(attempt, get_shard(), Decision::Kind::kAbort);
  attempts_.erase_object(pending);
}

void Decider::send_abort(const Attempt& attempt, ShardId participant, Decision::Kind kind) {
  Fence fence{attempt.decider_term == first_position_.term ? Cause::kVoteTimeout : Cause::kLeaderChanged};
  if (const auto entry = fences_.find(attempt.id); entry != fences_.end()) fence = entry->second;
  const Duration retry_delay = std::max(fence.retry_time, context_.clock.now) - context_.clock.now;
  if (participant == get_shard()) return open_attempts_.report_abort(attempt, {fence.cause, retry_delay});
  context_.router.send_to_leader(participant,
                                 Decision{.attempt = attempt.id,
                                          .decider = get_shard(),
                                          .kind = kind,
                                          .clock = builder_.get_clock(),
                                          .verdict = make_abort_answer(fence.cause).verdict,
                                          .retry_delay_us = static_cast<uint32_t>(retry_delay.count())});
}

void Decider::fence_attempt(const Attempt& attempt, const Fence& fence) {
  if (!fences_.try_emplace(attempt.id, fence).second) return;
  fence_expiries_.emplace_back(attempt.expiry_index, attempt.id);
  // Fences expire by epoch index, so they would accumulate on a decider that only aborts and seals nothing.
  builder_.take_position();
}

bool Decider::is_cut_final() const {
  return context_.tracker.classify_position(first_position_) == Durability::kDurable;
}

void Decider::handle_query(const DecisionQuery& query) {
  const Attempt& attempt = query.attempt;
  if (attempt.decider_term > first_position_.term || query.participant == get_shard()) return;
  if (attempt.decider_term < first_position_.term && !is_cut_final()) {
    if (early_queries_.size() < kMaxEarlyQueryCount) early_queries_.push_back(query);
    return;
  }
  if (retained_commits_.resend_decision(attempt.id, query.participant)) return;
  if (attempt.decider_term == first_position_.term && !is_planted(PlantedBug::skip_fence)) {
    // An attempt in progress ends by itself, and may still commit: a participant's new leader asks at once.
    if (attempts_.find_object(attempt.id) != nullptr) return;
    fence_attempt(attempt, {Cause::kVoteTimeout});
  }
  send_abort(attempt, query.participant, Decision::Kind::kPresumedAbort);
}

// A piece on a lagging shard can wait one lag in a lock queue, and then another for its prepare to be
// durable.
void Decider::handle_timeout(PendingAttempt& pending) {
  const bool awaits_lagging_shard =
      std::ranges::any_of(pending.other_voters, [&](const ExpectedVoter& voter) {
        return context_.cluster_view.get_leader(voter.shard).status.is_lagging;
      });
  if (!awaits_lagging_shard || std::exchange(pending.has_extended_deadline, true))
    return abort_attempt(pending, Cause::kVoteTimeout);
  restart_deadline(pending);
}

void Decider::restart_deadline(PendingAttempt& pending) {
  pending.deadline = context_.get_attempt_deadline(pending.attempt.id.origin);
  pending.ListHook<PendingAttempt>::unlink();
  incomplete_.push_back(pending);
}

void Decider::run_timers() {
  while (!incomplete_.empty() && incomplete_.front().deadline <= context_.clock.now)
    handle_timeout(incomplete_.front());
  while (!fence_expiries_.empty() && fence_expiries_.front().first < builder_.get_index()) {
    fences_.erase(fence_expiries_.front().second);
    fence_expiries_.pop_front();
  }
  if (!early_queries_.empty() && is_cut_final()) {
    for (const DecisionQuery& query : std::exchange(early_queries_, {})) handle_query(query);
  }
}

}  // namespace tideline
