#include "protocol/replication/election.h"

#include "base/check.h"

namespace tideline {
namespace {

constexpr int kMaxBackoffExponent = 3;
constexpr int kJitterStepCount = 1 << 16;

}  // namespace

Election::Election(const ReplicationContext& context, ShardId shard, EpochLog& log)
    : context_(context),
      shard_(shard),
      log_(log),
      has_lost_epochs_(log.get_end() < log.get_vote_state().min_log_end) {
  reset_start_timer();
  if (context.start.is_log_rolled_back && is_unverified() && !log.get_vote_state().is_rolled_back()) {
    VoteState vote_state = log.get_vote_state();
    vote_state.verified_continuity_id = VoteState::kRolledBack;
    log.set_vote_state(vote_state);
  }
  if (is_unverified() &&
      (is_planted(PlantedBug::ignore_stale_disk) || is_planted(PlantedBug::unverified_replica_votes)))
    surveyed_end_ = LogEnd();
}

bool Election::is_unverified() const {
  return !is_recovering() && log_.get_vote_state().verified_continuity_id != context_.start.continuity_id;
}

bool Election::can_vote() const {
  if (is_recovering()) return is_planted(PlantedBug::wiped_replica_votes);
  return !is_unverified() || surveyed_end_.has_value();
}

LogEnd Election::get_required_end() const {
  const LogEnd stored_end =
      is_planted(PlantedBug::forget_lost_epochs) ? LogEnd() : log_.get_vote_state().min_log_end;
  return std::max({log_.get_end(), stored_end, surveyed_end_.value_or(LogEnd())});
}

void Election::accept_survey(const PeerSurvey::Bound& bound) {
  if (surveyed_end_) {
    // A peer may lose the unconfirmed end of its log, which nobody could reach then.
    surveyed_end_ = std::min(*surveyed_end_, bound.log_end);
    return;
  }
  surveyed_end_ = bound.log_end;
  surveyed_durable_epoch_ = bound.durable_epoch;
  observe_term(bound.term);
  // It may have voted in that term.
  if (get_term() == bound.term && log_.get_vote_state().voted_for == kNoNode)
    log_.set_vote(get_term(), context_.node);
  if (leader_ == kNoNode) reset_start_timer();
}

void Election::advance_verification() {
  if (has_lost_epochs_ && log_.get_synced_end() >= log_.get_vote_state().min_log_end)
    has_lost_epochs_ = false;
  if (!surveyed_end_ || log_.get_synced_end() < *surveyed_end_ ||
      !log_.contains_epoch(surveyed_durable_epoch_))
    return;
  VoteState vote_state = log_.get_vote_state();
  vote_state.min_log_end = std::max(vote_state.min_log_end, *std::exchange(surveyed_end_, std::nullopt));
  store_verification(vote_state);
}

void Election::store_verification(VoteState vote_state) {
  vote_state.verified_continuity_id = context_.start.continuity_id;
  log_.set_vote_state(vote_state);
}

void Election::reset_start_timer() {
  // After a start of the whole cluster, the home replica asks first.
  const bool is_home = context_.topology.shards[shard_].replicas[0] == context_.node;
  timer_.reset();
  deadline_ = is_home ? context_.clock.now : context_.clock.now + 3 * context_.options.election_timeout;
}

void Election::reset_timer() { start_timer({.leader = leader_}); }

void Election::extend_timer() {
  start_timer({.backoff_exponent = std::min(failed_election_count_, kMaxBackoffExponent)});
}

void Election::start_timer(Timer timer) {
  timer.start_time = context_.clock.now;
  timer.jitter = static_cast<int>(context_.random() % kJitterStepCount);
  timer_ = timer;
  deadline_ = compute_deadline(timer);
}

Time Election::compute_deadline(const Timer& timer) const {
  const Duration election_timeout = context_.options.election_timeout;
  if (timer.leader != kNoNode) {
    // A retransmission silences a link for longer than its round trip.
    const Duration timeout =
        std::max(election_timeout, 2 * context_.cluster_view.get_round_trip(timer.leader));
    return timer.start_time + timeout + timeout / 16 * timer.jitter / kJitterStepCount;
  }
  Duration round_trip{0};
  for (const NodeId node : context_.topology.shards[shard_].replicas) {
    round_trip = std::max(round_trip, context_.cluster_view.get_round_trip(node));
  }
  const Duration timeout = (election_timeout + 2 * round_trip) * (1 << timer.backoff_exponent);
  return timer.start_time + timeout + timeout / 2 * timer.jitter / kJitterStepCount;
}

void Election::observe_term(Term term) {
  if (term <= get_term()) return;
  log_.set_vote(term, kNoNode);
  if (role_ == Role::kLeader) step_down();
  role_ = Role::kFollower;
  leader_ = kNoNode;
  pending_grant_ = kNoNode;
  has_peer_vote_ = false;
  has_yielded_ = false;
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
  return LogEnd{request.last_term, request.last_index} <=> get_required_end();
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
  log_.set_vote(request.term, sender);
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
  log_.set_vote(get_term() + 1, context_.node);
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
  VoteState vote_state = log_.get_vote_state();
  if (vote_state.voted_for == kNoNode) vote_state.voted_for = leader_;
  vote_state.recovered_start = context_.start.recovery_start;
  store_verification(vote_state);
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
  if (!can_campaign || !can_be_elected()) {
    is_pre_voting_ = false;
  } else if (role_ != Role::kLeader && !is_pre_voting_ && context_.clock.is_due(deadline_ + campaign_delay)) {
    ++context_.counters.pre_votes;
    is_pre_voting_ = true;
    request_votes(true);
  }
}

void Election::on_heartbeat() {
  // A pause inflates the round trips for a moment, by its whole length.
  if (timer_) deadline_ = std::min(deadline_, compute_deadline(*timer_));
  if (is_pre_voting_) request_votes(true);
  if (role_ == Role::kCandidate && !has_peer_vote_) request_votes(false);
}

}  // namespace tideline
