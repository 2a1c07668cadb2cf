// Raft's leader election with pre-vote. A replica votes by term, log end and bound alone, and the candidate
// counts the votes by the latest membership in its log. docs/internals/replication.md has the argument.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/messages/replication.h"
#include "protocol/replication/election_veto.h"
#include "protocol/replication/history_check.h"
#include "protocol/replication/quorum.h"

namespace tideline {

class Election {
 public:
  Election(const ReplicationContext& context, ShardId shard, EpochLog& log,
           const ReplicaIncarnation& incarnation, const HistoryCheck& history);

  Role get_role() const { return role_; }
  Term get_term() const { return log_.get_vote_state().term; }
  // Returns the leader of the current term, or kNoNode.
  NodeId get_leader() const { return leader_; }
  bool is_pre_voting() const { return is_pre_voting_; }
  // True until the timeout, if the replica follows a leader or has voted for one.
  bool is_leader_expected() const { return timer_ && context_.clock.now < deadline_; }
  // False while the replica may lack an epoch that it has acknowledged, or its log does not list it as a
  // copy.
  bool can_be_elected() const;
  // Returns the greater of the log's end and its bound.
  LogEnd get_acknowledged_end() const;
  // Returns the votes of the other replicas in the current term.
  const std::vector<QuorumReply>& get_peer_votes() const { return votes_; }
  NodeId get_vetoing_node() const { return veto_.get_vetoing_node(); }

  void record_process(NodeId peer, ProcessId process) { heard_processes_[peer] = process; }
  // Becomes a follower if `term` is new.
  void observe_term(Term term);
  // Follows `sender` as the leader of `term`. Returns false if that term is over.
  bool accept_leader(NodeId sender, Term term);
  void handle_vote_request(NodeId sender, const VoteRequest& request);
  void handle_vote_reply(NodeId sender, const VoteReply& reply);
  void handle_watermark_reply(NodeId sender, const WatermarkReply& reply);
  // Takes the next term without a pre-vote.
  void start_election() { start_election(get_term() + 1); }
  // Votes in the next term for `node`, which has not asked, and tells all nodes. `tail` is the end of this
  // log that `node` lacks. Returns false, and does nothing, unless the two are a quorum of listed
  // incarnations.
  bool vote_for_successor(NodeId node, const ReplicaIdentity& identity, std::vector<Epoch> tail);
  // True if `vote` is for this process, and of a term in which this replica has voted for no other.
  bool is_open_successor_vote(const VoteReply& vote) const;
  // Campaigns in the term of `vote`, if that is open and this log has all that the voter has acknowledged.
  void handle_successor_vote(NodeId sender, const VoteReply& vote, bool can_campaign);
  void step_down();
  // The replica starts a pre-vote as soon as it can campaign.
  void expire_timer() { deadline_ = context_.clock.now; }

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

  struct PendingGrant {
    NodeId candidate = kNoNode;
    VoteRequest request;
    // Set if the candidate has not asked.
    std::optional<std::vector<Epoch>> tail;
  };

  void start_election(Term term);
  bool is_listed_quorum(NodeId peer, const ReplicaIdentity& identity) const;
  VoteReply make_vote_reply(const VoteRequest& request, bool is_granted) const;
  void send_grant(const PendingGrant& grant);
  // Counts `peer_votes` and this replica's own vote.
  Quorum count_votes(std::vector<QuorumReply> peer_votes) const;
  // Starts the election if the pre-vote has succeeded.
  void conclude_pre_vote();
  void stop_pre_vote();
  void send_vote_reply(NodeId candidate, const VoteRequest& request, bool is_granted);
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
  const ReplicaIncarnation& incarnation_;
  const HistoryCheck& history_;
  ElectionVeto veto_;

  Role role_ = Role::kFollower;
  NodeId leader_ = kNoNode;
  Time last_leader_contact_ = Time::min();
  std::optional<Timer> timer_;
  Time deadline_;
  int failed_election_count_ = 0;
  // A candidate that has timed out also asks for pre-votes, and a late vote still elects it.
  bool is_pre_voting_ = false;
  std::vector<QuorumReply> pre_votes_;
  std::vector<QuorumReply> votes_;
  // The process of each peer that was heard last, now and when the election began. Only the votes of the
  // latter count, so that a paused candidate collects no quorum across two successive disk faults.
  std::map<NodeId, ProcessId> heard_processes_;
  std::map<NodeId, ProcessId> electorate_;
  // It has made way for another candidate since it last had a leader or saw a new term.
  bool has_yielded_ = false;
  // It is sent once the vote is synced.
  std::optional<PendingGrant> pending_grant_;
};

}  // namespace tideline
