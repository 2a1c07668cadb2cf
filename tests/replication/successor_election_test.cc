#include "replication/test_replica.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

// Node 0 follows node 1 in term 2, and node 2 is the other follower.
class SuccessorElectionTest : public testing::Test {
 protected:
  SuccessorElectionTest() { node_.follow_leader(1, 2); }

  void set_links(Liveness leader_liveness, Time follower_heard_since = Time::min()) {
    node_.worker.services.cluster_view.set_links(
        std::array<LinkState, 3>{{{true},
                                  {.is_connected = true, .liveness = leader_liveness},
                                  {.is_connected = true, .liveness_changed_at = follower_heard_since}}});
    node_.advance_time(1ms);
  }
  static SilenceReport make_report(LogEnd log_end = {2, 6}, Incarnation incarnation = 102) {
    return {.term = 2,
            .is_leader_silent = true,
            .identity = make_identity(incarnation),
            .log_end = log_end,
            .can_lead = true,
            .is_healthy = true,
            .preferred_node = 2};
  }
  static SuccessorVote make_vote(Term term, LogEnd log_end = {2, 5}, Incarnation incarnation = 102) {
    SuccessorVote message{make_grant(term, /*is_pre_vote=*/false, incarnation)};
    message.reply.acknowledged_end = log_end;
    return message;
  }
  Role receive_vote(const SuccessorVote& vote) {
    SilenceReport report = make_report({2, 5}, vote.reply.identity.incarnation);
    node_.receive_message(2, report);
    node_.receive_message(2, vote);
    node_.sync_log();
    return node_.get_status().role;
  }

  TestReplica node_;
};

TEST_F(SuccessorElectionTest, ReportsASuspicionAndWithdrawsIt) {
  set_links(Liveness::kSuspected);
  set_links(Liveness::kAlive);
  const auto reports = node_.worker.take_messages<SilenceReport>();
  ASSERT_EQ(reports.size(), 2);
  EXPECT_EQ(reports[0].first, 2);
  EXPECT_TRUE(reports[0].second.is_leader_silent);
  EXPECT_EQ(reports[0].second.log_end, (LogEnd{2, 5}));
  EXPECT_FALSE(reports[1].second.is_leader_silent);
}

TEST_F(SuccessorElectionTest, VotesOnlyAfterTheFailureAndSendsTheVoteAfterItsSync) {
  node_.receive_message(2, make_report());
  set_links(Liveness::kSuspected);
  EXPECT_EQ(node_.get_status().term, 2);
  set_links(Liveness::kFailed);
  EXPECT_EQ(node_.get_status().term, 3);
  EXPECT_TRUE(node_.worker.take_messages<SuccessorVote>().empty());
  node_.sync_log();
  const auto votes = node_.worker.take_messages<SuccessorVote>();
  ASSERT_EQ(votes.size(), 1);
  EXPECT_EQ(votes[0].first, 2);
  EXPECT_EQ(votes[0].second.reply.requester, 102);
  EXPECT_EQ(votes[0].second.reply.acknowledged_end, (LogEnd{2, 5}));
}

TEST_F(SuccessorElectionTest, DoesNotVoteWhileTheOtherFollowerHearsTheLeader) {
  SilenceReport report = make_report();
  report.is_leader_silent = false;
  node_.receive_message(2, report);
  set_links(Liveness::kFailed);
  EXPECT_EQ(node_.get_status().term, 2);
}

TEST_F(SuccessorElectionTest, DoesNotVoteRightAfterItsOwnOutage) {
  node_.receive_message(2, make_report());
  set_links(Liveness::kFailed, node_.worker.services.clock.now);
  EXPECT_EQ(node_.get_status().term, 2);
}

TEST_F(SuccessorElectionTest, DoesNotVoteForAnUnlistedIncarnation) {
  node_.receive_message(2, make_report({2, 6}, kNewIncarnation));
  set_links(Liveness::kFailed);
  EXPECT_EQ(node_.get_status().term, 2);
}

TEST_F(SuccessorElectionTest, VoteOfANewTermElectsWithoutARequest) {
  EXPECT_EQ(receive_vote(make_vote(3)), Role::kLeader);
  EXPECT_EQ(node_.get_status().term, 3);
}

TEST_F(SuccessorElectionTest, VoteCountsOnlyWithAllEpochsOfTheVoter) {
  EXPECT_EQ(receive_vote(make_vote(3, {2, 6})), Role::kFollower);
  const Epoch epoch = make_epoch(6, 2, {.previous_term = 2});
  SuccessorVote vote = make_vote(4, {2, 6});
  vote.tail = {6, {{2, *epoch.payload}}};
  EXPECT_EQ(receive_vote(vote), Role::kLeader);
  EXPECT_EQ(node_.replica.get_log().get_term(6), 2);
}

TEST_F(SuccessorElectionTest, VoteDoesNotCountInATermWithAVoteForAnother) {
  ASSERT_TRUE(node_.request_vote(1, make_vote_request(3, /*is_pre_vote=*/false)).is_granted);
  EXPECT_EQ(receive_vote(make_vote(3)), Role::kFollower);
}

TEST_F(SuccessorElectionTest, VoteCountsOnlyForItsProcessAndFromAListedIncarnation) {
  SuccessorVote vote = make_vote(3);
  ++vote.reply.requester;
  EXPECT_EQ(receive_vote(vote), Role::kFollower);
  EXPECT_EQ(receive_vote(make_vote(4, {2, 5}, kNewIncarnation)), Role::kFollower);
}

}  // namespace
}  // namespace tideline
