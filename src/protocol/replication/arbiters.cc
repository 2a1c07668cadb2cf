#include "protocol/replication/arbiters.h"

#include "protocol/planted_bug.h"

namespace tideline {
namespace {

bool has_voter(const Membership& membership, const Voter& voter) {
  return std::ranges::count(membership.voters, voter) + std::ranges::count(membership.old_voters, voter) > 0;
}

}  // namespace

VoteState Arbiters::make_state(ShardId shard, Term term) {
  VoteState state =
      vote_states_.try_emplace(shard, context_.log.get_recovered_vote_state(shard)).first->second;
  if (term > state.term) state.set_vote(term, kNoNode, kInitialIncarnation);
  return state;
}

void Arbiters::inherit_data_loss(ShardId shard, VoteState& state) const {
  // A bound shows that the log has known the shard.
  if (state.min_log_end != LogEnd()) return;
  while (const ShardSplit* split = context_.topology.splits.find_split(shard)) {
    shard = split->parent;
    state.data_loss = std::max(state.data_loss, context_.log.get_recovered_vote_state(shard).data_loss);
  }
}

void Arbiters::update_waiver(ShardId shard, const VoteRequest& request, VoteState& state) {
  if (context_.start.waiver.sites.empty() || request.log_end < state.min_log_end) return;
  const auto is_listed = [&](Incarnation incarnation) {
    return has_voter(request.membership, {context_.node, incarnation});
  };
  if (std::ranges::none_of(list_waived_incarnations(context_.start), is_listed)) return;
  ShardWaiver& waiver = waivers_[shard];
  waiver.record_candidate(request.membership);
  for (const NodeId node : waiver.list_waived_nodes(context_, {})) {
    if (context_.topology.has_node(node))
      context_.outbox.send_message(node, shard, HistoryQuery{context_.start.process});
  }
  if (waiver.has_started() || !waiver.is_needed(context_, {}) ||
      context_.cluster_view.is_available(shard, context_.clock.now))
    return;
  state.set_vote(waiver.start_waiver(std::max(state.term, request.term)), kNoNode, kInitialIncarnation);
  context_.host.report_event(shard, state.term, "uses its waiver");
}

ReplicaIdentity Arbiters::make_identity(ShardId shard, const VoteState& state) const {
  ReplicaIdentity identity{.process = context_.start.process,
                           .incarnation = context_.start.get_incarnation(),
                           .data_loss = state.data_loss};
  const auto waiver = waivers_.find(shard);
  if (waiver != waivers_.end() && waiver->second.has_started() && waiver->second.is_needed(context_, {}))
    identity.waived_incarnations = list_waived_incarnations(context_.start);
  return identity;
}

void Arbiters::handle_request(ShardId shard, NodeId sender, const VoteRequest& request) {
  if (has_pending_reply(shard)) return;
  VoteState state = make_state(shard, request.is_pre_vote ? 0 : request.term);
  if (!has_voter(request.membership, {context_.node, context_.start.get_incarnation()}))
    inherit_data_loss(shard, state);
  update_waiver(shard, request, state);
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
                           .identity = make_identity(shard, state),
                           .acknowledged_end = state.min_log_end});
}

void Arbiters::handle_request(ShardId shard, NodeId sender, const BoundRequest& request) {
  if (has_pending_reply(shard)) return;
  VoteState state = make_state(shard, request.term);
  // A deposed leader learns only the term.
  const EpochIndex index = request.term == state.term ? request.index : 0;
  if (index > 0) state.promise_bound({request.term, index});
  if (request.admitted_incarnation == context_.start.get_incarnation()) {
    state.data_loss = DataLoss::kNone;
    waivers_.erase(shard);
  }
  answer_request(shard, sender, state,
                 BoundReply{state.term, index, request.process, make_identity(shard, state)});
}

void Arbiters::handle_request(ShardId shard, NodeId sender, const HistoryQuery& query) {
  // An intact arbiter has no history to report, and its answer would keep a waiver from starting after it
  // fails.
  if (!make_state(shard, 0).is_damaged()) return;
  context_.outbox.send_message(
      sender, shard,
      HistoryReply{
          .requester = query.process, .data_loss = DataLoss::kLogLost, .process = context_.start.process});
}

void Arbiters::handle_reply(ShardId shard, NodeId sender, const HistoryReply& reply) {
  const auto waiver = waivers_.find(shard);
  if (waiver != waivers_.end() && reply.requester == context_.start.process)
    waiver->second.record_data_loss(sender, reply.data_loss);
}

void Arbiters::raise_bound(ShardId shard, LogEnd bound) {
  VoteState state = make_state(shard, bound.term);
  if (!is_planted(PlantedBug::release_without_bound)) state.promise_bound(bound);
  if (state != vote_states_[shard]) write_state(shard, state);
}

void Arbiters::record_release(ShardId shard, LogEnd position) {
  raise_bound(shard, position);
  waivers_.erase(shard);
  VoteState state = vote_states_[shard];
  if (std::exchange(state.data_loss, DataLoss::kNone) != DataLoss::kNone) write_state(shard, state);
}

void Arbiters::adopt_vote_state(ShardId shard, const VoteState& state) { write_state(shard, state); }

std::optional<VoteState> Arbiters::take_vote_state(ShardId shard) {
  if (pending_replies_.contains(shard)) return std::nullopt;
  VoteState state = make_state(shard, 0);
  // The replica clears it at once if its membership lists this incarnation.
  inherit_data_loss(shard, state);
  vote_states_.erase(shard);
  return state;
}

ShardWaiver Arbiters::take_waiver(ShardId shard) {
  auto entry = waivers_.extract(shard);
  return entry ? std::move(entry.mapped()) : ShardWaiver();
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
