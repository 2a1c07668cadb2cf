// Raft's leader election with pre-vote, for one of three replicas. One vote besides its own elects a replica.
#pragma once

#include "protocol/replication/context.h"
#include "protocol/replication/epoch_log.h"

namespace tideline {

class Election {
 public:
  Election(const ReplicationContext& context, ShardId shard, EpochLog& log);

  Role get_role() const { return role_; }
  Term get_term() const { return log_.get_vote_state().term; }
  // Returns the leader of the current term, or kNoNode.
  NodeId get_leader() const { return leader_; }
  // A recovering replica may have forgotten votes and epochs, so it neither votes nor publishes.
  bool is_recovering() const { return log_.get_vote_state().needs_recovery(context_.start.recovery_start); }
  bool can_vote() const { return !is_recovering() || is_planted(PlantedBug::wiped_replica_votes); }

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

  // Sends what waited for a sync. If `can_campaign`, it starts a pre-vote `campaign_delay` after its timeout.
  void advance_election(bool can_campaign, Duration campaign_delay = {});
  // Repeats unanswered requests.
  void on_heartbeat();

 private:
  void set_vote(Term term, NodeId voted_for);
  void request_votes(bool is_pre_vote);
  bool decide_pre_vote(NodeId sender, const VoteRequest& request);
  // Compares the candidate's log with this replica's.
  std::strong_ordering compare_logs(const VoteRequest& request) const;
  void reset_timer();
  // Allows for one round of messages between the replicas.
  void extend_timer();

  const ReplicationContext& context_;
  const ShardId shard_;
  EpochLog& log_;

  Role role_ = Role::kFollower;
  NodeId leader_ = kNoNode;
  Time last_leader_contact_ = Time::min();
  Time deadline_;
  int failed_election_count_ = 0;
  // A candidate that has timed out also asks for pre-votes, and a late vote still elects it.
  bool is_pre_voting_ = false;
  bool has_peer_vote_ = false;
  // It has made way for another candidate since it last had a leader or asked for pre-votes.
  bool has_yielded_ = false;
  // The candidate that gets a vote once the vote is synced.
  NodeId pending_grant_ = kNoNode;
};

}  // namespace tideline
