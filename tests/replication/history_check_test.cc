// What a replica may do before and after its peers have compared its history with theirs.
#include "replication/test_replica.h"

namespace tideline {
namespace {

constexpr EpochIdentity kLastEpoch{.term = 2, .term_id = 22, .index = 5};
constexpr EpochIdentity kForeignEpoch{.term = 2, .term_id = 23, .index = 5};

HistoryReply make_history_reply(const EpochIdentity& durable_epoch = kLastEpoch) {
  return {.requester = kOwnProcess,
          .term = 7,
          .membership = make_membership(),
          .history = {durable_epoch},
          .has_durable_epoch = true};
}

TEST(HistoryCheck, VoteCountsOnlyIfTheCandidateHasTheDurableEpochOfTheVoter) {
  // The last one is in no conflict with the candidate's log, which nevertheless lacks it.
  for (const EpochIdentity& epoch : {kLastEpoch, kForeignEpoch, EpochIdentity{1, 11, 4}}) {
    TestReplica node;
    node.start_pre_vote();
    VoteReply grant = make_grant(3, /*is_pre_vote=*/true, 101);
    grant.history = {epoch};
    node.receive_message(1, grant);
    EXPECT_EQ(node.get_status().role, epoch.term_id == 22 ? Role::kCandidate : Role::kFollower);
  }
}

TEST(HistoryCheck, CandidateOfAnotherHistoryGetsNoVote) {
  TestReplica node;
  VoteRequest request = make_vote_request(9, /*is_pre_vote=*/false);
  request.history = {kForeignEpoch};
  node.receive_message(1, request);
  node.sync_log();
  EXPECT_TRUE(node.worker.take_messages<VoteReply>().empty());
  EXPECT_EQ(node.get_status().term, 2);
}

TEST(HistoryCheck, ReplicaPublishesAndTakesABoundOnlyInItsOwnHistory) {
  for (const bool is_foreign : {false, true}) {
    TestReplica node;
    node.receive_message(1, make_history_reply(is_foreign ? kForeignEpoch : kLastEpoch));
    node.receive_message(1, LeaderStatus{.term = 2});
    EXPECT_EQ(node.replica.take_publication(/*repeats=*/true).has_value(), !is_foreign);
    node.receive_message(1, BoundRequest{2, 9});
    node.sync_log();
    EXPECT_EQ(node.worker.take_messages<BoundReply>().empty(), is_foreign);
    EXPECT_EQ(node.replica.is_history_known(), !is_foreign);
  }
}

TEST(HistoryCheck, NewIncarnationOffersItsLostEpochsOnlyIfTheThirdDiskIsFaulty) {
  TestReplica node({.start = make_rebooted_start(), .vote_state = {.term = 2, .min_log_end = {2, 9}}});
  const TailRequest request{.first_index = 6, .log_end = {2, 5}};
  node.receive_message(1, request);
  EXPECT_EQ(node.worker.log_read_count, 0U);
  node.receive_message(2, HistoryReply{.requester = kOwnProcess, .is_rebuilding = true});
  node.receive_message(1, request);
  EXPECT_EQ(node.worker.log_read_count, 1U);
}

TEST(HistoryCheck, DirectoryOfInitExitsBeforeItVotesIfTheNodeHasRunOnAnother) {
  for (const bool is_rebuilt : {false, true}) {
    NodeStart start{kOwnProcess, is_rebuilt ? IncarnationList() : IncarnationList::make_initial_list()};
    start.incarnations.record_start({}, kNewIncarnation);
    TestReplica node({.start = start, .vote_state = {}, .epochs = {}});
    VoteRequest request = make_vote_request(3, /*is_pre_vote=*/true);
    request.membership = make_membership();
    node.receive_message(1, request);
    EXPECT_EQ(node.worker.exit_reason.empty(), is_rebuilt);
    EXPECT_EQ(node.worker.take_messages<VoteReply>().size(), is_rebuilt ? 1 : 0);
  }
}

class Waiver : public testing::Test {
 protected:
  void disconnect_waived_site() {
    node_.worker.services.cluster_view.set_links(std::array<LinkState, 3>{{{true}, {true}, {false}}});
  }
  std::vector<Incarnation> get_waived_incarnations() {
    return node_.request_vote(1, make_vote_request(999, /*is_pre_vote=*/true)).identity.waived_incarnations;
  }

  TestReplica node_{{.start = make_rebooted_start({.sites = {2}})}};
};

TEST_F(Waiver, SkipsTheTermsThatTheWaivedPeerMayHaveSeen) {
  disconnect_waived_site();
  EXPECT_THAT(get_waived_incarnations(), testing::IsEmpty());
  node_.receive_message(1, make_history_reply());
  EXPECT_EQ(node_.get_status().term, 7 + 256);
  EXPECT_THAT(get_waived_incarnations(), testing::ElementsAre(100));
}

TEST_F(Waiver, HasNoEffectWhileTheSiteIsReachable) {
  node_.receive_message(1, make_history_reply());
  EXPECT_EQ(node_.get_status().term, 2);
  EXPECT_THAT(get_waived_incarnations(), testing::IsEmpty());
}

TEST_F(Waiver, EndsOnceTheSiteHasAnswered) {
  disconnect_waived_site();
  for (const NodeId peer : {1, 2}) node_.receive_message(peer, make_history_reply());
  EXPECT_THAT(get_waived_incarnations(), testing::IsEmpty());
}

}  // namespace
}  // namespace tideline
