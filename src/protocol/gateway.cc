#include "protocol/gateway.h"

#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "base/hash.h"
#include "model/anchor.h"
#include "model/computed_operation.h"
#include "protocol/commit/transaction_split.h"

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

}  // namespace

Gateway::Gateway(const CommitContext& context, WorkerHost& host, MemoryPool& result_pool,
                 uint16_t worker_index, uint64_t random_bits)
    : context_(context),
      host_(host),
      worker_index_(worker_index),
      first_id_(random_bits >> 9),
      result_pool_(result_pool) {}

Gateway::Send& Gateway::create_send(ClientTag tag) {
  auto created = std::make_unique<Send>();
  Send& send = *created;
  send.gateway = this;
  send.id = first_id_ + sends_.size();
  send.tag = tag;
  send.deadline = context_.clock.now + context_.options.send_timeout;
  sends_.push_back(std::move(created));
  ++pending_count_;
  return send;
}

// The successor has another id, so no late report about `send` can end it.
Gateway::Send& Gateway::create_successor(Send& send) {
  Send& successor = create_send(send.tag);
  successor.start_timestamp = send.start_timestamp;
  successor.deadline = send.deadline;
  successor.id_copy = std::move(send.id_copy);
  successor.is_successor = true;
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
  const uint64_t timestamp = context_.clock.wall_clock & ~kStoredResultsBit;
  if (!decoder.read(read_mode, request_id, send.start_timestamp, operation_count) ||
      send.start_timestamp == 0)
    send.start_timestamp = timestamp;
  // A timestamp from the future would lose every lock conflict, in each resend.
  send.start_timestamp =
      std::min(send.start_timestamp, timestamp | (send.start_timestamp & kStoredResultsBit));
  send.origin = context_.options.scheduling.nearest_origin
                    ? choose_origin(start_shard, operation_count, decoder)
                    : start_shard;
  if (!request_id.empty()) send.id_copy = find_id_copy(client, request_id, operation_count, decoder);
  ++context_.counters.sends;
  context_.router.send_to_leader(send.origin,
                                 Submit{.send = {context_.node, worker_index_, send.id},
                                        .start_timestamp = send.start_timestamp,
                                        .client = client,
                                        .cost = estimate_cost(operation_count, transaction.size()),
                                        .transaction = transaction,
                                        .is_provisional_declined = tag.is_provisional_declined});
}

std::unique_ptr<Gateway::IdCopy> Gateway::find_id_copy(ClientId client, std::string_view request_id,
                                                       uint16_t operation_count, Decoder decoder) {
  std::string_view first_partition;
  bool is_write = false;
  bool starts_with_guard = false;
  absl::InlinedVector<std::string_view, 2> debited_partitions;
  for (uint16_t index = 0; index < operation_count; ++index) {
    Operation operation;
    if (!decoder.read(operation)) return nullptr;
    if (index == 0) {
      first_partition = operation.partition;
      starts_with_guard = !operation.is_write() && operation.item.starts_with(kGuardItemPrefix);
    }
    is_write |= operation.is_write();
    if (is_debit(operation)) debited_partitions.push_back(operation.partition);
  }
  std::string_view id_partition;
  if (!is_write || !decoder.read(id_partition) || id_partition.empty()) return nullptr;
  return std::make_unique<IdCopy>(
      IdCopy{client, std::string(request_id), std::string(id_partition), std::string(first_partition),
             std::ranges::count(debited_partitions, id_partition) > 0, starts_with_guard});
}

bool Gateway::needs_id_copy(const IdCopy& copy, const Answer& answer) {
  if (answer.verdict.outcome == Outcome::kIdConflict)
    return get_conflict_source(answer.verdict).partition != copy.id_partition;
  return answer.is_duplicate && copy.first_partition != copy.id_partition;
}

Answer Gateway::choose_answer_after_copy(const IdCopy& copy, const Answer& answer) {
  if (answer.verdict.outcome == Outcome::kAborted) return answer;
  Answer withheld_answer;
  TIDELINE_CHECK(decode(copy.withheld_answer, withheld_answer));
  if (answer.verdict.outcome != Outcome::kIdConflict) return withheld_answer;
  // For one outcome, the first row is at least as useful: that of id_partition may be a marker.
  const Verdict first = get_stored_verdict(withheld_answer.verdict);
  const Verdict second = get_stored_verdict(answer.verdict);
  if (first.outcome == second.outcome && first.stamp == second.stamp) return withheld_answer;
  // A conflict in the first partition proves that equal operations never execute. Any other one shows that
  // id_partition had no row, so the new row may have their outcome. A resend checks both partitions first.
  return get_conflict_source(withheld_answer.verdict).partition == copy.first_partition
             ? answer
             : make_abort_answer(Cause::kLockConflict);
}

