// Raft's leader election with pre-vote, for one of three replicas. One vote besides its own elects a replica.
//
// A replica votes and counts as a copy only if it knows a bound of all that it has ever acknowledged, and it
// elects no log that ends before that bound. docs/internals/replication.md has the argument.
#pragma once

#include <optional>

#include "protocol/messages/replication.h"
#include "protocol/replication/context.h"
#include "protocol/replication/epoch_log.h"
#include "protocol/replication/peer_survey.h"

namespace tideline {

class Election {
 public:
  Election(const ReplicationContext& context, ShardId shard, EpochLog& log);

  Role get_role() const { return role_; }
  Term get_term() const { return log_.get_vote_state().term; }
  // Returns the leader of the current term, or kNoNode.
  NodeId get_leader() const { return leader_; }
  bool is_pre_voting() const { return is_pre_voting_; }
  // A recovering replica may have forgotten votes and epochs, so it neither votes nor publishes.
  bool is_recovering() const { return log_.get_vote_state().needs_recovery(context_.start.recovery_start); }
  // Nothing shows that an unverified replica has lost anything, but nothing excludes it. It needs a
  // PeerSurvey.
  bool is_unverified() const;
  bool needs_survey() const { return is_recovering() || is_unverified(); }
  // True while the replica lacks epochs that it is known to have lost.
  bool is_rebuilding() const { return is_recovering() || has_lost_epochs_; }
  bool can_vote() const;
  // False while the replica may lack an epoch that it has acknowledged.
  bool can_be_elected() const {
    return can_vote() && log_.get_end() >= get_required_end() && log_.contains_epoch(surveyed_durable_epoch_);
  }

  // Becomes a follower if `term` is new.
  void observe_term(Term term);
  // Follows `sender` as the leader of `term`. Returns false if that term is over.
  bool accept_leader(NodeId sender, Term term);
  void handle_vote_request(NodeId sender, const VoteRequest& request);
  void handle_vote_reply(NodeId sender, const VoteReply& reply);
  // Takes the next term without a pre-vote.
  void start_election();
  void step_down();
  // Ends the recovery. The replica casts no vote in the current term.
  void finish_recovery();
  void accept_survey(const PeerSurvey::Bound& bound);
  // Ends the verification or the rebuild once the synced log has reached its bound.
  void advance_verification();

  // Sends what waited for a sync. If `can_campaign`, it starts a pre-vote `campaign_delay` after its timeout.
  void advance_election(bool can_campaign, Duration campaign_delay = {});
  // Repeats unanswered requests.
  void on_heartbeat();

 private:
  struct Timer {
    // The leader whose silence it measures, or kNoNode if it allows for an election.
    NodeId leader = kNoNode;
    int backoff_exponent = 0;
    Time start_time;
    int jitter = 0;
  };

  // Returns the end of the shortest log that this replica may elect.
  LogEnd get_required_end() const;
  // Stores that the replica holds all that it has acknowledged.
  void store_verification(VoteState vote_state);
  void reset_start_timer();
  void request_votes(bool is_pre_vote);
  bool decide_pre_vote(NodeId sender, const VoteRequest& request);
  // Compares the candidate's log with this replica's.
  std::strong_ordering compare_logs(const VoteRequest& request) const;
  void reset_timer();
  // Allows for one round of messages between the replicas.
  void extend_timer();
  void start_timer(Timer timer);
  // Uses the present round trips.
  Time compute_deadline(const Timer& timer) const;

  const ReplicationContext& context_;
  const ShardId shard_;
  EpochLog& log_;

  // The least log_end of the bounds that an unverified replica has received.
  std::optional<LogEnd> surveyed_end_;
  // That of the first bound. A log of another history can reach any end without it.
  EpochIdentity surveyed_durable_epoch_;
  bool has_lost_epochs_;

  Role role_ = Role::kFollower;
  NodeId leader_ = kNoNode;
  Time last_leader_contact_ = Time::min();
  std::optional<Timer> timer_;
  Time deadline_;
  int failed_election_count_ = 0;
  // A candidate that has timed out also asks for pre-votes, and a late vote still elects it.
  bool is_pre_voting_ = false;
  bool has_peer_vote_ = false;
  // It has made way for another candidate since it last had a leader or saw a new term.
  bool has_yielded_ = false;
  // The candidate that gets a vote once the vote is synced.
  NodeId pending_grant_ = kNoNode;
};

}  // namespace tideline
