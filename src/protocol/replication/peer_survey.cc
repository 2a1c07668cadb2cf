#include "protocol/replication/peer_survey.h"

#include <algorithm>

namespace tideline {
namespace {

// A waived peer may have seen later terms than the others. Skipping more terms than fit into the time for
// which its witness record lags keeps the epochs of the two histories apart.
constexpr Term kWaiverTermGap = 256;

PeerSurvey::Bound merge_bounds(const PeerSurvey::Bound& left, const PeerSurvey::Bound& right) {
  return {std::max(left.term, right.term), std::max(left.log_end, right.log_end),
          std::ranges::max(left.durable_epoch, right.durable_epoch, {}, &EpochIdentity::index)};
}

Term find_fencing_term(const VoteState& vote_state, NodeId node) {
  return vote_state.voted_for == node ? vote_state.term + 1 : vote_state.term;
}

}  // namespace

PeerSurvey::PeerSurvey(const ReplicationContext& context, ShardId shard, const Peers& peers,
                       const EpochLog& log, const Applier& applier)
    : context_(context),
      shard_(shard),
      peers_(peers),
      log_(log),
      applier_(applier),
      fencing_term_(find_fencing_term(log.get_vote_state(), context.node)) {
  if (log.get_vote_state().is_rolled_back()) rolled_back_end_ = log.get_end();
}

bool PeerSurvey::is_site_waived(NodeId node) const {
  return std::ranges::count(context_.start.waived_sites, context_.topology.nodes[node].site) > 0;
}

HistorySummary PeerSurvey::summarize_history() const {
  return log_.summarize_history(applier_.get_durable_index());
}

bool PeerSurvey::shares_history(NodeId node) const {
  return log_.get_last_index() == 0 || peer_states_[get_peer_index(node)].has_durable_epoch;
}

bool PeerSurvey::continues_history(NodeId node) const {
  const PeerState& peer = peer_states_[get_peer_index(node)];
  return peer.durable_epoch && !peer.has_conflict && log_.contains_epoch(*peer.durable_epoch);
}

void PeerSurvey::send_queries() {
  for (const NodeId node : peers_)
    context_.outbox.send_message(
        node, shard_, SurveyQuery{round_, summarize_history(), get_other_state(node).required_term});
}

// If a peer has lost epochs, that peer has the faulty disk, and this replica's own log is whole. That
// argument fails once this replica is known to have lost epochs too. If the third has as well, an operator
// has set the whole cluster back, and no copy has more.
bool PeerSurvey::is_reply_complete(NodeId sender, const SurveyReply& reply) const {
  return !reply.is_rebuilding || !log_.get_vote_state().is_rolled_back() || is_site_waived(sender) ||
         get_other_state(sender).is_rolled_back;
}

// One round is not enough. A peer may have sent an epoch and lost it in a crash, and the epoch may reach the
// other peer after that one has answered. Once the restarted peer is connected to the other, or the other has
// a later term, such an epoch has arrived or never will, so the next round covers it.
std::optional<PeerSurvey::Bound> PeerSurvey::handle_reply(NodeId sender, const SurveyReply& reply,
                                                          bool needs_bound) {
  const size_t index = get_peer_index(sender);
  PeerState& peer = peer_states_[index];
  peer.term = reply.term;
  peer.required_term = needs_bound && !reply.was_connected_to_other ? reply.fencing_term : 0;
  peer.durable_epoch = reply.history.durable_epoch;
  peer.has_conflict = reply.has_conflict || log_.conflicts_with(reply.history, applier_.get_durable_index());
  peer.has_durable_epoch = !peer.has_conflict && (peer.has_durable_epoch || reply.has_durable_epoch);
  peer.is_rolled_back = reply.is_rolled_back;
  peer.is_rebuilding = reply.is_rebuilding;
  const bool is_other_waived = is_waived(peers_[1 - index]);
  if (!needs_bound || reply.round != round_ || peer.has_conflict || !is_reply_complete(sender, reply) ||
      (get_other_state(sender).term < peer.required_term && !is_other_waived)) {
    return std::nullopt;
  }
  has_answered_[index] = true;
  current_bound_ = merge_bounds(current_bound_, {reply.term, reply.log_end, reply.history.durable_epoch});
  if (!has_answered_[1 - index] && !is_other_waived) return std::nullopt;

  Bound bound = merge_bounds(previous_bound_, current_bound_);
  if (!has_answered_[1 - index]) bound.term += kWaiverTermGap;
  previous_bound_ = std::exchange(current_bound_, {});
  has_answered_ = {};
  if (++round_ > 2) return bound;
  send_queries();
  return std::nullopt;
}

void PeerSurvey::answer_query(NodeId sender, const SurveyQuery& query, bool is_rebuilding) {
  record_connections();
  const VoteState& vote_state = log_.get_vote_state();
  // The disk of a recovering replica is the faulty one, so it demands nothing of the sender.
  const bool is_recovering = vote_state.needs_recovery(context_.start.recovery_start);
  context_.outbox.send_message(
      sender, shard_,
      SurveyReply{
          .round = query.round,
          .term = vote_state.term,
          .log_end = is_recovering ? LogEnd() : log_.get_end(),
          .was_connected_to_other = was_connected_[1 - get_peer_index(sender)],
          .fencing_term = fencing_term_,
          .is_rebuilding = is_rebuilding,
          .is_rolled_back = rolled_back_end_ == log_.get_end(),
          .history = is_recovering ? HistorySummary() : summarize_history(),
          .has_conflict = !is_recovering && log_.conflicts_with(query.history, applier_.get_durable_index()),
          .has_durable_epoch = log_.contains_epoch(query.history.durable_epoch)});
}

void PeerSurvey::record_connections() {
  for (const NodeId node : peers_)
    was_connected_[get_peer_index(node)] |= context_.cluster_view.is_connected(node);
}

}  // namespace tideline
