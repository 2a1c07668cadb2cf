#include "protocol/gateway.h"

#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "base/hash.h"
#include "model/computed_operation.h"
#include "protocol/commit/lagging_origin.h"

namespace tideline {

namespace {

// Leaders whose round trips differ by less are equally near.
constexpr Duration kSameSiteRoundTrip = std::chrono::milliseconds(10);

// True for the aborts that a change of leaders can cause without any failure. The next leader reports a lock
// conflict instead of retrying it, and its query about a restored prepare can overtake the decision.
bool can_follow_handover(const Verdict& verdict) {
  return verdict.outcome == Outcome::kAborted &&
         (verdict.cause == Cause::kLeaderChanged || verdict.cause == Cause::kLockConflict ||
          verdict.cause == Cause::kVoteTimeout);
}

// Covers all that a provisional answer tells the client.
uint64_t hash_verdict(const Verdict& verdict) {
  if (verdict.outcome == Outcome::kCommitted) return hash_keyed(verdict.results);
  return hash_keyed(encode(verdict.reject_reason, verdict.failed_operation));
}

}  // namespace

Gateway::Gateway(const CommitContext& context, WorkerHost& host, MemoryPool& result_pool,
                 uint16_t worker_index, uint64_t random_bits)
    : context_(context),
      host_(host),
      worker_index_(worker_index),
      first_id_(random_bits >> 9),
      result_pool_(result_pool) {
  if (host.logs_waits()) context.reporter.enable_wait_reports();
}

Gateway::Send& Gateway::create_send(ClientTag tag) {
  auto created = std::make_unique<Send>();
  Send& send = *created;
  send.gateway = this;
  send.id = first_id_ + sends_.size();
  send.tag = tag;
  send.deadline = context_.clock.now + context_.options.send_timeout;
  sends_.push_back(std::move(created));
  ++pending_count_;
  internal_count_ += tag.is_internal ? 1 : 0;
  return send;
}

// The successor has another id, so no late report about `send` can end it.
Gateway::Send& Gateway::create_successor(Send& send) {
  Send& successor = create_send(send.tag);
  successor.start_timestamp = send.start_timestamp;
  successor.deadline = send.deadline;
  successor.is_successor = true;
  successor.waits = std::move(send.waits);
  successor_deadlines_.emplace(successor.deadline, successor.id);
  return successor;
}

void Gateway::submit_transaction(ClientTag tag, ClientId client, ShardId start_shard,
                                 std::string_view transaction) {
  Send& send = create_send(tag);
  Decoder decoder(transaction);
  ReadMode read_mode{};
  std::string_view request_id;
  uint16_t operation_count = 0;
  // It becomes the age of a resend, which must not be 0.
  const uint64_t timestamp = std::max<uint64_t>(context_.clock.wall_clock, 1);
  if (!decoder.read(read_mode, request_id, send.start_timestamp, operation_count) ||
      send.start_timestamp == 0)
    send.start_timestamp = timestamp;
  // A timestamp from the future would lose every lock conflict, in each resend.
  send.start_timestamp = std::min(send.start_timestamp, timestamp);
  send.origin = context_.options.scheduling.nearest_origin
                    ? choose_origin(start_shard, operation_count, decoder)
                    : start_shard;
  if (!tag.is_internal) ++context_.counters.sends;
  route_submit(send, Submit{.send = {context_.node, worker_index_, send.id},
                            .start_timestamp = send.start_timestamp,
                            .client = client,
                            .cost = estimate_cost(operation_count, transaction.size()),
                            .transaction = transaction,
                            .is_provisional_declined = tag.is_provisional_declined});
}

void Gateway::route_submit(Send& send, const Submit& submit) {
  send.unanswered_node = context_.router.find_receiver(send.origin);
  context_.router.send_to_leader(send.origin, submit);
}

void Gateway::keep_submit(const Submit& submit) {
  Send* send = find_send(submit.send.id);
  if (send == nullptr || send->returned_submit != nullptr) return;
  std::string fields = encode(submit);
  if (fields.size() > kSmallOutputBytes) {
    if (!result_pool_.has_capacity(send->origin)) return;
    result_pool_.add_bytes(send->origin, fields.size());
  }
  send->returned_submit = std::make_unique<std::string>(std::move(fields));
}

void Gateway::resubmit_send(Send& send) {
  Send& successor = create_successor(send);
  successor.origin = send.origin;
  successor.has_provisional_answer = send.has_provisional_answer;
  successor.provisional_verdict_hash = send.provisional_verdict_hash;
  Submit submit;
  TIDELINE_CHECK(decode(*send.returned_submit, submit));
  submit.send.id = successor.id;
  // See Origin::has_better_origin.
  if (Transaction transaction; !send.has_provisional_answer && context_.options.scheduling.nearest_origin &&
                               decode(submit.transaction, transaction))
    successor.origin = find_lagging_origin(context_, transaction.operations).value_or(send.origin);
  route_submit(successor, submit);
  erase_send(send);
}

Gateway::Send* Gateway::find_send(uint64_t id) {
  return id - first_id_ < sends_.size() ? sends_[id - first_id_].get() : nullptr;
}

// The origin's replication overlaps the trip to the other shards only if the transaction starts at the
// nearest one, whatever the order of its operations.
ShardId Gateway::choose_origin(ShardId start_shard, uint16_t operation_count, Decoder decoder) const {
  const ClusterView& cluster_view = context_.cluster_view;
  ShardId origin = start_shard;
  Duration round_trip = cluster_view.get_round_trip_to_leader(origin);
  if ((round_trip <= kSameSiteRoundTrip && !cluster_view.has_lagging_shard()) || operation_count < 2)
    return origin;
  absl::InlinedVector<Operation, 6> operations(operation_count);
  for (Operation& operation : operations) {
    if (!decoder.read(operation)) return origin;
  }
  // The other pieces need the exporter's results.
  if (!find_exporter(operations).empty()) return origin;
  if (const std::optional<ShardId> shard = find_lagging_origin(context_, operations)) return *shard;
  std::string_view partition;
  for (const Operation& operation : operations) {
    if (std::exchange(partition, operation.partition) == operation.partition) continue;
    const ShardId shard = context_.topology.find_shard(partition);
    const Duration shard_round_trip = cluster_view.get_round_trip_to_leader(shard);
    if (cluster_view.is_available(shard, context_.clock.now) &&
        shard_round_trip + kSameSiteRoundTrip < round_trip) {
      origin = shard;
      round_trip = shard_round_trip;
    }
  }
  return origin;
}

void Gateway::cancel_reads(std::span<const uint64_t> requests) {
  const absl::flat_hash_set<uint64_t> request_set(requests.begin(), requests.end());
  CancelledSends cancelled{worker_index_};
  for (size_t index = 0; index < sends_.size(); ++index) {
    const Send* send = sends_[index].get();
    if (send != nullptr && !send->is_decided && request_set.contains(send->tag.request))
      cancelled.ids.push_back(send->id);
  }
  // The gateway knows only the origin of a send, but its pieces may wait on any shard.
  if (!cancelled.ids.empty()) context_.outbox.broadcast_message(cancelled);
}

void Gateway::prefetch_send(uint64_t id, PrefetchStage stage) const {
  if (id - first_id_ >= sends_.size()) return;
  const std::unique_ptr<Send>& entry = sends_[id - first_id_];
  stage == PrefetchStage::kTableEntry ? prefetch_memory(&entry) : prefetch_object(entry.get());
}

void Gateway::handle_report(const Report& report) {
  context_.record_stamp(report.answer.verdict.stamp.clock);
  Send* found_send = find_send(report.send_id);
  if (found_send == nullptr) return;
  Send& send = *found_send;
  send.unanswered_node = kNoNode;
  const Verdict& verdict = report.answer.verdict;
  if (send.lacks_proofs() && verdict.outcome == Outcome::kAborted) return finish_send(send, report.answer);
  if (send.is_decided) return;
  const bool has_large_results = verdict.results.size() > kSmallOutputBytes;
  if (report.answer.is_final && has_large_results && !result_pool_.has_capacity(send.origin)) {
    finish_send(send, make_dropped_result_answer(verdict));
    return;
  }
  if (report.answer.is_duplicate && send.provisional_verdict_hash.has_value() &&
      send.provisional_verdict_hash != hash_verdict(verdict)) {
    // The origin did not have the request id. The abort withdraws its provisional answer, and the resend gets
    // none (Origin::can_answer_provisionally).
    finish_send(send, make_abort_answer(Cause::kLockConflict));
    return;
  }
  send.dependencies = report.dependencies;
  send_provisional_answer(send, report.answer);
  if (!report.answer.is_final) {
    abort_if_prepare_is_lost(send);
    return;
  }
  send.is_decided = true;
  send.decision_time = context_.clock.now;
  send.awaited_shard = send.origin;
  send.answer = report.answer;
  if (!verdict.results.empty()) send.results = verdict.results;
  if (has_large_results) result_pool_.add_bytes(send.origin, send.results.size());
  send.answer.verdict.results = send.results;
  if (report.required_proofs.proof_count > 0) {
    send.find_or_create_proofs().set_requirement(report.required_proofs);
    proof_deadlines_.push_back({context_.get_attempt_deadline(send.origin), send.id});
  }
  watch_dependencies(send);
}

void Gateway::handle_wait_report(const WaitReport& report) {
  if (Send* send = find_send(report.send_id)) add_reported_wait(send->waits, report.wait);
}

void Gateway::handle_lock_proof(const LockProof& proof) {
  Send* send = find_send(proof.send_id);
  if (send == nullptr) return;
  send->find_or_create_proofs().add_proof(proof);
  if (send->is_decided) watch_dependencies(*send);
}

void Gateway::watch_dependencies(Send& send) {
  if (send.proofs != nullptr) send.proofs->add_positions(send.dependencies);
  context_.tracker.watch_dependencies(send);
}

void Gateway::send_provisional_answer(Send& send, Answer answer) {
  const Outcome outcome = answer.verdict.outcome;
  if (send.tag.is_final_only || send.has_provisional_answer ||
      (outcome != Outcome::kCommitted && outcome != Outcome::kRejected))
    return;
  send.has_provisional_answer = true;
  const bool has_details = outcome == Outcome::kRejected || !answer.verdict.results.empty();
  if (!answer.is_final && has_details && !send.tag.is_provisional_declined)
    send.provisional_verdict_hash = hash_verdict(answer.verdict);
  answer.is_final = false;
  answer.verdict.stamp = {};
  answer.clock = 0;
  host_.send_answer(send.tag, answer);
}

void Gateway::settle_send(Send& send, Durability durability) {
  if (durability == Durability::kDurable) {
    if (send.lacks_proofs()) return;
    if (send.returned_submit != nullptr && can_follow_handover(send.answer.verdict))
      return resubmit_send(send);
    finish_send(send, send.answer);
  } else {
    // A presumed abort whose record is lost may have come from a deposed leader, about a forgotten commit.
    const bool is_presumed_abort = send.answer.verdict.outcome == Outcome::kAborted;
    finish_send(send, is_presumed_abort ? make_unknown_answer(Cause::kLeaderChanged)
                                        : make_abort_answer(Cause::kDependencyLost));
  }
}

void Gateway::abort_if_prepare_is_lost(Send& send) {
  if (context_.tracker.prune_vector(send.dependencies) == Durability::kLost)
    finish_send(send, make_abort_answer(Cause::kDependencyLost));
}

void Gateway::finish_send(Send& send, Answer answer) {
  answer.is_final = true;
  if (answer.verdict.outcome == Outcome::kAborted) answer.age = send.start_timestamp;
  if (!send.tag.is_internal) context_.counters.count_answer(answer.verdict);
  // The front end adds its queues and resends, so the request may be slow although this send is not.
  const Duration threshold = context_.options.slow_request_threshold;
  const Duration min_duration =
      answer.verdict.outcome == Outcome::kAborted ? threshold / 4 : threshold * 3 / 4;
  const Time start_time = send.deadline - context_.options.send_timeout;
  if (send.waits != nullptr || context_.clock.now - start_time >= min_duration)
    report_waits(send, start_time);
  host_.send_answer(send.tag, answer);
  erase_send(send);
}

void Gateway::report_waits(const Send& send, Time start_time) {
  const Time now = context_.clock.now;
  const SendExplainer::FinishedSend finished{.origin = send.origin,
                                             .start_time = start_time,
                                             .decision_time = send.is_decided ? send.decision_time : now,
                                             .end_time = now,
                                             .awaited_shard = send.awaited_shard};
  host_.report_waits(send.tag, explainer_.explain_send(finished, send.waits ? *send.waits : WaitList()));
}

void Gateway::erase_send(Send& send) {
  --pending_count_;
  internal_count_ -= send.tag.is_internal ? 1 : 0;
  if (send.is_successor) successor_deadlines_.erase({send.deadline, send.id});
  if (send.results.size() > kSmallOutputBytes) result_pool_.remove_bytes(send.origin, send.results.size());
  if (send.returned_submit != nullptr && send.returned_submit->size() > kSmallOutputBytes)
    result_pool_.remove_bytes(send.origin, send.returned_submit->size());
  sends_[send.id - first_id_].reset();
}

void Gateway::on_successor(ShardId shard) {
  for (size_t index = 0; index < sends_.size(); ++index) {
    Send* send = sends_[index].get();
    if (send != nullptr && send->origin == shard && send->unanswered_node != kNoNode &&
        context_.cluster_view.is_suspected(send->unanswered_node))
      finish_send(*send, make_unknown_answer(Cause::kLeaderChanged));
  }
}

void Gateway::on_new_term(ShardId shard, bool follows_handover) {
  explainer_.record_new_term(shard, context_.clock.now);
  if (!follows_handover) on_successor(shard);
  // A send that was held or forwarded during the change needs time to reach the new leader and its decider.
  const Duration grace_period =
      context_.get_transit_timeout() + (follows_handover ? context_.options.lock_timeout : Duration(0));
  disruptions_.push_back({[shard](ShardId origin) { return origin == shard; }, first_id_ + sends_.size(),
                          context_.clock.now + grace_period});
}

void Gateway::on_route_change(NodeId node) {
  disruptions_.push_back(
      {[this, node](ShardId origin) { return context_.cluster_view.get_leader(origin).node == node; },
       first_id_ + sends_.size(), context_.clock.now + context_.get_transit_timeout()});
}

Time Gateway::run_timers() {
  if (checked_table_count_ != context_.tracker.get_table_count()) {
    checked_table_count_ = context_.tracker.get_table_count();
    for (size_t index = 0; index < sends_.size(); ++index) {
      Send* send = sends_[index].get();
      if (send != nullptr && !send->is_decided) abort_if_prepare_is_lost(*send);
    }
  }
  Time next_deadline = Time::max();
  std::erase_if(disruptions_, [&](const Disruption& disruption) {
    if (disruption.deadline > context_.clock.now) {
      next_deadline = std::min(next_deadline, disruption.deadline);
      return false;
    }
    for (uint64_t id = first_id_; id < disruption.end_id; ++id) {
      Send* send = sends_[id - first_id_].get();
      if (send != nullptr && !send->is_decided && disruption.is_affected(send->origin))
        finish_send(*send, make_unknown_answer(Cause::kLeaderChanged));
    }
    return true;
  });
  for (; !proof_deadlines_.empty(); proof_deadlines_.pop_front()) {
    const auto [deadline, id] = proof_deadlines_.front();
    Send* send = find_send(id);
    if (send == nullptr || !send->lacks_proofs()) continue;
    if (deadline > context_.clock.now) break;
    finish_send(*send, make_abort_answer(Cause::kVoteTimeout));
  }
  while (!successor_deadlines_.empty() && successor_deadlines_.begin()->first <= context_.clock.now)
    finish_send(*find_send(successor_deadlines_.begin()->second), make_unknown_answer(Cause::kSendTimeout));
  for (; !sends_.empty(); sends_.pop_front(), ++first_id_) {
    if (sends_.front() == nullptr) continue;
    if (sends_.front()->deadline > context_.clock.now) break;
    finish_send(*sends_.front(), make_unknown_answer(Cause::kSendTimeout));
  }
  return next_deadline;
}

}  // namespace tideline
