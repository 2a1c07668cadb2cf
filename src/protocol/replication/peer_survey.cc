#include "protocol/replication/peer_survey.h"

#include <algorithm>

namespace tideline {
namespace {

// A waived peer may have seen later terms than the others. Skipping more terms than fit into the time for
// which its witness record lags keeps the epochs of the two histories apart.
constexpr Term kWaiverTermGap = 256;

PeerSurvey::Bound merge_bounds(const PeerSurvey::Bound& left, const PeerSurvey::Bound& right) {
  return {std::max(left.term, right.term), std::max(left.log_end, right.log_end)};
}

}  // namespace

PeerSurvey::PeerSurvey(const ReplicationContext& context, ShardId shard, const Peers& peers)
    : context_(context), shard_(shard), peers_(peers) {}

bool PeerSurvey::is_waived(NodeId node) const {
  return !was_connected_[get_peer_index(node)] &&
         std::ranges::count(context_.start.waived_sites, context_.topology.nodes[node].site) > 0;
}

void PeerSurvey::send_queries() {
  for (const NodeId node : peers_) {
    if (!has_answered_[get_peer_index(node)]) context_.outbox.send_message(node, shard_, SurveyQuery{round_});
  }
}

// One round is not enough. A peer may have sent an epoch and lost it in a crash, and the epoch may reach the
// other peer after that one has answered. Once the restarted peer is connected to the other, such an epoch
// has arrived or never will, so the next round covers it.
std::optional<PeerSurvey::Bound> PeerSurvey::handle_reply(NodeId sender, const SurveyReply& reply) {
  const size_t index = get_peer_index(sender);
  const bool is_other_waived = is_waived(peers_[1 - index]);
  if (reply.round != round_ || !(reply.was_connected_to_other || is_other_waived)) return std::nullopt;
  has_answered_[index] = true;
  current_bound_ = merge_bounds(current_bound_, {reply.term, reply.log_end});
  if (!has_answered_[1 - index] && !is_other_waived) return std::nullopt;

  Bound bound = merge_bounds(previous_bound_, current_bound_);
  if (!has_answered_[1 - index]) bound.term += kWaiverTermGap;
  previous_bound_ = std::exchange(current_bound_, {});
  has_answered_ = {};
  if (++round_ > 2) return bound;
  send_queries();
  return std::nullopt;
}

void PeerSurvey::answer_query(NodeId sender, const SurveyQuery& query, const Bound& own_state) {
  record_connections();
  context_.outbox.send_message(sender, shard_,
                               SurveyReply{query.round, own_state.term, own_state.log_end,
                                           was_connected_[1 - get_peer_index(sender)]});
}

void PeerSurvey::record_connections() {
  for (const NodeId node : peers_)
    was_connected_[get_peer_index(node)] |= context_.directory.is_connected(node);
}

}  // namespace tideline
