#include "protocol/gateway.h"

#include <absl/container/flat_hash_set.h>

namespace tideline {

Gateway::Gateway(Context& context)
    : context_(context), first_id_(context.random() >> 9), result_pool_(context.memory->retained_results) {}

void Gateway::submit_transaction(ClientTag tag, ClientId client, ShardId origin,
                                 std::string_view transaction) {
  auto send = std::make_unique<Send>();
  send->gateway = this;
  send->id = first_id_ + sends_.size();
  send->tag = tag;
  send->origin = origin;
  send->deadline = context_.now + context_.options.send_timeout;
  std::string_view request_id;
  uint16_t operation_count = 0;
  if (!Decoder(transaction).read(request_id, send->age, operation_count) || send->age == 0)
    send->age = context_.wall_clock;
  // An age from the future would lose every lock conflict, in each resend.
  send->age = std::min(send->age, context_.wall_clock);
  context_.router.send_to_leader(origin, Submit{{context_.node, context_.worker_index, send->id},
                                                send->age,
                                                client,
                                                estimate_cost(operation_count, transaction.size()),
                                                transaction});
  sends_.push_back(std::move(send));
  ++pending_count_;
  ++context_.counters.sends;
}

void Gateway::cancel_reads(std::span<const uint64_t> requests) {
  const absl::flat_hash_set<uint64_t> request_set(requests.begin(), requests.end());
  CancelledSends cancelled{context_.worker_index};
  for (size_t index = 0; index < sends_.size(); ++index) {
    const Send* send = sends_[index].get();
    if (send != nullptr && !send->is_decided && request_set.contains(send->tag.request))
      cancelled.ids.push_back(send->id);
  }
  // The gateway knows only the origin of a send, but its pieces may wait on any shard.
  if (!cancelled.ids.empty()) context_.outbox.broadcast_message(cancelled);
}

void Gateway::handle_input(const Report& report) {
  const uint64_t index = report.send_id - first_id_;
  if (index >= sends_.size() || sends_[index] == nullptr) return;
  Send& send = *sends_[index];
  prefetch_object(&send);
  if (send.is_decided) return;
  const Verdict& verdict = report.answer.verdict;
  const bool has_large_results = verdict.results.size() > kSmallOutputBytes;
  if (report.answer.is_final && has_large_results && !result_pool_.has_capacity(send.origin)) {
    finish_send(send, make_dropped_result_answer(verdict));
    return;
  }
  send.dependencies = report.dependencies;
  send_provisional_answer(send, report.answer);
  if (!report.answer.is_final) {
    abort_if_vote_is_lost(send);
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
  answer.is_final = false;
  answer.verdict.stamp = {};
  context_.host.send_answer(send.tag, answer);
}

void Gateway::settle_send(Send& send, Durability durability) {
  if (durability == Durability::kDurable) {
    finish_send(send, send.answer);
  } else {
    // A presumed abort whose record is lost may have come from a deposed leader, about a forgotten commit.
    const bool is_presumed_abort = send.answer.verdict.outcome == Outcome::kAborted;
    finish_send(send, is_presumed_abort ? make_unknown_answer(Cause::kLeaderChanged)
                                        : make_abort_answer(Cause::kDependencyLost));
  }
}

void Gateway::abort_if_vote_is_lost(Send& send) {
  if (context_.tracker.prune_vector(send.dependencies) == Durability::kLost)
    finish_send(send, make_abort_answer(Cause::kDependencyLost));
}

void Gateway::finish_send(Send& send, Answer answer) {
  answer.is_final = true;
  if (answer.verdict.outcome == Outcome::kAborted) answer.age = send.age;
  count_answer(answer.verdict);
  context_.host.send_answer(send.tag, answer);
  --pending_count_;
  if (send.results.size() > kSmallOutputBytes) result_pool_.remove_bytes(send.origin, send.results.size());
  sends_[send.id - first_id_].reset();
}

void Gateway::count_answer(const Verdict& verdict) {
  Counters& counters = context_.counters;
  counters.commits += verdict.outcome == Outcome::kCommitted ? 1 : 0;
  counters.rejections += verdict.outcome == Outcome::kRejected ? 1 : 0;
  counters.unknown_outcomes += verdict.outcome == Outcome::kUnknown ? 1 : 0;
  counters.aborts += verdict.outcome == Outcome::kAborted ? 1 : 0;
  counters.rollbacks += verdict.abort_reason == AbortReason::kRolledBack ? 1 : 0;
  counters.refusals += verdict.abort_reason == AbortReason::kOverloaded ? 1 : 0;
}

void Gateway::on_new_term(ShardId shard, bool follows_handover) {
  // A send that was held or forwarded during the change needs time to reach the new leader and its decider.
  const Duration grace_period = 2 * context_.directory.get_max_normal_round_trip() +
                                2 * context_.options.heartbeat_interval +
                                (follows_handover ? context_.options.lock_timeout : Duration(0));
  term_changes_.push_back({shard, first_id_ + sends_.size(), context_.now + grace_period});
}

void Gateway::run_timers() {
  if (checked_table_count_ != context_.tracker.get_table_count()) {
    checked_table_count_ = context_.tracker.get_table_count();
    for (size_t index = 0; index < sends_.size(); ++index) {
      Send* send = sends_[index].get();
      if (send != nullptr && !send->is_decided) abort_if_vote_is_lost(*send);
    }
  }
  std::erase_if(term_changes_, [&](const TermChange& change) {
    if (!context_.is_due(change.deadline)) return false;
    for (uint64_t id = first_id_; id < change.end_id; ++id) {
      Send* send = sends_[id - first_id_].get();
      if (send != nullptr && !send->is_decided && send->origin == change.origin)
        finish_send(*send, make_unknown_answer(Cause::kLeaderChanged));
    }
    return true;
  });
  for (; !sends_.empty(); sends_.pop_front(), ++first_id_) {
    if (sends_.front() == nullptr) continue;
    if (sends_.front()->deadline > context_.now) break;
    finish_send(*sends_.front(), make_unknown_answer(Cause::kSendTimeout));
  }
}

}  // namespace tideline
