// Who publishes an epoch, which quorums a leader counts, and when it changes the membership.
#include "replication/test_replica.h"

namespace tideline {
namespace {

// Returns true if a follower in the incarnation of `start` publishes an epoch with `membership`. If not, it
// must acknowledge the epoch to its leader at once.
bool publishes_epoch(const NodeStart& start, const Membership& membership) {
  TestReplica node({.start = start});
  node.follow_leader(1, 2);
  const std::string payload = encode(EpochHeader{.previous_term = 2, .membership = membership});
  node.receive_message(
      1, Append{.term = 2, .previous_index = 5, .previous_term = 2, .epoch_term = 2, .payload = payload});
  node.replica.on_heartbeat();
  EXPECT_EQ(node.worker.take_messages<FollowerStatus>().at(0).second.synced_index, 5);
  node.sync_log();
  const bool has_published = node.replica.take_publication(/*repeats=*/false).has_value();
  const auto statuses = node.worker.take_messages<FollowerStatus>();
  EXPECT_EQ(statuses.empty() ? 0 : statuses[0].second.synced_index, has_published ? 0 : 6);
  return has_published;
}

TEST(Publication, NeedsASlotInBothLists) {
  EXPECT_FALSE(publishes_epoch(make_rebooted_start(), make_membership()));
  EXPECT_FALSE(publishes_epoch(make_rebooted_start(), make_membership(replace_voter(0))));
  EXPECT_TRUE(publishes_epoch(make_rebooted_start(), make_membership(replace_voter(0), replace_voter(0))));
  EXPECT_FALSE(publishes_epoch(TestWorker::make_start(), make_membership(replace_voter(0))));
}

TEST(Publication, NeedsALeaderWithASlotInBothLists) {
  EXPECT_TRUE(publishes_epoch(TestWorker::make_start(), make_membership(replace_voter(2))));
  EXPECT_FALSE(publishes_epoch(TestWorker::make_start(), make_membership(replace_voter(1))));
}

TEST(Admission, IsReportedOnlyOnceItIsSynced) {
  std::vector<Epoch> epochs = make_default_epochs();
  epochs.push_back(make_epoch(6, 2, {.previous_term = 2, .durable_index = 5}));
  TestReplica node({.vote_state = {.term = 2, .data_loss = DataLoss::kLogLost}, .epochs = epochs});
  node.replica.advance_replica();
  ASSERT_EQ(node.replica.get_log().get_vote_state().data_loss, DataLoss::kNone);
  EXPECT_TRUE(node.get_status().is_unverified);
  node.sync_log();
  EXPECT_FALSE(node.get_status().is_unverified);
}

TEST(Bound, IsAcknowledgedAfterItsSyncAndBindsLaterVotes) {
  TestReplica node;
  node.follow_leader(1, 2);
  node.receive_message(1, BoundRequest{2, 9, 101});
  node.replica.advance_replica();
  EXPECT_TRUE(node.worker.take_messages<BoundReply>().empty());
  node.sync_log();
  EXPECT_EQ(node.worker.take_messages<BoundReply>().size(), 1);
  node.start_pre_vote();
  EXPECT_TRUE(node.worker.take_messages<VoteRequest>().empty());
  EXPECT_FALSE(node.request_vote(2, make_vote_request(3, /*is_pre_vote=*/false, {2, 8})).is_granted);
  EXPECT_TRUE(node.request_vote(2, make_vote_request(3, /*is_pre_vote=*/false, {2, 9})).is_granted);
}

TEST(Bound, IsRefusedToADeposedLeader) {
  TestReplica node;
  node.follow_leader(2, 3);
  node.receive_message(1, BoundRequest{2, 9, 101});
  node.sync_log();
  EXPECT_TRUE(node.worker.take_messages<BoundReply>().empty());
}

// Node 1 has elected node 0 in term 3, whose first epoch has the index 6 and is synced.
class LeaderQuorumTest : public testing::Test {
 protected:
  LeaderQuorumTest() {
    node_.become_leader();
    node_.sync_log();
  }

