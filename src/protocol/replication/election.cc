#include "protocol/replication/election.h"

#include "base/check.h"
#include "protocol/replication/copies.h"

namespace tideline {
namespace {

constexpr int kMaxBackoffExponent = 3;
constexpr int kJitterStepCount = 1 << 16;

}  // namespace

Election::Election(const ReplicationContext& context, ShardId shard, EpochLog& log,
                   const ReplicaIncarnation& incarnation, const HistoryCheck& history)
    : context_(context),
      shard_(shard),
      log_(log),
      incarnation_(incarnation),
      history_(history),
      veto_(context, shard) {
  reset_start_timer();
}

LogEnd Election::get_acknowledged_end() const {
  if (is_planted(PlantedBug::forget_lost_epochs)) return log_.get_end();
  return std::max(log_.get_end(), log_.get_vote_state().min_log_end);
}

bool Election::can_be_elected() const {
  // The log of a child begins with the rows that it has inherited.
  if (log_.get_last_index() == 0 && context_.topology.splits.find_split(shard_) != nullptr &&
      !is_planted(PlantedBug::elect_empty_child))
    return false;
  if (!log_.get_memberships().get_latest().has_copy(context_.node)) return false;
  return log_.get_end() >= get_acknowledged_end() || is_planted(PlantedBug::campaign_below_bound);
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
  for (const NodeId node : log_.get_memberships().get_latest().copies) {
    if (context_.topology.has_node(node))
      round_trip = std::max(round_trip, context_.cluster_view.get_round_trip(node));
  }
  const Duration timeout = (election_timeout + 2 * round_trip) * (1 << timer.backoff_exponent);
  return timer.start_time + timeout + timeout / 2 * timer.jitter / kJitterStepCount;
}

void Election::observe_term(Term term) {
  if (term <= get_term()) return;
  log_.set_term(term);
  if (role_ == Role::kLeader) step_down();
  role_ = Role::kFollower;
  leader_ = kNoNode;
  pending_grant_.reset();
  pre_votes_.clear();
  votes_.clear();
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
  stop_pre_vote();
  has_yielded_ = false;
  reset_timer();
  return true;
}

std::strong_ordering Election::compare_logs(const VoteRequest& request) const {
  if (is_planted(PlantedBug::vote_for_stale_log)) return std::strong_ordering::equal;
  // A bound from lost epochs may be after every log. The vote then says that it ignores the bound.
  if (!incarnation_.has_lost_epochs()) return request.log_end <=> get_acknowledged_end();
  return request.log_end <=> std::max(log_.get_end(), incarnation_.get_promised_end());
}

bool Election::decide_pre_vote(NodeId sender, const VoteRequest& request) {
  const bool has_live_leader =
      role_ == Role::kLeader ||
      last_leader_contact_ > context_.clock.now - context_.options.election_timeout * 2 / 3;
  if (has_live_leader || request.term <= get_term() || compare_logs(request) < 0) return false;
  // A node on probation yields to this one, but not for long, since this one may be unable to lead.
  if (context_.peer_health.is_on_probation(sender) && compare_logs(request) == 0 &&
      last_leader_contact_ > context_.clock.now - 3 * context_.options.election_timeout)
    return false;
  // Of two replicas that ask at once with equal logs, only the one nearer to the home continues, so the votes
  // do not split.
  const Topology& topology = context_.topology;
  if (is_pre_voting_ && compare_logs(request) == 0 &&
      get_leader_rank(topology, shard_, sender) > get_leader_rank(topology, shard_, context_.node)) {
    return false;
  }
  // Yielding only once keeps a candidate that cannot hear its replies from blocking all others.
  if (!has_yielded_) {
    has_yielded_ = true;
    stop_pre_vote();
    extend_timer();
  }
  return true;
}

void Election::handle_vote_request(NodeId sender, const VoteRequest& request) {
  // The ends of two logs say nothing across histories.
  if (history_.conflicts_with(request.history)) return;
  record_process(sender, request.process);
  if (request.is_pre_vote) return send_vote_reply(sender, request, decide_pre_vote(sender, request));
  observe_term(request.term);
  const Voter candidate{sender, is_planted(PlantedBug::vote_for_node) ? 0 : request.incarnation};
  const Voter voted_for{log_.get_vote_state().voted_for, log_.get_vote_state().voted_incarnation};
  if (request.term < get_term() || (voted_for.node != kNoNode && voted_for != candidate) ||
      compare_logs(request) < 0)
    return send_vote_reply(sender, request, /*is_granted=*/false);
  pending_grant_ = {sender, request};
  if (voted_for == candidate) return;
  log_.set_vote(request.term, candidate);
  stop_pre_vote();
  extend_timer();
}

void Election::send_vote_reply(NodeId candidate, const VoteRequest& request, bool is_granted) {
  context_.outbox.send_message(candidate, shard_, make_vote_reply(request, is_granted));
}

VoteReply Election::make_vote_reply(const VoteRequest& request, bool is_granted) const {
  return {.requested_term = request.term,
          .is_pre_vote = request.is_pre_vote,
          .is_granted = is_granted,
          .voter_term = get_term(),
          .requester = request.process,
          .identity = incarnation_.get_identity(),
          .acknowledged_end = get_acknowledged_end(),
          .ignores_bound = incarnation_.has_lost_epochs() && request.log_end < get_acknowledged_end(),
          .history = history_.summarize_history()};
}

void Election::send_grant(const PendingGrant& grant) {
  if (!grant.tail) return send_vote_reply(grant.candidate, grant.request, /*is_granted=*/true);
  SuccessorVote message{make_vote_reply(grant.request, /*is_granted=*/true)};
  for (const Epoch& epoch : *grant.tail) message.tail.epochs.push_back({epoch.term, *epoch.payload});
  if (!grant.tail->empty()) message.tail.first_index = grant.tail->front().index;
  context_.outbox.send_message(grant.candidate, shard_, message);
}

// Unanimity and waivers need the veto, and votes that were cast after the election began.
bool Election::is_listed_quorum(NodeId peer, const ReplicaIdentity& identity) const {
  return count_votes({{peer, identity}}) == Quorum::kListed;
}

bool Election::vote_for_successor(NodeId node, const ReplicaIdentity& identity, std::vector<Epoch> tail) {
  if (!is_listed_quorum(node, identity)) return false;
  observe_term(get_term() + 1);
  log_.set_vote(get_term(), {node, identity.incarnation});
  pending_grant_ = {node,
                    {.term = get_term(), .log_end = get_acknowledged_end(), .process = identity.process},
                    std::move(tail)};
  stop_pre_vote();
  extend_timer();
  context_.outbox.broadcast_message(SuccessorNotice{shard_, get_term(), node});
  return true;
}

bool Election::is_open_successor_vote(const VoteReply& vote) const {
  if (vote.requester != context_.start.process || history_.conflicts_with(vote.history)) return false;
  if (vote.requested_term != get_term()) return vote.requested_term > get_term();
  return role_ == Role::kCandidate || (log_.get_vote_state().voted_for == kNoNode && leader_ == kNoNode);
}

void Election::handle_successor_vote(NodeId sender, const VoteReply& vote, bool can_campaign) {
  if (!is_open_successor_vote(vote)) {
    if (!is_planted(PlantedBug::reuse_successor_vote)) return;
    start_election();
    return votes_.push_back({sender, vote.identity});
  }
  const bool has_voter_log =
      log_.get_end() >= vote.acknowledged_end || is_planted(PlantedBug::ignore_voter_log);
  if (!can_campaign || !has_voter_log || !is_listed_quorum(sender, vote.identity))
    return observe_term(vote.requested_term);
  if (role_ != Role::kCandidate || get_term() != vote.requested_term) {
    ++context_.counters.elections;
    start_election(vote.requested_term);
  }
  handle_vote_reply(sender, vote);
}

void Election::handle_vote_reply(NodeId sender, const VoteReply& reply) {
  if (reply.requester != context_.start.process && !is_planted(PlantedBug::take_vote_of_other_process))
    return;
  if (history_.conflicts_with(reply.history)) return;
  record_process(sender, reply.identity.process);
  observe_term(reply.voter_term);
  const bool was_heard =
      electorate_[sender] == reply.identity.process || is_planted(PlantedBug::count_unheard_process);
  const bool is_awaited = reply.is_pre_vote
                              ? is_pre_voting_ && reply.requested_term == get_term() + 1
                              : role_ == Role::kCandidate && reply.requested_term == get_term() && was_heard;
  if (!is_awaited) return;
  std::vector<QuorumReply>& votes = reply.is_pre_vote ? pre_votes_ : votes_;
  std::erase_if(votes, [&](const QuorumReply& vote) { return vote.node == sender; });
  const bool continues_history =
      log_.contains_epoch(reply.history.durable_epoch) || is_planted(PlantedBug::vote_for_stale_log);
  if (!reply.is_granted || !continues_history) return;
  votes.push_back({.node = sender,
                   .identity = reply.identity,
                   .ignores_bound = reply.ignores_bound,
                   .is_before_common_end = reply.acknowledged_end < log_.get_common_end(),
                   .acknowledged_end = reply.acknowledged_end});
  conclude_pre_vote();
}

void Election::handle_watermark_reply(NodeId sender, const WatermarkReply& reply) {
  veto_.handle_reply(sender, reply);
  conclude_pre_vote();
}

Quorum Election::count_votes(std::vector<QuorumReply> peer_votes) const {
  peer_votes.push_back({context_.node, incarnation_.get_identity()});
  return find_quorum(log_.get_memberships().get_latest(), peer_votes);
}

void Election::conclude_pre_vote() {
  // A candidate that has its votes waits only for its own sync.
  if (!is_pre_voting_ || (role_ == Role::kCandidate && count_votes(votes_) != Quorum::kNone)) return;
  const Quorum quorum = count_votes(pre_votes_);
  if (quorum == Quorum::kNone) return veto_.stop_poll();
  if (quorum == Quorum::kUnlisted && !veto_.check_log_end(log_.get_end())) return;
  ++context_.counters.elections;
  start_election();
}

void Election::stop_pre_vote() {
  if (!std::exchange(is_pre_voting_, false)) return;
  pre_votes_.clear();
  veto_.stop_poll();
}

void Election::start_election(Term term) {
  log_.set_vote(term, incarnation_.get_voter());
  role_ = Role::kCandidate;
  leader_ = kNoNode;
  pending_grant_.reset();
  stop_pre_vote();
  votes_.clear();
  electorate_ = heard_processes_;
  extend_timer();
  ++failed_election_count_;
  request_votes(false);
}

void Election::request_votes(bool is_pre_vote) {
  const VoteRequest request{.term = is_pre_vote ? get_term() + 1 : get_term(),
                            .is_pre_vote = is_pre_vote,
                            .log_end = log_.get_end(),
                            .process = context_.start.process,
                            .incarnation = context_.start.get_incarnation(),
                            .membership = log_.get_memberships().get_latest(),
                            .history = history_.summarize_history()};
  for (const std::vector<NodeId>& nodes : {request.membership.copies, request.membership.list_arbiters()}) {
    for (const NodeId node : nodes) {
      if (node != context_.node && context_.topology.has_node(node))
        context_.outbox.send_message(node, shard_, request);
    }
  }
}

void Election::advance_election(bool can_campaign, Duration campaign_delay) {
  if (log_.is_vote_synced() && pending_grant_) {
    send_grant(*pending_grant_);
    pending_grant_.reset();
  }
  if (log_.is_vote_synced() && role_ == Role::kCandidate && can_be_elected() &&
      count_votes(votes_) != Quorum::kNone) {
    const VoteState& vote_state = log_.get_vote_state();
    TIDELINE_CHECK((Voter{vote_state.voted_for, vote_state.voted_incarnation} == incarnation_.get_voter()));
    TIDELINE_CHECK(!votes_.empty());
    role_ = Role::kLeader;
    leader_ = context_.node;
    stop_pre_vote();
    has_yielded_ = false;
    failed_election_count_ = 0;
  }
  // A learner is needed only if it has epochs that the voters lack.
  if (log_.get_memberships().get_latest().get_learner() == context_.node)
    campaign_delay += context_.options.election_timeout;
  if (!can_campaign || !can_be_elected()) {
    stop_pre_vote();
  } else if (role_ != Role::kLeader && !is_pre_voting_ && context_.clock.is_due(deadline_ + campaign_delay)) {
    ++context_.counters.pre_votes;
    is_pre_voting_ = true;
    request_votes(true);
  }
}

void Election::on_heartbeat() {
  // A pause inflates the round trips for a moment, by its whole length.
  if (timer_) deadline_ = std::min(deadline_, compute_deadline(*timer_));
  conclude_pre_vote();
  veto_.send_queries();
  if (is_pre_voting_) request_votes(true);
  if (role_ == Role::kCandidate && count_votes(votes_) == Quorum::kNone) request_votes(false);
}

}  // namespace tideline