void Gateway::start_id_copy(Send& send) {
  Send& successor = create_successor(send);
  IdCopy& copy = *successor.id_copy;
  copy.withheld_answer = encode(send.answer);
  successor.origin = context_.topology.find_shard(copy.id_partition);
  const bool is_other_payer = send.answer.verdict.outcome == Outcome::kIdConflict &&
                              copy.debits_id_partition &&
                              !get_conflict_source(send.answer.verdict).has_global_scope;
  const std::string stored_verdict =
      encode(is_other_payer ? Verdict{.outcome = Outcome::kNotFound} : send.answer.verdict);
  const std::string look_up =
      encode(Transaction{.operations = {{OperationKind::kLookUp, copy.id_partition, copy.request_id}}});
  erase_send(send);
  if (copy.withheld_answer.size() > kSmallOutputBytes)
    result_pool_.add_bytes(successor.origin, copy.withheld_answer.size());
  context_.router.send_to_leader(successor.origin, Submit{{context_.node, worker_index_, successor.id},
                                                          successor.start_timestamp,
                                                          copy.client,
                                                          estimate_cost(1, stored_verdict.size()),
                                                          look_up,
                                                          stored_verdict});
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
  successor.provisional_result_hash = send.provisional_result_hash;
  Submit submit;
  TIDELINE_CHECK(decode(*send.returned_submit, submit));
  submit.send.id = successor.id;
  context_.router.send_to_leader(successor.origin, submit);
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
  if (round_trip <= kSameSiteRoundTrip || operation_count < 2) return origin;
  absl::InlinedVector<Operation, 6> operations(operation_count);
  for (Operation& operation : operations) {
    if (!decoder.read(operation)) return origin;
  }
  // The other pieces need the exporter's results.
  if (!find_exporter(operations).empty()) return origin;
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

void Gateway::handle_report(const Report& report) {
  Send* found_send = find_send(report.send_id);
  if (found_send == nullptr) return;
  Send& send = *found_send;
  prefetch_object(&send);
  if (send.is_decided) return;
  const Verdict& verdict = report.answer.verdict;
  const bool has_large_results = verdict.results.size() > kSmallOutputBytes;
  // The copy of an id has been admitted with its withheld answer, which may fill the pool by itself.
  const bool is_id_copy = send.id_copy != nullptr && !send.id_copy->withheld_answer.empty();
  if (report.answer.is_final && has_large_results && !is_id_copy && !result_pool_.has_capacity(send.origin)) {
    finish_send(send, make_dropped_result_answer(verdict));
    return;
  }
  if (report.answer.is_duplicate && verdict.outcome == Outcome::kCommitted &&
      send.provisional_result_hash.has_value() &&
      send.provisional_result_hash != hash_keyed(verdict.results)) {
    // The origin did not have the request id. A send may commit only with its provisional results.
    send.start_timestamp |= kStoredResultsBit;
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
  send.answer = report.answer;
  send.results = verdict.results;
  if (has_large_results) result_pool_.add_bytes(send.origin, send.results.size());
  send.answer.verdict.results = send.results;
  context_.tracker.watch_dependencies(send);
}

void Gateway::send_provisional_answer(Send& send, Answer answer) {
  const Outcome outcome = answer.verdict.outcome;
  if (send.tag.is_final_only || send.has_provisional_answer ||
      (outcome != Outcome::kCommitted && outcome != Outcome::kRejected))
    return;
  send.has_provisional_answer = true;
  if (!answer.is_final && !answer.verdict.results.empty() && !send.tag.is_provisional_declined)
    send.provisional_result_hash = hash_keyed(answer.verdict.results);
  answer.is_final = false;
  answer.verdict.stamp = {};
  answer.clock = 0;
  host_.send_answer(send.tag, answer);
}

void Gateway::settle_send(Send& send, Durability durability) {
  if (durability == Durability::kDurable) {
    if (send.returned_submit != nullptr && can_follow_handover(send.answer.verdict))
      return resubmit_send(send);
    const IdCopy* copy = send.id_copy.get();
    if (copy != nullptr && !copy->withheld_answer.empty())
      return finish_send(send, choose_answer_after_copy(*copy, send.answer));
    if (copy != nullptr && needs_id_copy(*copy, send.answer)) return start_id_copy(send);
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
  // The `transact` of 2334fa5 reports any stored outcome as its own, but not one within a second conflict.
  std::string nested_conflict;
  if (answer.verdict.outcome == Outcome::kIdConflict && send.id_copy != nullptr &&
      send.id_copy->starts_with_guard) {
    const ConflictSource source = get_conflict_source(answer.verdict);
    if (source.is_marker || source.partition != send.id_copy->id_partition) {
      nested_conflict = encode(answer.verdict, source);
      answer.verdict.results = nested_conflict;
    }
  }
  context_.counters.count_answer(answer.verdict);
  host_.send_answer(send.tag, answer);
  erase_send(send);
}

void Gateway::erase_send(Send& send) {
  --pending_count_;
  if (send.is_successor) successor_deadlines_.erase({send.deadline, send.id});
  if (send.id_copy != nullptr && send.id_copy->withheld_answer.size() > kSmallOutputBytes)
    result_pool_.remove_bytes(send.origin, send.id_copy->withheld_answer.size());
  if (send.results.size() > kSmallOutputBytes) result_pool_.remove_bytes(send.origin, send.results.size());
  if (send.returned_submit != nullptr && send.returned_submit->size() > kSmallOutputBytes)
    result_pool_.remove_bytes(send.origin, send.returned_submit->size());
  sends_[send.id - first_id_].reset();
}

void Gateway::on_new_term(ShardId shard, bool follows_handover) {
  // A send that was held or forwarded during the change needs time to reach the new leader and its decider.
  const Duration grace_period = 2 * context_.cluster_view.get_max_normal_round_trip() +
                                2 * context_.options.heartbeat_interval +
                                (follows_handover ? context_.options.lock_timeout : Duration(0));
  term_changes_.push_back({shard, first_id_ + sends_.size(), context_.clock.now + grace_period});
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
  std::erase_if(term_changes_, [&](const TermChange& change) {
    if (change.deadline > context_.clock.now) {
      next_deadline = std::min(next_deadline, change.deadline);
      return false;
    }
    for (uint64_t id = first_id_; id < change.end_id; ++id) {
      Send* send = sends_[id - first_id_].get();
      if (send != nullptr && !send->is_decided && send->origin == change.origin)
        finish_send(*send, make_unknown_answer(Cause::kLeaderChanged));
    }
    return true;
  });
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
