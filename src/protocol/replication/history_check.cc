#include "protocol/replication/history_check.h"

#include <algorithm>

namespace tideline {

void HistoryCheck::send_query(NodeId peer) {
  context_.outbox.send_message(peer, shard_, HistoryQuery{context_.start.process, summarize_history()});
}

void HistoryCheck::answer_query(NodeId sender, const HistoryQuery& query) {
  context_.outbox.send_message(
      sender, shard_,
      HistoryReply{.requester = query.process,
                   .term = log_.get_vote_state().term,
                   .data_loss = log_.get_vote_state().data_loss,
                   .is_rebuilding = incarnation_.is_rebuilding(),
                   .membership = log_.get_memberships().get_latest(),
                   .history = summarize_history(),
                   .has_conflict = conflicts_with(query.history),
                   .has_durable_epoch = log_.contains_epoch(query.history.durable_epoch),
                   .process = context_.start.process});
}

bool HistoryCheck::handle_reply(NodeId sender, const HistoryReply& reply) {
  PeerState& peer = peers_[sender];
  peer.has_conflict = reply.has_conflict || conflicts_with(reply.history);
  peer.has_durable_epoch = !peer.has_conflict && (peer.has_durable_epoch || reply.has_durable_epoch);
  peer.is_rebuilding = reply.is_rebuilding;
  return !peer.has_conflict;
}

bool HistoryCheck::has_conflict() const {
  return std::ranges::any_of(peers_, [](const auto& entry) { return entry.second.has_conflict; });
}

bool HistoryCheck::shares_history(NodeId node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.has_durable_epoch;
}

bool HistoryCheck::is_faulty_disk_elsewhere(NodeId node) const {
  return log_.get_vote_state().data_loss == DataLoss::kNone &&
         std::ranges::any_of(
             peers_, [&](const auto& entry) { return entry.first != node && entry.second.is_rebuilding; });
}

}  // namespace tideline
