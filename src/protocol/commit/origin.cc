#include "protocol/commit/origin.h"

#include <bit>

#include "base/check.h"
#include "model/computed_operation.h"
#include "protocol/commit/append_limit.h"
#include "protocol/commit/lagging_origin.h"
#include "protocol/commit/token_order.h"

namespace tideline {
namespace {

// How often a retry looks for the leaders that it lacks.
constexpr Duration kLeaderPollInterval = std::chrono::milliseconds(20);

}  // namespace

struct Origin::OriginPiece final : Piece, Recycled<OriginPiece> {
  explicit OriginPiece(Origin& owner) : owner(owner) {}
  void on_evaluated(Evaluation& evaluation) override { owner.execute_piece(*this, evaluation); }
  void on_aborted(const PieceAbort& abort) override {
    if (abort.cause == Cause::kLeaderChanged) owner.open_attempts_.return_send(get_fields(), progress);
    owner.context_.outbox.report_abort(send, abort.cause);
  }
  void on_misrouted(ShardId child) override {
    if (!can_forward()) return on_aborted({Cause::kLeaderChanged});
    // Once the child is available, this worker's topology has it.
    owner.context_.router.hold_message(child, get_envelope(), std::string(get_fields()));
  }
  bool renew_lock_plan() override {
    plan_locks();
    return true;
  }
  void on_postponed(const Evaluation& evaluation) override { owner.send_early_answer(*this, evaluation); }
  void on_long_wait(const Wait& wait) override {
    // OpenAttempts has reported the backoff of a retry.
    if (wait.cause != WaitCause::kSchedule || progress.attempt_count == 0)
      owner.context_.reporter.report_wait(send, owner.shard_, wait);
  }
  // If the record that closes an earlier attempt is lost, the next leader reports that attempt as aborted,
  // and so does the gateway if its prepare is lost. Both are true of the send only if all attempts are in one
  // term. So the gateway repeats it instead, as another send.
  bool can_forward() const override { return progress.attempt_count == 0; }
  void plan_locks() {
    if (split.remote_pieces.empty()) return;
    // A decider evaluates its piece again, and could then get other results than the client or another shard
    // has seen.
    const bool has_shared_results = !progress.provisional_results.get_view().empty() ||
                                    (split.exports_results && !is_planted(PlantedBug::export_without_locks));
    owner.choose_decider(*this, /*may_decide=*/!has_shared_results);
  }

