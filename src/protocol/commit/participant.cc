#include "protocol/commit/participant.h"

#include "protocol/commit/decider_rank.h"

namespace tideline {
namespace {

constexpr size_t kDecisionBatchSize = 16;

}  // namespace

struct Participant::ParticipantPiece final : Piece, Recycled<ParticipantPiece> {
  ParticipantPiece(Participant& owner, const Attempt& attempt) : owner(owner), attempt(attempt) {}
  void on_evaluated(Evaluation& evaluation) override {
    Cause cause = Cause::kNone;
    if (!attempt.is_read_only && evaluation.has_passed())
      cause = owner.admission_.admit_write_results(send, attempt.decider, evaluation.verdict.results.size());
    if (cause == Cause::kNone) cause = owner.admission_.admit_piece_output(*this, evaluation);
    if (cause != Cause::kNone) return on_aborted({cause});
    owner.send_vote(*this, evaluation);
  }
  void on_long_wait(const Wait& wait) override {
    owner.context_.reporter.report_wait(send, owner.shard_, wait);
  }
  void on_aborted(const PieceAbort& abort) override { owner.vote_to_abort(attempt, abort); }
  void on_first_wait() override {
    entry.attempt = attempt.id;
    entry.piece = this;
    owner.blocked_pieces_.insert(entry);
  }
  bool renew_lock_plan() override { return !owner.should_decide(*this); }

