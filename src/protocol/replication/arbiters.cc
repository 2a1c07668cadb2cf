#include "protocol/replication/arbiters.h"

#include "protocol/planted_bug.h"

namespace tideline {

VoteState Arbiters::make_state(ShardId shard, Term term) {
  VoteState state =
      vote_states_.try_emplace(shard, context_.log.get_recovered_vote_state(shard)).first->second;
  if (term > state.term) state.set_vote(term, kNoNode, kInitialIncarnation);
  return state;
}

ReplicaIdentity Arbiters::make_identity(const VoteState& state) const {
  return {.process = context_.start.process,
          .incarnation = context_.start.get_incarnation(),
          .data_loss = state.data_loss};
}

void Arbiters::handle_request(ShardId shard, NodeId sender, const VoteRequest& request) {
  if (has_pending_reply(shard)) return;
  VoteState state = make_state(shard, request.is_pre_vote ? 0 : request.term);
  bool is_granted = request.log_end >= state.min_log_end || is_planted(PlantedBug::arbiter_ignores_bound);
  if (request.is_pre_vote) {
    is_granted &= request.term > state.term && !context_.cluster_view.is_available(shard, context_.clock.now);
  } else {
    is_granted &= request.term == state.term && state.can_vote_for(sender, request.incarnation);
    if (is_granted) state.set_vote(request.term, sender, request.incarnation);
  }
  answer_request(shard, sender, state,
                 VoteReply{.requested_term = request.term,
                           .is_pre_vote = request.is_pre_vote,
                           .is_granted = is_granted,
                           .voter_term = state.term,
                           .requester = request.process,
                           .identity = make_identity(state),
                           .acknowledged_end = state.min_log_end});
}

void Arbiters::handle_request(ShardId shard, NodeId sender, const BoundRequest& request) {
  if (has_pending_reply(shard)) return;
  VoteState state = make_state(shard, request.term);
  // A deposed leader learns only the term.
  const EpochIndex index = request.term == state.term ? request.index : 0;
  if (index > 0) state.promise_bound({request.term, index});
  if (request.admitted_incarnation == context_.start.get_incarnation()) state.data_loss = DataLoss::kNone;
  answer_request(shard, sender, state, BoundReply{state.term, index, request.process, make_identity(state)});
}

void Arbiters::raise_bound(ShardId shard, LogEnd bound) {
  VoteState state = make_state(shard, bound.term);
  if (!is_planted(PlantedBug::release_without_bound)) state.promise_bound(bound);
  if (state != vote_states_[shard]) write_state(shard, state);
}

void Arbiters::record_release(ShardId shard, LogEnd position) {
  raise_bound(shard, position);
  VoteState state = vote_states_[shard];
  if (std::exchange(state.data_loss, DataLoss::kNone) != DataLoss::kNone) write_state(shard, state);
}

void Arbiters::adopt_vote_state(ShardId shard, const VoteState& state) { write_state(shard, state); }

std::optional<VoteState> Arbiters::take_vote_state(ShardId shard) {
  if (pending_replies_.contains(shard)) return std::nullopt;
  const VoteState state = make_state(shard, 0);
  vote_states_.erase(shard);
  return state;
}

void Arbiters::write_state(ShardId shard, const VoteState& state) {
  vote_states_[shard] = state;
  context_.log.append_vote_state(shard, state);
  has_unsubmitted_writes_ = true;
  pending_replies_[shard].sequence.reset();
}

void Arbiters::answer_request(ShardId shard, NodeId receiver, const VoteState& state, Reply reply) {
  if (vote_states_[shard] == state && is_synced(shard)) return send_reply(shard, receiver, reply);
  write_state(shard, state);
  if (is_planted(PlantedBug::arbiter_replies_before_sync)) {
    pending_replies_.erase(shard);
    return send_reply(shard, receiver, reply);
  }
  pending_replies_[shard] = {receiver, std::move(reply)};
}

bool Arbiters::has_pending_reply(ShardId shard) const {
  const auto entry = pending_replies_.find(shard);
  return entry != pending_replies_.end() && entry->second.receiver != kNoNode;
}

void Arbiters::send_reply(ShardId shard, NodeId receiver, const Reply& reply) {
  std::visit([&](const auto& message) { context_.outbox.send_message(receiver, shard, message); }, reply);
}

void Arbiters::on_batch_submitted(LogSequence sequence) {
  if (!std::exchange(has_unsubmitted_writes_, false)) return;
  for (auto& [shard, pending] : pending_replies_) pending.sequence = pending.sequence.value_or(sequence);
}

void Arbiters::on_log_synced(LogSequence sequence) {
  std::erase_if(pending_replies_, [&](const auto& entry) {
    const auto& [shard, pending] = entry;
    if (!pending.sequence || *pending.sequence > sequence) return false;
    if (pending.receiver != kNoNode) send_reply(shard, pending.receiver, pending.reply);
    return true;
  });
}

}  // namespace tideline
