// One replica, whose peers are played by the test.
#pragma once

#include "protocol/replica.h"
#include "protocol/test_worker.h"

namespace tideline {

// The incarnations that kListedVoters names are 100 plus the node's id. That of a TestWorker is 100.
constexpr VoterList kListedVoters{{{0, 100}, {1, 101}, {2, 102}}};
constexpr Incarnation kNewIncarnation = 200;
constexpr ProcessId kOwnProcess = TestWorker::kProcess;

// Each incarnation has one process, with the same id.
inline ReplicaIdentity make_identity(Incarnation incarnation) { return {incarnation, incarnation}; }

inline Membership make_membership(const VoterList& voters = kListedVoters,
                                  const VoterList& old_voters = kListedVoters) {
  return {.copies = {0, 1, 2}, .voters = voters, .old_voters = old_voters, .leader = kListedVoters[1]};
}

inline VoterList replace_voter(NodeId node, Incarnation incarnation = kNewIncarnation) {
  VoterList voters = kListedVoters;
  voters[node].incarnation = incarnation;
  return voters;
}

inline Epoch make_epoch(EpochIndex index, Term term, const EpochHeader& header) {
  return {index, term, std::make_shared<const std::string>(encode(header))};
}

// Returns the start of node 0 after a reboot.
inline NodeStart make_rebooted_start(const SiteWaiver& waiver = {}) {
  return {kOwnProcess, {{{100, /*machine_id=*/1}, {kNewIncarnation, /*machine_id=*/1}}}, waiver};
}

// The default log ends at index 5 of term 2, whose id is 22, and lists kListedVoters.
inline std::vector<Epoch> make_default_epochs() {
  return {make_epoch(1, 1, {.term_id = 11}), make_epoch(2, 1, {.previous_term = 1}),
          make_epoch(3, 1, {.previous_term = 1}),
          make_epoch(4, 2, {.previous_term = 1, .term_id = 22, .membership = make_membership()}),
          make_epoch(5, 2, {.previous_term = 2, .common_end = {2, 4}})};
}

inline VoteRequest make_vote_request(Term term, bool is_pre_vote, LogEnd log_end = {2, 5},
                                     Incarnation incarnation = 101) {
  return {term, is_pre_vote, log_end, incarnation, incarnation};
}

inline VoteReply make_grant(Term term, bool is_pre_vote, Incarnation incarnation) {
  return {term,
          is_pre_vote,
          /*is_granted=*/true,
          is_pre_vote ? term - 1 : term,
          kOwnProcess,
          make_identity(incarnation),
          {2, 5}};
}

struct TestReplicaOptions {
  ShardId shard = 1;
  NodeStart start = TestWorker::make_start();
  VoteState vote_state = {.term = 2, .admitted_incarnation = 100};
  std::vector<Epoch> epochs = make_default_epochs();
};

// Node 0's replica of a shard, just after its start.
class TestReplica {
 public:
  explicit TestReplica(const TestReplicaOptions& options = {})
      : worker(options.start),
        replica(worker.services, options.start,
                {.shard = options.shard, .store = &store, .log = {options.vote_state, options.epochs}}) {}

  void receive_message(NodeId sender, const auto& message) {
    EXPECT_TRUE(replica.receive_message(sender, message, encode(message)));
  }
  void sync_log() {
    replica.get_log().on_batch_submitted(++sequence_, worker.services.clock.now);
    replica.on_log_synced(sequence_);
    advance_time(std::chrono::milliseconds(2));
  }
  void advance_time(Duration duration) {
    worker.advance_time(duration);
    replica.advance_replica();
  }
  void start_pre_vote() { advance_time(std::chrono::seconds(60)); }
  // Returns the reply, after a sync.
  VoteReply request_vote(NodeId candidate, const VoteRequest& request) {
    receive_message(candidate, request);
    sync_log();
    const auto replies = worker.take_messages<VoteReply>();
    EXPECT_EQ(replies.size(), 1);
    EXPECT_EQ(replies.at(0).first, candidate);
    return replies.at(0).second;
  }
  // Gets the pre-vote of node 1.
  void become_candidate() {
    start_pre_vote();
    receive_message(1, make_grant(get_status().term + 1, /*is_pre_vote=*/true, 101));
  }
  void become_leader() {
    become_candidate();
    receive_message(1, make_grant(get_status().term, /*is_pre_vote=*/false, 101));
    sync_log();
    ASSERT_EQ(get_status().role, Role::kLeader);
  }
  void follow_leader(NodeId leader, Term term) {
    receive_message(leader, HistoryReply{.requester = kOwnProcess, .has_durable_epoch = true});
    receive_message(leader, LeaderStatus{.term = term});
  }
  ReplicaStatus get_status() const { return replica.get_status(); }

  TestWorker worker;
  testing::NiceMock<FakeStore> store;
  Replica replica;

 private:
  LogSequence sequence_ = 0;
};

}  // namespace tideline
