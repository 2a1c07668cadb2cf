#include "protocol/replication/election.h"

#include "base/check.h"

namespace tideline {
namespace {

constexpr int kMaxBackoffExponent = 3;

}  // namespace

Election::Election(const ReplicationContext& context, ShardId shard, EpochLog& log)
    : context_(context), shard_(shard), log_(log) {
  // After a start of the whole cluster, the home replica asks first.
  const bool is_home = context.topology.shards[shard].replicas[0] == context.node;
  deadline_ = is_home ? context.clock.now : context.clock.now + 3 * context.options.election_timeout;
}

void Election::set_vote(Term term, NodeId voted_for) {
  log_.set_vote_state({term, voted_for, log_.get_vote_state().recovered_start});
}

void Election::reset_timer() {
  // A retransmission silences a link for longer than its round trip.
  const Duration timeout =
      std::max(context_.options.election_timeout, 2 * context_.directory.get_round_trip(leader_));
  deadline_ = context_.clock.now + timeout + Duration(context_.random() % (timeout.count() / 16 + 1));
}

void Election::extend_timer() {
  Duration round_trip{0};
  for (const NodeId node : context_.topology.shards[shard_].replicas) {
    round_trip = std::max(round_trip, context_.directory.get_round_trip(node));
  }
  const Duration timeout = (context_.options.election_timeout + 2 * round_trip) *
                           (1 << std::min(failed_election_count_, kMaxBackoffExponent));
  deadline_ = context_.clock.now + timeout + Duration(context_.random() % (timeout.count() / 2 + 1));
}

void Election::observe_term(Term term) {
  if (term <= get_term()) return;
  set_vote(term, kNoNode);
  if (role_ == Role::kLeader) step_down();
  role_ = Role::kFollower;
  leader_ = kNoNode;
  pending_grant_ = kNoNode;
  has_peer_vote_ = false;
}

void Election::step_down() {
  role_ = Role::kFollower;
  leader_ = kNoNode;
  extend_timer();
}

bool Election::accept_leader(NodeId sender, Term term) {
  observe_term(term);
  if (term < get_term() || role_ == Role::kLeader) return false;
  role_ = Role::kFollower;
  leader_ = sender;
  last_leader_contact_ = context_.clock.now;
  failed_election_count_ = 0;
  is_pre_voting_ = false;
  has_yielded_ = false;
  reset_timer();
  return true;
}

std::strong_ordering Election::compare_logs(const VoteRequest& request) const {
  if (is_planted(PlantedBug::vote_for_stale_log)) return std::strong_ordering::equal;
  return std::pair(request.last_term, request.last_index) <=>
         std::pair(log_.get_last_term(), log_.get_last_index());
}

bool Election::decide_pre_vote(NodeId sender, const VoteRequest& request) {
  const bool has_live_leader =
      role_ == Role::kLeader ||
      last_leader_contact_ > context_.clock.now - context_.options.election_timeout * 2 / 3;
  if (!can_vote() || has_live_leader || request.term <= get_term() || compare_logs(request) < 0) return false;
  // Of two replicas that ask at once with equal logs, only the one nearer to the home continues, so the votes
  // do not split.
  const Topology& topology = context_.topology;
  if (is_pre_voting_ && compare_logs(request) == 0 &&
      topology.find_replica_index(shard_, sender) > topology.find_replica_index(shard_, context_.node)) {
    return false;
  }
  // Yielding only once keeps a candidate that cannot hear its replies from blocking all others.
  if (!has_yielded_) {
    has_yielded_ = true;
    is_pre_voting_ = false;
    extend_timer();
  }
  return true;
}

void Election::handle_vote_request(NodeId sender, const VoteRequest& request) {
  if (request.is_pre_vote) {
    context_.outbox.send_message(sender, shard_,
                                 VoteReply{request.term, true, decide_pre_vote(sender, request), get_term()});
    return;
  }
  observe_term(request.term);
  const NodeId voted_for = log_.get_vote_state().voted_for;
  if (!can_vote() || request.term < get_term() || (voted_for != kNoNode && voted_for != sender) ||
      compare_logs(request) < 0) {
    context_.outbox.send_message(sender, shard_, VoteReply{request.term, false, false, get_term()});
    return;
  }
  pending_grant_ = sender;
  if (voted_for == sender) return;
  set_vote(request.term, sender);
  is_pre_voting_ = false;
  extend_timer();
}

void Election::handle_vote_reply(NodeId /*sender*/, const VoteReply& reply) {
  observe_term(reply.voter_term);
  if (!reply.is_granted) return;
  if (!reply.is_pre_vote) {
    has_peer_vote_ |= role_ == Role::kCandidate && reply.requested_term == get_term();
  } else if (is_pre_voting_ && !has_peer_vote_ && reply.requested_term == get_term() + 1) {
    ++context_.counters.elections;
    start_election();
  }
}

void Election::start_election() {
  set_vote(get_term() + 1, context_.node);
  role_ = Role::kCandidate;
  leader_ = kNoNode;
  pending_grant_ = kNoNode;
  is_pre_voting_ = false;
  has_peer_vote_ = false;
  extend_timer();
  ++failed_election_count_;
  request_votes(false);
}

void Election::request_votes(bool is_pre_vote) {
  const VoteRequest request{is_pre_vote ? get_term() + 1 : get_term(), is_pre_vote, log_.get_last_term(),
                            log_.get_last_index()};
  for (const NodeId node : context_.topology.shards[shard_].replicas) {
    if (node != context_.node) context_.outbox.send_message(node, shard_, request);
  }
}

void Election::finish_recovery() {
  const NodeId voted_for = log_.get_vote_state().voted_for;
  log_.set_vote_state(
      {get_term(), voted_for != kNoNode ? voted_for : leader_, context_.start.recovery_start});
}

void Election::advance_election(bool can_campaign, Duration campaign_delay) {
  if (log_.is_vote_synced() && pending_grant_ != kNoNode) {
    context_.outbox.send_message(std::exchange(pending_grant_, kNoNode), shard_,
                                 VoteReply{get_term(), false, true, get_term()});
  }
  if (log_.is_vote_synced() && role_ == Role::kCandidate && has_peer_vote_) {
    TIDELINE_CHECK(can_vote() && log_.get_vote_state().voted_for == context_.node);
    role_ = Role::kLeader;
    leader_ = context_.node;
    is_pre_voting_ = false;
    has_peer_vote_ = false;
    has_yielded_ = false;
    failed_election_count_ = 0;
  }
  if (!can_campaign || !can_vote()) {
    is_pre_voting_ = false;
  } else if (role_ != Role::kLeader && !is_pre_voting_ && context_.clock.is_due(deadline_ + campaign_delay)) {
    ++context_.counters.pre_votes;
    is_pre_voting_ = true;
    has_yielded_ = false;
    request_votes(true);
  }
}

void Election::on_heartbeat() {
  if (is_pre_voting_) request_votes(true);
  if (role_ == Role::kCandidate && !has_peer_vote_) request_votes(false);
}

}  // namespace tideline
