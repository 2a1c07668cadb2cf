#include "replication/test_replica.h"

namespace tideline {
namespace {

constexpr bool kPreVote = true;
constexpr bool kVote = false;

TEST(Election, PreVoteDoesNotRaiseTheTermUntilItIsGranted) {
  TestReplica node;
  node.replica.advance_replica();
  EXPECT_TRUE(node.worker.take_messages<VoteRequest>().empty());
  node.start_pre_vote();
  const auto requests = node.worker.take_messages<VoteRequest>();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_TRUE(requests[0].second.is_pre_vote);
  EXPECT_EQ(requests[0].second.term, 3);
  EXPECT_EQ(requests[0].second.log_end, (LogEnd{2, 5}));
  VoteReply refusal = make_grant(3, kPreVote, 101);
  refusal.is_granted = false;
  node.receive_message(1, refusal);
  EXPECT_EQ(node.get_status().term, 2);
  node.receive_message(2, make_grant(3, kPreVote, 102));
  EXPECT_EQ(node.get_status().term, 3);
  EXPECT_EQ(node.get_status().role, Role::kCandidate);
}

TEST(Election, HomeReplicaCampaignsAtOnceAfterAStart) {
  TestReplica node({.shard = 0});
  node.replica.advance_replica();
  EXPECT_EQ(node.worker.take_messages<VoteRequest>().size(), 2);
}

TEST(Election, ReplicaWithoutADirectLinkDoesNotCampaign) {
  TestReplica node;
  node.worker.services.cluster_view.set_links(std::array<LinkState, 3>{{{true}}});
  node.start_pre_vote();
  EXPECT_TRUE(node.worker.take_messages<VoteRequest>().empty());
}

TEST(Election, CandidateLeadsOnlyOnceItsOwnVoteIsSynced) {
  TestReplica node;
  node.become_candidate();
  node.receive_message(1, make_grant(3, kVote, 101));
  node.replica.advance_replica();
  EXPECT_EQ(node.get_status().role, Role::kCandidate);
  node.sync_log();
  EXPECT_EQ(node.get_status().role, Role::kLeader);
}

TEST(Election, VoteCountsOnlyInItsTerm) {
  TestReplica node;
  node.become_candidate();
  node.become_candidate();
  for (const Term term : {3, 4}) {
    node.receive_message(1, make_grant(term, kVote, 101));
    node.sync_log();
    EXPECT_EQ(node.get_status().role, term == 4 ? Role::kLeader : Role::kCandidate);
  }
}

TEST(Election, VoteCountsOnlyInTheProcessThatRequestedIt) {
  TestReplica node;
  node.become_candidate();
  VoteReply vote = make_grant(3, kVote, 101);
  ++vote.requester;
  node.receive_message(1, vote);
  node.sync_log();
  EXPECT_EQ(node.get_status().role, Role::kCandidate);
}

TEST(Election, VoteCountsOnlyFromAProcessThatWasHeardBeforeTheElection) {
  TestReplica node;
  node.become_candidate();
  for (int count = 0; count < 2; ++count) node.receive_message(2, make_grant(3, kVote, 102));
  node.sync_log();
  ASSERT_EQ(node.get_status().role, Role::kCandidate);
  node.become_candidate();
  node.receive_message(2, make_grant(4, kVote, 102));
  node.sync_log();
  EXPECT_EQ(node.get_status().role, Role::kLeader);
}

TEST(Election, LateVoteElectsACandidateThatHasTimedOut) {
  TestReplica node;
  node.become_candidate();
  node.sync_log();
  node.start_pre_vote();
  node.receive_message(1, make_grant(3, kVote, 101));
  node.replica.advance_replica();
  EXPECT_EQ(node.get_status().role, Role::kLeader);
  EXPECT_EQ(node.get_status().term, 3);
}

TEST(Election, VoteIsSentAfterItsSyncAndToOneCandidatePerTerm) {
  TestReplica node;
  node.receive_message(1, make_vote_request(3, kVote));
  node.replica.advance_replica();
  EXPECT_TRUE(node.worker.take_messages<VoteReply>().empty());
  EXPECT_TRUE(node.request_vote(1, make_vote_request(3, kVote)).is_granted);
  EXPECT_FALSE(node.request_vote(2, make_vote_request(3, kVote, {2, 9})).is_granted);
  EXPECT_FALSE(node.request_vote(1, make_vote_request(3, kVote, {2, 9}, kNewIncarnation)).is_granted);
  EXPECT_TRUE(node.request_vote(1, make_vote_request(3, kVote)).is_granted);
  EXPECT_TRUE(node.request_vote(2, make_vote_request(4, kVote)).is_granted);
  EXPECT_FALSE(node.request_vote(2, make_vote_request(3, kVote)).is_granted);
}

TEST(Election, VoteFromBeforeTheUpgradeMatchesNoCandidate) {
  TestReplica node({.vote_state = {.term = 3, .voted_for = 1}});
  EXPECT_FALSE(node.request_vote(1, make_vote_request(3, kVote)).is_granted);
}

TEST(Election, UnsyncedVoteIsDroppedWhenALaterTermBegins) {
  TestReplica node;
  node.receive_message(1, make_vote_request(3, kVote));
  node.follow_leader(2, 4);
  node.sync_log();
  EXPECT_TRUE(node.worker.take_messages<VoteReply>().empty());
}

TEST(Election, LogsAreComparedByTermAndThenByIndex) {
  for (const bool is_pre_vote : {false, true}) {
    EXPECT_FALSE(TestReplica().request_vote(1, make_vote_request(4, is_pre_vote, {2, 4})).is_granted);
    EXPECT_FALSE(TestReplica().request_vote(1, make_vote_request(4, is_pre_vote, {1, 100})).is_granted);
    EXPECT_TRUE(TestReplica().request_vote(1, make_vote_request(4, is_pre_vote, {2, 5})).is_granted);
    EXPECT_TRUE(TestReplica().request_vote(1, make_vote_request(4, is_pre_vote, {3, 4})).is_granted);
  }
}

TEST(Election, PreVoteIsRefusedWhileTheLeaderIsHeard) {
  TestReplica node;
  node.follow_leader(1, 2);
  EXPECT_FALSE(node.request_vote(2, make_vote_request(3, kPreVote)).is_granted);
  node.worker.advance_time(node.worker.services.options.election_timeout);
  EXPECT_TRUE(node.request_vote(2, make_vote_request(3, kPreVote)).is_granted);
  EXPECT_EQ(node.get_status().term, 2);
}

TEST(Election, OfTwoSimultaneousPreVotesTheReplicaNearerTheHomeContinues) {
  // The replicas of shard 2 are the nodes 2, 0 and 1.
  for (const NodeId rival : {1, 2}) {
    TestReplica node({.shard = 2});
    node.start_pre_vote();
    EXPECT_EQ(node.request_vote(rival, make_vote_request(3, kPreVote)).is_granted, rival == 2);
  }
}

TEST(Election, LeaderStepsDownOnlyForALaterTerm) {
  TestReplica node;
  node.become_leader();
  node.follow_leader(1, 2);
  EXPECT_EQ(node.get_status().role, Role::kLeader);
  node.follow_leader(1, 4);
  EXPECT_EQ(node.get_status().role, Role::kFollower);
}

// Returns true if a rebooted replica proceeds with the pre-votes of two other new incarnations.
bool passes_unanimous_pre_vote(const LogEnd& peer_log_end, const LogEnd& watermark) {
  TestReplica node({.start = make_rebooted_start()});
  node.start_pre_vote();
  for (const NodeId peer : {1, 2}) {
    VoteReply grant = make_grant(3, kPreVote, kNewIncarnation + peer);
    grant.acknowledged_end = peer_log_end;
    node.receive_message(peer, grant);
  }
  for (const NodeId sender : {0, 1, 2}) {
    EXPECT_EQ(node.get_status().role, Role::kFollower);
    node.receive_message(sender, WatermarkReply{sender == 2 ? watermark : LogEnd()});
  }
  return node.get_status().role == Role::kCandidate;
}

TEST(Election, UnanimityFailsIfTwoLogsEndBeforeTheCommonEnd) {
  EXPECT_TRUE(passes_unanimous_pre_vote({2, 4}, {}));
  EXPECT_FALSE(passes_unanimous_pre_vote({1, 3}, {}));
}

TEST(Election, WatermarkAfterTheCandidatesLogVetoesUnanimity) {
  EXPECT_TRUE(passes_unanimous_pre_vote({2, 5}, {2, 5}));
  EXPECT_FALSE(passes_unanimous_pre_vote({2, 5}, {2, 6}));
}

// A snapshot had replaced epochs 1 and 2, and the store has lost that snapshot.
TEST(Election, ReplicaThatDropsAcknowledgedEpochsKeepsThemAsItsBound) {
  TestReplica node(
      {.vote_state = {.term = 3},
       .epochs = {make_epoch(1, 1, {}), make_epoch(2, 1, {.previous_term = 1}),
                  make_epoch(3, 3, {.previous_term = 2}), make_epoch(4, 3, {.previous_term = 3})}});
  EXPECT_TRUE(node.get_status().is_recovering);
  node.start_pre_vote();
  EXPECT_TRUE(node.worker.take_messages<VoteRequest>().empty());
  EXPECT_TRUE(node.request_vote(1, make_vote_request(4, kPreVote, {3, 3})).ignores_bound);
  const VoteReply reply = node.request_vote(1, make_vote_request(4, kPreVote, {3, 4}));
  EXPECT_TRUE(reply.is_granted && !reply.ignores_bound);
}

}  // namespace
}  // namespace tideline