  Participant& owner;
  Attempt attempt;
  // As in PrepareRequest.
  uint32_t decider_access_rate = 0;
  BlockedPiece entry;
};

bool Participant::handle_prepare_request(const PrepareRequest& request, std::string_view fields) {
  const Attempt& attempt = request.attempt;
  if (const Cause cause = admission_.admit_piece(attempt.send, fields.size()); cause != Cause::kNone) {
    vote_to_abort(attempt, {cause});
    return true;
  }
  auto piece = std::make_unique<ParticipantPiece>(*this, attempt);
  piece->keep_message({get_message_type<PrepareRequest>(), shard_}, fields);
  if (!piece->decode_content(request.piece, fields)) return false;
  piece->send = attempt.send;
  piece->decider_access_rate = request.decider_access_rate;
  const ClusterView& cluster_view = context_.cluster_view;
  const Duration elapsed_time = cluster_view.get_round_trip_to_leader(attempt.id.origin) / 2;
  piece->lock_plan = {.priority = {attempt.start_timestamp, attempt.id},
                      .takes_locks = true,
                      .lock_duration = get_vote_delay(!attempt.is_read_only) +
                                       std::max(cluster_view.get_round_trip_to_leader(attempt.decider),
                                                Duration(request.longest_round_trip_us) - elapsed_time),
                      .holds_locks_elsewhere = attempt.vote_count > 1,
                      .may_withhold_messages = !attempt.is_read_only,
                      .is_cross_shard_read = attempt.is_read_only,
                      .intends_to_write = request.piece.intends_to_write,
                      .priority_boost_us = request.piece.priority_boost_us};
  executor_.submit_piece(std::move(piece));
  return true;
}

bool Participant::should_decide(const ParticipantPiece& piece) const {
  const Contention contention = measure_contention(context_.cluster_view, piece.content);
  const DeciderRank rank = rank_decider(context_, shard_, contention);
  return !piece.attempt.is_read_only && contention.is_exact && rank.is_punctual &&
         rank.access_rate >= kContendedAccessRate && rank.access_rate / 2 > piece.decider_access_rate;
}

Vote Participant::make_vote(const Piece& piece, const Evaluation& evaluation) const {
  return {.shard = shard_,
          .verdict = evaluation.verdict,
          .dependencies = evaluation.dependencies,
          .clock = builder_.get_clock(),
          .finding = evaluation.finding,
          .appended_byte_count = evaluation.appended_byte_count,
          .last_append = evaluation.last_append,
          .max_appended_bytes = admission_.get_append_limit(piece),
          .has_conclusive_conflict = evaluation.has_conclusive_conflict};
}

void Participant::send_vote(const ParticipantPiece& piece, Evaluation& evaluation) {
  PrepareReply message{piece.attempt};
  // A rejection is stored under the request id, so a rejected piece still locks its rows of that.
  if (evaluation.has_passed() || evaluation.effects.count > 0) {
    Prepared& prepared = prepare_piece(piece.attempt, piece, evaluation, message.vote);
    send_after_prepare(prepared, piece.attempt.decider, message);
    return;
  }
  executor_.order_evaluation(evaluation);
  message.vote = make_vote(piece, evaluation);
  context_.router.send_to_leader(piece.attempt.decider, message);
}

void Participant::vote_to_abort(const Attempt& attempt, const PieceAbort& abort) {
  const Duration retry_delay = get_retry_delay(context_.cluster_view, attempt, abort);
  context_.router.send_to_leader(
      attempt.decider, PrepareReply{attempt,
                                    {.shard = shard_,
                                     .verdict = make_abort_answer(abort.cause).verdict,
                                     .retry_delay_us = static_cast<uint32_t>(retry_delay.count())}});
}

Participant::Prepared& Participant::prepare_piece(const Attempt& attempt, const Piece& piece,
                                                  const Evaluation& evaluation, Vote& vote) {
  const PrepareRecord record{attempt, evaluation.effects};
  Prepared& prepared = take_locks(builder_.open_record(record), record, evaluation.key_deferral,
                                  piece.lock_plan.lock_duration);
  if (!attempt.is_read_only)
    prepared.result_charge =
        admission_.charge_write_results(attempt.decider, evaluation.verdict.results.size());
  prepared.position = builder_.take_position();
  prepared.priority_boost_us = piece.lock_plan.priority_boost_us;
  vote = make_vote(piece, evaluation);
  vote.dependencies.add_position(prepared.position);
  vote.is_prepared = true;
  vote.has_empty_id_partition = evaluation.has_empty_id_partition;
  vote.has_primary_rows = piece.content.has_primary_rows;
  vote.secondary_row_count = piece.content.secondary_row_count;
  if (piece.lock_plan.may_withhold_messages && lag_monitor_.is_lagging()) {
    prepared.withholds_messages = true;
    prepared.withholding_start = context_.clock.now;
    prepared.dependencies.add_position(prepared.position);
    context_.tracker.watch_dependencies(prepared);
    withholding_.push_back(prepared);
  } else {
    release_messages(prepared);
  }
  return prepared;
}

Participant::Prepared& Participant::take_locks(RecordId id, const PrepareRecord& record,
                                               const std::optional<KeyDeferral>& key_deferral,
                                               Duration lock_duration) {
  auto prepared = std::make_unique<Prepared>(*this);
  prepared->attempt = record.attempt;
  prepared->record = id;
  prepared->effect_bytes = ArenaBytes<LockSet>(record.effects.bytes);
  // The effects are also in the open record.
  prepared->charge.set_bytes(sizeof(Prepared) + 2 * record.effects.bytes.size());
  prepared->effects = {record.effects.count, prepared->effect_bytes.get_view()};
  executor_.take_locks(
      prepared->locks, prepared->effects, key_deferral,
      {{record.attempt.start_timestamp, record.attempt.id}, context_.clock.now + lock_duration});
  // An origin numbers its attempts consecutively.
  const AttemptId& attempt = record.attempt.id;
  prepared_.prefetch_entry({attempt.origin, attempt.origin_term, attempt.sequence + 2});
  return prepared_.insert_object(std::move(prepared));
}

void Participant::release_messages(Prepared& prepared) {
  prepared.withholds_messages = false;
  for (const auto& [envelope, fields] : prepared.withheld_messages)
    context_.router.forward_message(envelope, fields);
  prepared.withheld_messages.clear();
  await_decision(prepared);
}

void Participant::await_decision(Prepared& prepared) {
  prepared.deadline = context_.get_attempt_deadline(prepared.attempt.decider);
  prepared.ListHook<Prepared>::unlink();
  (prepared.attempt.is_read_only ? reading_ : waiting_).push_back(prepared);
}

bool Participant::is_withholding_messages_for(ShardId decider) const {
  return std::ranges::any_of(withholding_,
                             [&](const Prepared& prepared) { return prepared.attempt.decider == decider; });
}

void Participant::restore_record(RecordId id, const PrepareRecord& record) {
  Prepared& prepared = take_locks(id, record, std::nullopt,
                                  context_.cluster_view.get_round_trip_to_leader(record.attempt.decider));
  await_decision(prepared);
  send_query(prepared);
}

void Participant::handle_decision(const Decision& decision) {
  prepared_.prefetch_entry(decision.attempt);
  open_attempts_.prefetch_attempt(decision.attempt);
  decisions_.push_back(decision);
  if (decisions_.size() == kDecisionBatchSize || !decision.verdict.results.empty()) apply_decisions();
}

void Participant::apply_decisions() {
  if (decisions_.empty()) return;
  prefetch_decided_objects();
  for (const Decision& decision : decisions_) finish_attempt(decision);
  decisions_.clear();
}

void Participant::prefetch_decided_objects() const {
  absl::InlinedVector<const Prepared*, kDecisionBatchSize> objects;
  for (const Decision& decision : decisions_) {
    const Prepared* prepared = prepared_.find_candidate(decision.attempt);
    if (prepared == nullptr) continue;
    // The effects follow it in the arena.
    prefetch_bytes(prepared, sizeof(Prepared) + 3 * kCacheLineBytes);
    objects.push_back(prepared);
  }
  for (const Prepared* prepared : objects) {
    if (prepared->locks.has_value()) prepared->locks->prefetch_entry();
    context_.reporter.prefetch_send(prepared->attempt.send, PrefetchStage::kTableEntry);
  }
  for (const Prepared* prepared : objects)
    context_.reporter.prefetch_send(prepared->attempt.send, PrefetchStage::kObject);
}

void Participant::finish_attempt(const Decision& decision) {
  if (const Prepared* prepared = prepared_.find_object(decision.attempt)) {
    apply_decision(*prepared, decision);
    prepared_.erase_object(*prepared);
  } else if (decision.kind == Decision::Kind::kAbort) {
    const auto blocked = blocked_pieces_.find(BlockedPiece{.attempt = decision.attempt});
    if (blocked != blocked_pieces_.end()) executor_.remove_piece(*blocked->piece);
  }
  if (decision.kind == Decision::Kind::kCommit)
    acknowledgements_.add_decision(decision, builder_.take_position());
}

void Participant::apply_decision(const Prepared& prepared, const Decision& decision) {
  // Whatever waited for the locks, even those of a read, must follow the attempt in stamp order.
  builder_.advance_clock(is_planted(PlantedBug::decision_without_clock) ? decision.verdict.stamp.clock
                                                                        : decision.clock);
  if (decision.kind == Decision::Kind::kFillIdPartition) {
    DependencyVector dependencies = decision.dependencies;
    executor_.fill_id_partition(prepared.effects, decision.verdict, dependencies);
  }
  if (decision.kind == Decision::Kind::kCommit) {
    WritesRecord record{prepared.record, decision.dependencies, decision.verdict, prepared.effects};
    executor_.install_writes(
        record, *prepared.locks,
        get_shard_bit(shard_) | get_shard_bit(decision.decider) | get_shard_bit(decision.attempt.origin));
    executor_.record_commit(decision.verdict, prepared.effects,
                            prepared.attempt.start_timestamp + prepared.priority_boost_us);
  } else {
    builder_.append_record(CloseRecord{prepared.record});
  }
  if (const SendAddress& send = prepared.attempt.send;
      prepared.attempt.is_read_only && decision.kind != Decision::Kind::kAbort)
    context_.outbox.send_to_gateway(send, LockProof{send.id, decision.attempt, builder_.take_position()});
  if (prepared.attempt.id.origin != shard_) return;
  if (decision.kind == Decision::Kind::kAbort) {
    open_attempts_.report_abort(prepared.attempt,
                                {decision.verdict.cause, Duration(decision.retry_delay_us)});
  } else if (decision.kind == Decision::Kind::kFillIdPartition) {
    open_attempts_.report_abort(prepared.attempt, {Cause::kLockConflict});
  } else if (decision.kind == Decision::Kind::kPresumedAbort) {
    // If this leader is deposed, its successor may have acknowledged a commit that the decider then forgot.
    // The abort is therefore true only if this leader's record of it becomes durable.
    DependencyVector abort_position;
    abort_position.add_position(builder_.take_position());
    open_attempts_.report_answer(prepared.attempt, make_abort_answer(decision.verdict.cause), abort_position);
  } else {
    open_attempts_.report_answer(
        prepared.attempt,
        make_final_answer(decision.verdict, decision.kind == Decision::Kind::kStored, decision.clock),
        decision.dependencies, decision.proof_count);
  }
}

void Participant::send_query(Prepared& prepared) {
  const ShardId decider = prepared.attempt.decider;
  if (context_.cluster_view.is_available(decider, context_.clock.now)) {
    ++context_.counters.inquiries;
    context_.router.send_to_leader(decider, DecisionQuery{prepared.attempt, shard_});
  }
  if (prepared.attempt.is_read_only) return;
  prepared.deadline = context_.get_resend_deadline(decider);
  prepared.ListHook<Prepared>::unlink();
  querying_.push_back(prepared);
}

void Participant::on_new_term(ShardId shard, Term term) {
  send_queries(
      [&](const Attempt& attempt) { return attempt.decider == shard && attempt.decider_term < term; });
}

void Participant::on_route_change(NodeId node) {
  send_queries(
      [&](const Attempt& attempt) { return context_.cluster_view.get_leader(attempt.decider).node == node; });
}

void Participant::send_queries(absl::FunctionRef<bool(const Attempt&)> is_selected) {
  apply_decisions();
  std::vector<Prepared*> affected;
  for (PreparedList* list : {&querying_, &waiting_, &reading_}) {
    for (Prepared& prepared : *list) {
      if (is_selected(prepared.attempt)) affected.push_back(&prepared);
    }
  }
  for (Prepared* prepared : affected) send_query(*prepared);
}

void Participant::run_timers() {
  apply_decisions();
  acknowledgements_.run_timers();
  for (PreparedList* list : {&querying_, &waiting_}) {
    while (!list->empty() && list->front().deadline <= context_.clock.now) send_query(list->front());
  }
  if (!reading_.empty() && next_read_check_ <= context_.clock.now) release_overdue_reads();
}

// Without this shard's LockProof, the read cannot be confirmed.
void Participant::release_overdue_reads() {
  const Time now = context_.clock.now;
  next_read_check_ = now + context_.options.heartbeat_interval;
  for (auto next = reading_.begin(); next != reading_.end();) {
    const Prepared& prepared = *next++;
    if (now < prepared.deadline && !context_.cluster_view.is_silent(prepared.attempt.decider, now)) continue;
    builder_.append_record(CloseRecord{prepared.record});
    open_attempts_.report_abort(prepared.attempt, {Cause::kVoteTimeout});
    prepared_.erase_object(prepared);
  }
}

}  // namespace tideline