  Origin& owner;
  TransactionSplit split;
  SendProgress progress;
  ShardId decider = 0;
  // As in PrepareRequest.
  uint32_t decider_access_rate = 0;
  // To the leader of a remote piece.
  Duration longest_round_trip{0};
  // DecideRequest::refusal.
  Cause refusal = Cause::kNone;
};

bool Origin::handle_submit(const Submit& submit, std::string_view fields) {
  const Time now = context_.clock.now;
  SendProgress progress{.deadline = now + context_.options.lock_timeout,
                        .is_provisional_declined = submit.is_provisional_declined};
  if (!submit.provisional_verdict.empty()) {
    Verdict verdict;
    if (!decode(submit.provisional_verdict, verdict)) return false;
    progress.record_provisional_answer(verdict);
  }
  return submit_piece(submit, fields, std::move(progress), now);
}

void Origin::start_retries() {
  if (!open_attempts_.has_retries()) return;
  for (OpenAttempts::Retry& retry : open_attempts_.take_retries()) {
    Submit submit;
    const std::string_view fields = retry.fields.get_view();
    const bool is_valid =
        decode(fields, submit) && submit_piece(submit, fields, std::move(retry.progress), retry.start_time);
    TIDELINE_CHECK(is_valid);
  }
}

bool Origin::submit_piece(const Submit& submit, std::string_view fields, SendProgress progress,
                          Time start_time) {
  auto piece = std::make_unique<OriginPiece>(*this);
  piece->keep_message({get_message_type<Submit>(), shard_}, fields);
  piece->send = submit.send;
  piece->lock_plan.priority.start_timestamp = submit.start_timestamp;
  piece->progress = std::move(progress);
  const bool is_valid =
      split_transaction(piece->rebase_view(submit.transaction, fields), shard_, context_.topology,
                        context_.cluster_view, piece->content, piece->split);
  if (context_.topology.splits.get_count() > 0 && redirect_send(*piece, submit.transaction, is_valid))
    return true;
  if (!is_valid) return false;
  if (!admit_remote_pieces(*piece)) {
    piece->on_aborted({Cause::kWorkerQueue});
    return true;
  }
  const size_t max_stored_bytes = context_.options.memory_limits.stored_appended_bytes;
  if (piece->split.append_count * kMaxValueBytes > max_stored_bytes) [[unlikely]] {
    Transaction transaction;
    if (!decode(submit.transaction, transaction)) return false;
    piece->content.home_append_mebibytes =
        compute_home_append_mebibytes(transaction.operations, context_.topology, max_stored_bytes);
  }
  piece->lock_plan.intends_to_write = piece->split.intends_to_write;
  piece->plan_locks();
  // A wide read would find an older holder on some shard in almost every attempt, and each abort wastes the
  // locks that it has on the others. So it counts as older than the transactions that are in flight when it
  // starts.
  // An intent must not outrank the commit that follows it.
  if (piece->split.remote_pieces.size() > 1 && piece->split.has_remote_exact_access &&
      !piece->split.intends_to_write) {
    uint64_t& timestamp = piece->lock_plan.priority.start_timestamp;
    piece->lock_plan.priority_boost_us = static_cast<uint32_t>(
        std::min<uint64_t>(timestamp, 3 * context_.cluster_view.get_max_normal_round_trip().count()));
    timestamp -= piece->lock_plan.priority_boost_us;
  }
  if (const uint64_t period_us = get_batch_period(*piece).count(); period_us > 0) {
    const Duration delay(period_us - context_.clock.wall_clock % period_us);
    start_time = std::max(start_time, context_.clock.now + delay);
    // It must outrank the writers that the previous batch has delayed, or it would lose its own batch.
    uint64_t& timestamp = piece->lock_plan.priority.start_timestamp;
    timestamp -= std::min(timestamp, 2 * period_us);
  }
  if (const uint64_t clock = piece->split.token_clock; !try_advance_to_token(context_, executor_, clock))
    start_time = std::max(start_time, context_.clock.now + get_token_delay(context_, clock));
  const Time deadline = piece->progress.deadline;
  executor_.submit_piece(std::move(piece), start_time, deadline);
  return true;
}

bool Origin::redirect_send(OriginPiece& piece, std::string_view transaction, bool is_split_valid) const {
  const auto has_expressions = [](const Operation& operation) { return !operation.expressions.empty(); };
  const bool may_have_exporter =
      std::ranges::any_of(piece.split.remote_pieces, &RemotePiece::has_expressions) ||
      (!piece.split.remote_pieces.empty() && std::ranges::any_of(piece.content.operations, has_expressions));
  if (is_split_valid && !piece.content.operations.empty() && !may_have_exporter) return false;
  Transaction decoded;
  if (!decode(transaction, decoded) || decoded.operations.empty()) return false;
  const auto is_local = [&](const Operation& operation) {
    return context_.topology.find_shard(operation.partition) == shard_;
  };
  const ShardId start_shard = find_first_shard(context_.topology, decoded);
  if (start_shard == shard_ ||
      (find_exporter(decoded.operations).empty() && std::ranges::any_of(decoded.operations, is_local)))
    return false;
  if (piece.can_forward()) {
    context_.router.forward_message({get_message_type<Submit>(), start_shard}, piece.get_fields());
  } else {
    piece.on_aborted({Cause::kLeaderChanged});
  }
  return true;
}

bool Origin::admit_remote_pieces(OriginPiece& piece) const {
  if (piece.progress.attempt_count > 0 || piece.progress.has_provisional_answer) return true;
  for (RemotePiece& remote : piece.split.remote_pieces) {
    remote.refused_share = context_.piece_limits.get_refused_share(remote.shard, context_.clock.now);
    if (PieceLimits::is_refused(piece.send.id, remote.refused_share)) return false;
  }
  return true;
}

// A cross-shard read excludes the writers of its keys for about two round trips, however many other reads
// share that time. So all origins start such reads together, at the multiples of one period.
Duration Origin::get_batch_period(const OriginPiece& piece) const {
  const TransactionSplit& split = piece.split;
  if (!piece.lock_plan.is_cross_shard_read || split.intends_to_write || !context_.options.scheduling.drain)
    return {};
  const auto batches_reads = [&](const PieceOperation& operation) {
    return context_.cluster_view.get_hot_partition(operation.partition_name.stored_hash).batches_reads;
  };
  if (!split.has_remote_batched_reads && std::ranges::none_of(piece.content.operations, batches_reads))
    return {};
  // With powers of two, the starts also coincide at nodes that measure different round trips.
  const uint64_t period_us =
      std::min(std::bit_ceil<uint64_t>(4 * context_.cluster_view.get_max_normal_round_trip().count()),
               std::bit_floor<uint64_t>(context_.options.lock_timeout.count() / 4 + 1));
  return Duration(period_us);
}

void Origin::choose_decider(OriginPiece& piece, bool may_decide) const {
  const ClusterView& cluster_view = context_.cluster_view;
  // Among equals, the farthest shard decides: its replication then overlaps the return of its decision.
  const auto get_rank = [&](ShardId shard, const Contention& contention) {
    return std::tuple(shard != shard_ || may_decide, rank_decider(context_, shard, contention),
                      shard != shard_, cluster_view.get_round_trip_to_leader(shard));
  };
  piece.decider = shard_;
  auto best_rank = get_rank(shard_, measure_contention(cluster_view, piece.content));
  LockPlan& plan = piece.lock_plan;
  for (const RemotePiece& remote : piece.split.remote_pieces) {
    piece.longest_round_trip =
        std::max(piece.longest_round_trip, cluster_view.get_round_trip_to_leader(remote.shard));
    if (const auto rank = get_rank(remote.shard, remote.contention); rank > best_rank) {
      best_rank = rank;
      piece.decider = remote.shard;
    }
  }
  piece.decider_access_rate = std::get<DeciderRank>(best_rank).access_rate;
  if (may_decide && awaits_lagging_vote(piece) && should_decide_beside_lag(piece)) piece.decider = shard_;
  plan.may_withhold_messages = piece.split.is_write || has_mixed_participants(piece);
  plan.lock_duration = piece.longest_round_trip + participant_.get_vote_delay(plan.may_withhold_messages);
  plan.takes_locks = piece.decider != shard_;
  plan.is_preliminary = !plan.takes_locks;
  plan.is_cross_shard_read = !piece.split.is_write;
}

bool Origin::awaits_lagging_vote(const OriginPiece& piece) const {
  return context_.cluster_view.has_lagging_shard() && piece.split.is_write &&
         context_.outbox.get_versions().active >= kVersion6 &&
         std::ranges::any_of(piece.split.remote_pieces, [&](const RemotePiece& remote) {
           return remote.shard != piece.decider && has_much_longer_lag(remote.shard);
         });
}

bool Origin::should_decide_beside_lag(const OriginPiece& piece) const {
  const auto has_result = [](const Operation& operation) {
    return operation.kind == OperationKind::kGet || operation.kind == OperationKind::kScan;
  };
  // A decider cannot give them.
  const bool has_provisional_results = piece.split.are_remote_pieces_predictable &&
                                       !piece.progress.is_provisional_declined &&
                                       std::ranges::any_of(piece.content.operations, has_result);
  // The other decider then locks its keys for a round trip, which would stop the chain of a hot key.
  return !has_provisional_results && !has_much_longer_lag(piece.decider) &&
         piece.decider_access_rate < kChainAccessRate &&
         context_.cluster_view.can_decide(shard_, context_.clock.now);
}

// A short lag costs less than another round trip.
bool Origin::has_much_longer_lag(ShardId shard) const {
  const ClusterView& cluster_view = context_.cluster_view;
  return cluster_view.get_lag_ms(shard) / 2 > cluster_view.get_lag_ms(shard_) &&
         std::chrono::milliseconds(cluster_view.get_lag_ms(shard)) >
             2 * cluster_view.get_max_normal_round_trip();
}

bool Origin::has_similar_lag(ShardId shard) const {
  return context_.cluster_view.get_lag_ms(shard) > context_.cluster_view.get_lag_ms(shard_) / 2;
}

bool Origin::has_mixed_participants(const OriginPiece& piece) const {
  if (!context_.cluster_view.has_lagging_shard()) return false;
  const auto has_participant = [&](bool is_lagging) {
    return std::ranges::any_of(piece.split.remote_pieces, [&](const RemotePiece& remote) {
      return remote.shard != piece.decider && has_similar_lag(remote.shard) == is_lagging;
    });
  };
  return has_participant(true) && has_participant(false);
}

bool Origin::lacks_disk_space(const OriginPiece& piece) const {
  const TransactionSplit& split = piece.split;
  const auto lacks_space = [&](ShardId shard) { return admission_.lacks_disk_space(shard, split.adds_data); };
  return split.is_write && !split.is_system_write &&
         (lacks_space(shard_) || std::ranges::any_of(split.remote_pieces, lacks_space, &RemotePiece::shard));
}

bool Origin::has_better_origin(const OriginPiece& piece) const {
  if (!context_.cluster_view.has_lagging_shard() || piece.split.remote_pieces.size() < 2 ||
      piece.progress.has_provisional_answer || !context_.options.scheduling.nearest_origin)
    return false;
  Submit submit;
  Transaction transaction;
  if (!decode(piece.get_fields(), submit) || !decode(submit.transaction, transaction)) return false;
  const std::optional<ShardId> shard = find_lagging_origin(context_, transaction.operations);
  return shard.has_value() && has_much_longer_lag(*shard);
}

void Origin::execute_piece(OriginPiece& piece, Evaluation& evaluation) {
  if (piece.progress.attempt_count > 0 && has_better_origin(piece)) {
    open_attempts_.return_send(piece.get_fields(), piece.progress);
    return piece.on_aborted({Cause::kLockConflict});
  }
  if (!try_advance_to_token(context_, executor_, piece.split.token_clock))
    return piece.on_aborted({Cause::kTokenTimeout});
  if (piece.split.reject_reason != RejectReason::kNone && evaluation.has_passed()) {
    executor_.reject_evaluation({.outcome = Outcome::kRejected,
                                 .reject_reason = piece.split.reject_reason,
                                 .failed_operation = piece.split.failed_operation});
  }
  // The resend of a stored request id writes no data, so it gets its outcome even from a full disk.
  if (evaluation.status != Evaluation::Status::kStored && lacks_disk_space(piece))
    return refuse_unless_stored(piece, evaluation, Cause::kDiskFull);
  Cause cause = Cause::kNone;
  if (piece.split.is_write && !piece.split.remote_pieces.empty() && evaluation.has_passed())
    cause = admission_.admit_write_results(piece.send, piece.decider, evaluation.verdict.results.size());
  if (cause == Cause::kNone) cause = admission_.admit_transaction_output(piece, evaluation, piece.send.node);
  if (cause != Cause::kNone) return piece.on_aborted({cause});
  if (piece.progress.contradicts_provisional_answer(evaluation.verdict) &&
      !is_planted(PlantedBug::retry_with_other_results)) {
    return piece.on_aborted({Cause::kLockConflict});
  }
  if (!evaluation.has_passed()) keep_id_checks(piece, evaluation);
  if (piece.split.remote_pieces.empty()) return finish_locally(piece, evaluation);
  if (!hold_if_unavailable(piece)) start_attempt(piece, evaluation);
}

void Origin::refuse_unless_stored(OriginPiece& piece, Evaluation& evaluation, Cause cause) {
  if (detects_identical_send(piece.content.request_id)) return piece.on_aborted({cause});
  piece.refusal = cause;
  executor_.reject_evaluation({.outcome = Outcome::kNotFound});
  keep_id_checks(piece, evaluation);
  if (piece.split.remote_pieces.empty()) return piece.on_aborted({cause});
  if (!hold_if_unavailable(piece)) start_attempt(piece, evaluation);
}

// A failure here may be the effect of an earlier send, such as a debit that has already spent the funds. If
// that send had other operations, only the other rows of the request id can tell.
void Origin::keep_id_checks(OriginPiece& piece, const Evaluation& evaluation) const {
  auto& remote_pieces = piece.split.remote_pieces;
  const bool is_stored = evaluation.status == Evaluation::Status::kStored;
  // A library's `transact` answers a failed check with another run, whose send checks the other rows.
  const ShardRequestId& request_id = piece.content.request_id;
  const bool is_repeated = piece.split.discards_rejection && request_id.has_id_partition &&
                           request_id.starts_with_guard &&
                           evaluation.verdict.reject_reason == RejectReason::kCheckFailed;
  // After an id conflict or a refusal, the send still needs to learn whether it is a duplicate.
  const bool needs_only_digests =
      is_stored ? !needs_all_rows(evaluation.finding) : piece.refusal != Cause::kNone || is_repeated;
  const auto is_unneeded = [&](const RemotePiece& remote) {
    const bool lacks_rows =
        needs_only_digests ? !remote.request_id.compares_digests() : remote.request_id.id.empty();
    // No row outranks a duplicate, but the id_partition may have to be filled.
    const bool is_answered =
        evaluation.finding == Finding::kDuplicate && remote.request_id.id_partition.empty();
    return is_answered || lacks_rows || is_planted(PlantedBug::reject_before_id_check);
  };
  remote_pieces.erase(std::remove_if(remote_pieces.begin(), remote_pieces.end(), is_unneeded),
                      remote_pieces.end());
  for (RemotePiece& remote : remote_pieces) remote.skips_operations = true;
  if (!remote_pieces.empty()) choose_decider(piece, /*may_decide=*/false);
}

void Origin::finish_locally(OriginPiece& piece, Evaluation& evaluation) {
  const bool is_stored = evaluation.status == Evaluation::Status::kStored;
  if (is_stored && evaluation.has_empty_id_partition && evaluation.finding != Finding::kExpired) {
    if (admission_.lacks_disk_space(shard_, /*adds_data=*/false)) return piece.on_aborted({Cause::kDiskFull});
    executor_.fill_id_partition(evaluation.effects, evaluation.verdict, evaluation.dependencies);
  } else if (piece.split.is_write && !is_stored &&
             (evaluation.has_passed() || !piece.split.discards_rejection)) {
    executor_.commit_evaluation(evaluation, /*stores_results=*/true, get_shard_bit(shard_));
    executor_.record_commit(evaluation.verdict, evaluation.effects, piece.lock_plan.get_original_timestamp());
  } else {
    executor_.order_evaluation(evaluation);
  }
  context_.reporter.send_report(
      piece.send, {piece.send.id, make_final_answer(evaluation.verdict, is_stored, executor_.get_clock()),
                   evaluation.dependencies});
}

bool Origin::hold_if_unavailable(OriginPiece& piece) {
  const ClusterView& cluster_view = context_.cluster_view;
  const Time now = context_.clock.now;
  const auto& remote_pieces = piece.split.remote_pieces;
  const auto* unavailable = std::ranges::find_if(remote_pieces, [&](const RemotePiece& remote) {
    return !cluster_view.is_available(remote.shard, now);
  });
  if (unavailable == remote_pieces.end() && cluster_view.can_decide(piece.decider, now)) return false;
  if (unavailable == remote_pieces.end() || !piece.can_forward()) {
    // The decider has announced a handover since it was chosen, or the send must stay on this leader.
    if (now + kLeaderPollInterval >= piece.progress.deadline) {
      piece.on_aborted({Cause::kNoLeader});
    } else {
      open_attempts_.queue_retry({ArenaBytes<SendProgress>(piece.get_fields()), std::move(piece.progress),
                                  now + kLeaderPollInterval});
    }
  } else {
    context_.reporter.report_wait(piece.send, unavailable->shard, {.cause = WaitCause::kElection});
    context_.router.hold_message(unavailable->shard, piece.get_envelope(), std::string(piece.get_fields()));
  }
  return true;
}

bool Origin::can_answer_provisionally(const OriginPiece& piece, const Evaluation& evaluation) const {
  const TransactionSplit& split = piece.split;
  // A remote shard may find a duplicate, with another verdict. That is rare if an identical send would have
  // left a row here: it takes an earlier release, or another id_partition or scope. The gateway then aborts
  // the send, so a resend does not rely on such a row.
  const auto is_duplicate_unlikely = [&](bool has_row_of_identical_send) {
    return (has_row_of_identical_send && !split.is_resend) ||
           std::ranges::none_of(split.remote_pieces, &ShardRequestId::compares_digests,
                                &RemotePiece::request_id);
  };
  const PieceContent& content = piece.content;
  if (evaluation.status == Evaluation::Status::kExecuted && evaluation.verdict.outcome == Outcome::kRejected)
    return !piece.progress.has_provisional_answer &&
           is_duplicate_unlikely(detects_identical_send(content.request_id));
  const bool passes = evaluation.has_passed() || evaluation.waits_only_for_readers;
  const bool are_results_final =
      evaluation.verdict.results.empty() ||
      is_duplicate_unlikely(content.has_primary_rows || content.secondary_row_count > 0);
  return passes && split.are_remote_pieces_predictable && are_results_final &&
         (evaluation.fits_reservations || piece.progress.has_provisional_answer);
}

void Origin::send_early_answer(OriginPiece& piece, const Evaluation& evaluation) {
  if (piece.split.reject_reason != RejectReason::kNone) return;
  if (!piece.progress.has_provisional_answer) {
    if (!context_.options.scheduling.early_provisional || !evaluation.verdict.results.empty() ||
        evaluation.verdict.outcome != Outcome::kCommitted || !can_answer_provisionally(piece, evaluation) ||
        lacks_disk_space(piece)) {
      return;
    }
    piece.progress.has_provisional_answer = true;
    context_.reporter.send_report(piece.send, {piece.send.id, {.verdict = evaluation.verdict}});
  }
  piece.reservation = evaluation.reserve_amounts();
}

// A busy decider may seal more than attempt_expiry_epochs in a round trip, and all attempts would expire. So
// an attempt lasts at least as long as its request has already waited, up to the time that its votes need.
uint64_t Origin::get_expiry_epoch_count(const OriginPiece& piece) const {
  const ProtocolOptions& options = context_.options;
  const uint64_t now_us = context_.clock.wall_clock;
  const Duration age(now_us - std::min(now_us, piece.lock_plan.priority.start_timestamp));
  const Duration max_duration =
      2 * context_.cluster_view.get_max_normal_round_trip() + options.heartbeat_interval;
  return std::max<uint64_t>(options.attempt_expiry_epochs,
                            std::min(age, max_duration) / options.epoch_interval);
}

void Origin::start_attempt(OriginPiece& piece, Evaluation& evaluation) {
  if (evaluation.has_passed()) export_results(evaluation.verdict.results, piece.split);
  const TransactionSplit& split = piece.split;
  const bool decides = piece.decider == shard_;
  const bool answers_provisionally = !decides && can_answer_provisionally(piece, evaluation);
  if (decides) send_early_answer(piece, evaluation);
  if (answers_provisionally) piece.progress.record_provisional_answer(evaluation.verdict);
  const LeaderStatus& decider_status = context_.cluster_view.get_leader(piece.decider).status;
  const EpochIndex decider_index =
      std::max(decider_status.last_index, context_.tracker.get_last_publication(piece.decider).index);
  const Attempt attempt{.id = open_attempts_.open_attempt(piece.get_fields(), std::move(piece.progress)),
                        .decider = piece.decider,
                        .decider_term = decider_status.term,
                        .expiry_index = decider_index + get_expiry_epoch_count(piece),
                        .vote_count = static_cast<uint16_t>(split.remote_pieces.size()),
                        .is_read_only = !split.is_write,
                        .start_timestamp = piece.lock_plan.priority.start_timestamp,
                        .send = piece.send};
  const auto make_prepare_request = [&](const RemotePiece& remote) {
    return PrepareRequest{attempt, remote.make_request(piece),
                          static_cast<uint32_t>(piece.longest_round_trip.count()), piece.decider_access_rate};
  };
  const auto is_deferred = [&, is_waiting = awaits_lagging_vote(piece)](const RemotePiece& remote) {
    return is_waiting && !has_much_longer_lag(remote.shard);
  };
  DecideRequest request{.attempt = attempt, .discards_rejection = split.discards_rejection};
  for (const RemotePiece& remote : split.remote_pieces) {
    if (remote.shard == piece.decider) continue;
    request.other_voters.push_back(
        {remote.shard, context_.cluster_view.get_leader(remote.shard).status.term});
    if (is_deferred(remote))
      request.deferred_requests.push_back({remote.shard, encode(make_prepare_request(remote))});
  }
  if (decides) {
    decider_.start_own_attempt(std::move(request), piece, std::move(piece.reservation));
    for (const RemotePiece& remote : split.remote_pieces) {
      if (!is_deferred(remote)) context_.router.send_to_leader(remote.shard, make_prepare_request(remote));
    }
    return;
  }
  request.refusal = piece.refusal;
  Participant::Prepared& prepared = participant_.prepare_piece(attempt, piece, evaluation, request.vote);
  for (const RemotePiece& remote : split.remote_pieces) {
    if (remote.shard == piece.decider) {
      request.piece = remote.make_request(piece);
    } else if (is_deferred(remote)) {
      continue;
    } else if (has_similar_lag(remote.shard)) {
      // It takes about as long to vote as this shard withholds the requests of the punctual shards.
      context_.router.send_to_leader(remote.shard, make_prepare_request(remote));
    } else {
      participant_.send_after_prepare(prepared, remote.shard, make_prepare_request(remote));
    }
  }
  participant_.send_after_prepare(prepared, piece.decider, request);
  if (!answers_provisionally) return;
  // If this position is lost, so is every later attempt of this leader. A retry may observe other writes, so
  // the rest of the vote says nothing about the send.
  DependencyVector prepare_position;
  prepare_position.add_position(prepared.position);
  if (is_planted(PlantedBug::abort_on_lost_vote)) prepare_position = request.vote.dependencies;
  context_.reporter.send_report(piece.send,
                                {piece.send.id, {.verdict = evaluation.verdict}, prepare_position});
}

}  // namespace tideline
