#include "protocol/commit/participant.h"

#include "model/limits.h"
#include "protocol/commit/timeouts.h"

namespace tideline {

struct Participant::ParticipantPiece final : Piece, Recycled<ParticipantPiece> {
  ParticipantPiece(Participant& owner, const Attempt& attempt) : owner(owner), attempt(attempt) {}
  void on_evaluated(Evaluation& evaluation) override {
    const Cause cause = owner.admission_.admit_piece_output(*this, evaluation);
    if (cause != Cause::kNone) return on_aborted(cause);
    owner.send_vote(attempt, evaluation, lock_duration);
  }
  void on_aborted(Cause cause) override { owner.vote_to_abort(attempt, cause); }

  Participant& owner;
  Attempt attempt;
};

bool Participant::handle_input(const PrepareRequest& request, std::string_view fields) {
  const Attempt& attempt = request.attempt;
  if (const Cause cause = admission_.admit_piece(fields.size()); cause != Cause::kNone) {
    vote_to_abort(attempt, cause);
    return true;
  }
  auto piece = std::make_unique<ParticipantPiece>(*this, attempt);
  piece->keep_message({get_message_type<PrepareRequest>(), executor_.shard}, fields);
  if (!piece->decode_operations(piece->find_copy(request.operations, fields))) return false;
  piece->max_result_bytes = kMaxResultBytes;
  piece->send = attempt.send;
  piece->age = attempt.age;
  piece->takes_locks = true;
  const Directory& directory = context_.directory;
  const Duration elapsed_time = directory.get_round_trip_to_leader(attempt.id.origin) / 2;
  piece->lock_duration = std::max(directory.get_round_trip_to_leader(attempt.decider),
                                  Duration(request.longest_round_trip_us) - elapsed_time);
  piece->holds_locks_elsewhere = attempt.vote_count > 1;
  executor_.scheduler.submit_piece(std::move(piece));
  return true;
}

void Participant::send_vote(const Attempt& attempt, Evaluation& evaluation, Duration lock_duration) {
  Vote vote{attempt};
  if (evaluation.verdict.outcome == Outcome::kCommitted) {
    Prepared& prepared = prepare_piece(attempt, evaluation, lock_duration, vote.ballot);
    send_after_prepare(prepared, attempt.decider, vote);
    return;
  }
  // A rejection is ordered here and now, like a read.
  executor_.commit_evaluation(evaluation, /*is_write=*/false, /*stores_outcome=*/false, /*touched_shards=*/0);
  vote.ballot = {executor_.shard, evaluation.verdict, evaluation.dependencies};
  context_.router.send_to_leader(attempt.decider, vote);
}

void Participant::vote_to_abort(const Attempt& attempt, Cause cause) {
  context_.router.send_to_leader(attempt.decider,
                                 Vote{attempt, {executor_.shard, make_abort_answer(cause).verdict}});
}

Participant::Prepared& Participant::prepare_piece(const Attempt& attempt, const Evaluation& evaluation,
                                                  Duration lock_duration, Ballot& ballot) {
  const PrepareRecord record{attempt, evaluation.effects};
  Prepared& prepared =
      take_locks(executor_.builder.open_record(record), record, evaluation.sole_use, lock_duration);
  const Position position = executor_.builder.take_position();
  ballot = {executor_.shard, evaluation.verdict, evaluation.dependencies, executor_.builder.get_clock()};
  ballot.dependencies.add_position(position);
  if (executor_.is_lagging) {
    prepared.withholds_messages = true;
    prepared.dependencies.add_position(position);
    context_.tracker.watch_dependencies(prepared);
    withholding_.push_back(prepared);
  } else {
    release_messages(prepared);
  }
  return prepared;
}

Participant::Prepared& Participant::take_locks(RecordId id, const PrepareRecord& record,
                                               std::optional<SoleUse> sole_use, Duration lock_duration) {
  auto prepared = std::make_unique<Prepared>(*this);
  prepared->attempt = record.attempt;
  prepared->record = id;
  prepared->effect_bytes = ArenaBytes<LockSet>(record.effects.bytes);
  // The effects are also in the open record.
  prepared->charge.set_bytes(sizeof(Prepared) + 2 * record.effects.bytes.size());
  prepared->effects = {record.effects.count, prepared->effect_bytes.get_view()};
  prepared->locks.emplace(executor_.overlay, prepared->effects, std::move(sole_use), record.attempt.age,
                          context_.now + lock_duration);
  return prepared_.insert_object(std::move(prepared));
}

void Participant::release_messages(Prepared& prepared) {
  prepared.withholds_messages = false;
  for (const auto& [envelope, fields] : prepared.withheld_messages)
    context_.router.forward_message(envelope, fields);
  prepared.withheld_messages.clear();
  prepared.inquiry_deadline = get_attempt_deadline(context_, prepared.attempt.decider);
  prepared.ListHook<Prepared>::unlink();
  waiting_.push_back(prepared);
}

bool Participant::is_withholding_messages_for(ShardId decider) const {
  return std::any_of(withholding_.begin(), withholding_.end(),
                     [&](const Prepared& prepared) { return prepared.attempt.decider == decider; });
}

void Participant::restore_record(RecordId id, const PrepareRecord& record) {
  send_inquiry(take_locks(id, record, std::nullopt,
                          context_.directory.get_round_trip_to_leader(record.attempt.decider)));
}

void Participant::handle_input(const Decision& decision) {
  if (const Prepared* prepared = prepared_.find_object(decision.attempt)) {
    prefetch_bytes(prepared, sizeof(Prepared) + 2 * kCacheLineBytes);
    apply_decision(*prepared, decision);
    prepared_.erase_object(*prepared);
  }
  if (decision.is_retained) {
    context_.router.send_to_leader(decision.decider,
                                   Acknowledgement{decision.attempt, executor_.builder.take_position()});
  }
}

void Participant::apply_decision(const Prepared& prepared, const Decision& decision) {
  if (decision.verdict.outcome == Outcome::kAborted) {
    executor_.builder.append_record(CloseRecord{prepared.record});
  } else {
    executor_.builder.advance_clock(decision.verdict.stamp.clock);
    WritesRecord record{prepared.record, decision.dependencies, decision.verdict, prepared.effects};
    executor_.write_sets.install_writes(record, prepared.locks->get_sole_use(),
                                        get_shard_bit(executor_.shard) | get_shard_bit(decision.decider) |
                                            get_shard_bit(decision.attempt.origin));
  }
  if (prepared.attempt.id.origin != executor_.shard) return;
  if (decision.is_presumed) {
    // If this leader is deposed, its successor may have acknowledged a commit that the decider then forgot.
    DependencyVector abort_record;
    abort_record.add_position(executor_.builder.take_position());
    context_.outbox.send_report(prepared.attempt.send, make_abort_answer(decision.verdict.cause),
                                abort_record);
  } else if (decision.verdict.outcome == Outcome::kAborted) {
    context_.outbox.report_abort(prepared.attempt.send, decision.verdict.cause);
  } else {
    context_.outbox.send_report(prepared.attempt.send, {.is_final = true, .verdict = decision.verdict},
                                decision.dependencies);
  }
}

void Participant::send_inquiry(Prepared& prepared) {
  const ShardId decider = prepared.attempt.decider;
  if (context_.directory.is_available(decider, context_.now)) {
    ++context_.counters.inquiries;
    context_.router.send_to_leader(decider, Inquiry{prepared.attempt, executor_.shard});
  }
  prepared.inquiry_deadline = get_resend_deadline(context_, decider);
  prepared.ListHook<Prepared>::unlink();
  inquiring_.push_back(prepared);
}

void Participant::on_new_term(ShardId shard, Term term) {
  std::vector<Prepared*> affected;
  for (PreparedList* list : {&inquiring_, &waiting_}) {
    for (Prepared& prepared : *list) {
      if (prepared.attempt.decider == shard && prepared.attempt.decider_term < term)
        affected.push_back(&prepared);
    }
  }
  for (Prepared* prepared : affected) send_inquiry(*prepared);
}

void Participant::run_timers() {
  for (PreparedList* list : {&inquiring_, &waiting_}) {
    while (!list->empty() && list->front().inquiry_deadline <= context_.now) send_inquiry(list->front());
  }
}

}  // namespace tideline
