#include "protocol/replication/election.h"

#include "protocol/test_worker.h"

namespace tideline {
namespace {

using std::chrono::seconds;

// Node 0's replica of a shard. Its log ends at index 5 of term 2.
class Voter {
 public:
  explicit Voter(ShardId shard = 1, uint64_t recovery_start = 0)
      : worker(recovery_start),
        log(shard, worker.services.replication.log, {{{1, 3}, {2, 5}}, {11, 22}},
            {.vote_state = {.term = 2}}),
        election(worker.services.replication, shard, log) {}

  void sync_log() {
    log.on_batch_submitted(++sequence_, worker.services.clock.now);
    log.on_log_synced(sequence_);
    election.advance_election(/*can_campaign=*/false);
  }
  // Returns whether the request is granted, after a sync.
  bool request_vote(NodeId candidate, const VoteRequest& request) {
    election.handle_vote_request(candidate, request);
    sync_log();
    const auto replies = worker.take_messages<VoteReply>();
    EXPECT_EQ(replies.size(), 1);
    EXPECT_EQ(replies.at(0).first, candidate);
    return replies.at(0).second.is_granted;
  }
  void start_pre_vote() {
    worker.advance_time(seconds(60));
    election.advance_election(/*can_campaign=*/true);
  }

  TestWorker worker;
  EpochLog log;
  Election election;

 private:
  LogSequence sequence_ = 0;
};

TEST(Election, PreVoteDoesNotRaiseTheTermUntilItIsGranted) {
  Voter voter;
  voter.election.advance_election(true);
  EXPECT_TRUE(voter.worker.take_messages<VoteRequest>().empty());
  voter.start_pre_vote();
  const auto requests = voter.worker.take_messages<VoteRequest>();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(encode(requests[0].second), encode(VoteRequest{3, true, 2, 5}));
  voter.election.handle_vote_reply(1, {3, true, false, 2});
  EXPECT_EQ(voter.election.get_term(), 2);
  voter.election.handle_vote_reply(2, {3, true, true, 2});
  EXPECT_EQ(voter.election.get_term(), 3);
  EXPECT_EQ(voter.election.get_role(), Role::kCandidate);
}

TEST(Election, HomeReplicaCampaignsAtOnceAfterAStart) {
  Voter voter(/*shard=*/0);
  voter.election.advance_election(true);
  EXPECT_EQ(voter.worker.take_messages<VoteRequest>().size(), 2);
}

TEST(Election, CandidateLeadsOnlyWithAPeerVoteOfItsTermAndItsOwnVoteSynced) {
  Voter voter;
  voter.election.start_election();
  voter.election.handle_vote_reply(1, {3, false, true, 3});
  voter.election.advance_election(true);
  EXPECT_EQ(voter.election.get_role(), Role::kCandidate);

  voter.election.start_election();
  voter.election.handle_vote_reply(2, {3, false, true, 3});
  voter.sync_log();
  EXPECT_EQ(voter.election.get_role(), Role::kCandidate);
  voter.election.handle_vote_reply(2, {4, false, true, 4});
  voter.election.advance_election(true);
  EXPECT_EQ(voter.election.get_role(), Role::kLeader);
  EXPECT_EQ(voter.election.get_leader(), 0);
}

TEST(Election, LateVoteElectsACandidateThatHasTimedOut) {
  Voter voter;
  voter.election.start_election();
  voter.sync_log();
  voter.start_pre_vote();
  voter.election.handle_vote_reply(1, {3, false, true, 3});
  voter.election.advance_election(true);
  EXPECT_EQ(voter.election.get_role(), Role::kLeader);
  EXPECT_EQ(voter.election.get_term(), 3);
}

TEST(Election, VoteIsSentAfterItsSyncAndToOneCandidatePerTerm) {
  Voter voter;
  voter.election.handle_vote_request(1, {3, false, 2, 5});
  voter.election.advance_election(true);
  EXPECT_TRUE(voter.worker.take_messages<VoteReply>().empty());
  EXPECT_TRUE(voter.request_vote(1, {3, false, 2, 5}));
  EXPECT_FALSE(voter.request_vote(2, {3, false, 2, 9}));
  EXPECT_TRUE(voter.request_vote(1, {3, false, 2, 5}));
  EXPECT_TRUE(voter.request_vote(2, {4, false, 2, 5}));
  EXPECT_FALSE(voter.request_vote(2, {3, false, 2, 5}));
}

TEST(Election, UnsyncedVoteIsDroppedWhenALaterTermBegins) {
  Voter voter;
  voter.election.handle_vote_request(1, {3, false, 2, 5});
  voter.election.observe_term(4);
  voter.sync_log();
  EXPECT_TRUE(voter.worker.take_messages<VoteReply>().empty());
}

TEST(Election, LogsAreComparedByTermAndThenByIndex) {
  for (const bool is_pre_vote : {false, true}) {
    EXPECT_FALSE(Voter().request_vote(1, {4, is_pre_vote, 2, 4}));
    EXPECT_FALSE(Voter().request_vote(1, {4, is_pre_vote, 1, 100}));
    EXPECT_TRUE(Voter().request_vote(1, {4, is_pre_vote, 2, 5}));
    EXPECT_TRUE(Voter().request_vote(1, {4, is_pre_vote, 3, 4}));
  }
}

TEST(Election, PreVoteIsRefusedWhileTheLeaderIsHeard) {
  Voter voter;
  ASSERT_TRUE(voter.election.accept_leader(1, 2));
  EXPECT_FALSE(voter.request_vote(2, {3, true, 2, 5}));
  voter.worker.advance_time(voter.worker.services.options.election_timeout);
  EXPECT_TRUE(voter.request_vote(2, {3, true, 2, 5}));
  EXPECT_EQ(voter.election.get_term(), 2);
}

TEST(Election, OfTwoSimultaneousPreVotesTheReplicaNearerTheHomeContinues) {
  // The replicas of shard 2 are the nodes 2, 0 and 1.
  for (const NodeId rival : {1, 2}) {
    Voter voter(/*shard=*/2);
    voter.start_pre_vote();
    EXPECT_EQ(voter.request_vote(rival, {3, true, 2, 5}), rival == 2);
  }
}

TEST(Election, LeaderStepsDownOnlyForALaterTerm) {
  Voter voter;
  voter.election.start_election();
  voter.election.handle_vote_reply(1, {3, false, true, 3});
  voter.sync_log();
  EXPECT_FALSE(voter.election.accept_leader(1, 2));
  EXPECT_EQ(voter.election.get_role(), Role::kLeader);
  EXPECT_TRUE(voter.election.accept_leader(1, 4));
  EXPECT_EQ(voter.election.get_role(), Role::kFollower);
  EXPECT_EQ(voter.election.get_leader(), 1);
}

TEST(Election, RecoveringReplicaFirstVotesInTheTermAfterItsRecovery) {
  Voter voter(/*shard=*/1, /*recovery_start=*/7);
  voter.start_pre_vote();
  EXPECT_TRUE(voter.worker.take_messages<VoteRequest>().empty());
  EXPECT_FALSE(voter.request_vote(2, {3, true, 2, 5}));
  EXPECT_FALSE(voter.request_vote(2, {3, false, 2, 5}));

  ASSERT_TRUE(voter.election.accept_leader(1, 3));
  voter.election.finish_recovery();
  EXPECT_FALSE(voter.election.is_recovering());
  EXPECT_FALSE(voter.request_vote(2, {3, false, 2, 5}));
  EXPECT_TRUE(voter.request_vote(2, {4, false, 2, 5}));
}

}  // namespace
}  // namespace tideline