  // The leader then seals and syncs the epoch that this may have made due.
  void acknowledge_epochs(NodeId follower, Incarnation incarnation, EpochIndex index) {
    node_.receive_message(
        follower,
        FollowerStatus{
            .term = 3, .match_index = index, .synced_index = index, .identity = make_identity(incarnation)});
    node_.sync_log();
    node_.sync_log();
  }
  void acknowledge_bound(NodeId voter, Incarnation incarnation, EpochIndex index,
                         ProcessId requester = kOwnProcess) {
    node_.receive_message(voter, BoundReply{3, index, requester, make_identity(incarnation)});
    node_.sync_log();
  }
  EpochIndex get_announced_watermark() {
    for (const auto& [receiver, status] : node_.worker.take_messages<LeaderStatus>())
      watermark_ = status.durable_index;
    return watermark_;
  }
  const Membership& get_membership() { return node_.replica.get_log().get_memberships().get_latest(); }

  TestReplica node_;
  EpochIndex watermark_ = 0;
};

TEST_F(LeaderQuorumTest, ProcessCountsOnlyForEpochsSealedAfterItWasHeard) {
  acknowledge_epochs(2, 102, 6);
  EXPECT_EQ(get_announced_watermark(), 0);
  acknowledge_epochs(2, 102, 7);
  EXPECT_EQ(get_announced_watermark(), 7);
}

TEST_F(LeaderQuorumTest, AdmitsAnIncarnationInTwoStepsThatEachWaitForTheWatermark) {
  acknowledge_epochs(2, kNewIncarnation, 0);
  acknowledge_epochs(2, kNewIncarnation, 7);
  EXPECT_EQ(get_announced_watermark(), 0);
  EXPECT_EQ(get_membership().voters, kListedVoters);

  acknowledge_epochs(1, 101, 7);
  acknowledge_epochs(2, kNewIncarnation, 8);
  EXPECT_EQ(get_announced_watermark(), 7);
  EXPECT_EQ(get_membership().voters, replace_voter(2));
  EXPECT_EQ(get_membership().old_voters, kListedVoters);

  acknowledge_epochs(1, 101, 8);
  EXPECT_EQ(get_membership().old_voters, replace_voter(2));
  acknowledge_epochs(2, kNewIncarnation, 9);
  EXPECT_EQ(get_announced_watermark(), 9);
}

TEST_F(LeaderQuorumTest, BoundIsRequestedAndCountedOnlyForAPositionThatTwoSitesStore) {
  for (int count = 0; count < 2; ++count) node_.replica.on_heartbeat();
  EXPECT_TRUE(node_.worker.take_messages<BoundRequest>().empty());
  acknowledge_bound(1, 101, 6);
  EXPECT_EQ(get_announced_watermark(), 0);

  acknowledge_epochs(2, kNewIncarnation, 0);
  acknowledge_epochs(2, kNewIncarnation, 7);
  for (int count = 0; count < 2; ++count) node_.replica.on_heartbeat();
  EXPECT_EQ(node_.worker.take_messages<BoundRequest>().at(0).second.index, 7);
  acknowledge_bound(1, 101, 7, /*requester=*/kOwnProcess + 1);
  EXPECT_EQ(get_announced_watermark(), 0);
  acknowledge_bound(1, 101, 7);
  EXPECT_EQ(get_announced_watermark(), 7);
}

TEST_F(LeaderQuorumTest, CommonEndNeedsAllThreeNodes) {
  acknowledge_epochs(1, 101, 6);
  acknowledge_epochs(2, 102, 0);
  EXPECT_EQ(node_.replica.get_log().get_common_end(), (LogEnd{2, 4}));
  node_.receive_message(1, DigestRequest());
  acknowledge_epochs(2, 102, 7);
  EXPECT_EQ(node_.replica.get_log().get_common_end(), (LogEnd{3, 6}));
}

TEST_F(LeaderQuorumTest, OnlyAListedFollowerGetsAProofOfItsStaleness) {
  for (const Incarnation incarnation : {kNewIncarnation, Incarnation{102}}) {
    node_.receive_message(2, AgeProbe{.term = 3, .follower_incarnation = incarnation});
    EXPECT_EQ(node_.worker.take_messages<AgeReply>().size(), incarnation == 102 ? 1 : 0);
  }
}

TEST_F(LeaderQuorumTest, LeaderStepsDownIfItsOnlyFollowerIsNotAdmitted) {
  node_.advance_time(std::chrono::seconds(3));
  acknowledge_epochs(2, kNewIncarnation, 6);
  node_.replica.on_heartbeat();
  EXPECT_EQ(node_.get_status().role, Role::kFollower);
}

}  // namespace
}  // namespace tideline
