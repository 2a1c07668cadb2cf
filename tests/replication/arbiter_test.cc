#include "protocol/replication/arbiters.h"
#include "replication/test_replica.h"
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class ArbiterVotes : public testing::Test {
 protected:
  ArbiterVotes() { worker_.recovered_vote_state = {.term = 2, .data_loss = DataLoss::kRolledBack}; }

  void sync_log() {
    arbiters_.on_batch_submitted(++sequence_);
    arbiters_.on_log_synced(sequence_);
  }
  template <typename Reply>
  Reply send_request(const auto& request, NodeId sender = 1) {
    arbiters_.handle_request(1, sender, request);
    sync_log();
    return worker_.take_messages<Reply>().at(0).second;
  }
  bool request_vote(Term term, LogEnd log_end, NodeId sender = 1, Incarnation incarnation = 101) {
    return send_request<VoteReply>(make_vote_request(term, false, log_end, incarnation), sender).is_granted;
  }

  TestWorker worker_;
  Arbiters arbiters_{worker_.services.replication};
  LogSequence sequence_ = 0;
};

TEST_F(ArbiterVotes, RepliesOnlyAfterItsSync) {
  for (int count = 0; count < 2; ++count) arbiters_.handle_request(1, 1, BoundRequest{2, 7});
  EXPECT_TRUE(arbiters_.has_unsubmitted_writes());
  arbiters_.on_log_synced(4);
  arbiters_.on_batch_submitted(5);
  arbiters_.on_log_synced(4);
  EXPECT_TRUE(worker_.take_messages<BoundReply>().empty());
  arbiters_.on_log_synced(5);
  EXPECT_EQ(worker_.take_messages<BoundReply>().size(), 1);
}

TEST_F(ArbiterVotes, ElectsNoLogBeforeItsBound) {
  EXPECT_EQ(send_request<BoundReply>(BoundRequest{2, 7}).index, 7);
  EXPECT_FALSE(request_vote(3, {2, 6}));
  EXPECT_TRUE(request_vote(3, {2, 7}));
}

TEST_F(ArbiterVotes, VotesForOneIncarnationPerTerm) {
  EXPECT_FALSE(request_vote(1, {1, 1}));
  EXPECT_TRUE(request_vote(3, {2, 5}));
  EXPECT_TRUE(request_vote(3, {2, 5}));
  EXPECT_FALSE(request_vote(3, {2, 5}, 1, kNewIncarnation));
  EXPECT_FALSE(request_vote(3, {2, 5}, 2));
}

TEST_F(ArbiterVotes, PreVoteChangesNothing) {
  EXPECT_TRUE(send_request<VoteReply>(make_vote_request(9, /*is_pre_vote=*/true)).is_granted);
  EXPECT_TRUE(request_vote(3, {2, 5}, 2));
}

TEST_F(ArbiterVotes, DeposedLeaderGetsTheTermAndNoBound) {
  const auto reply = send_request<BoundReply>(BoundRequest{1, 7});
  EXPECT_EQ(reply.term, 2);
  EXPECT_EQ(reply.index, 0);
}

TEST_F(ArbiterVotes, ReportsALossUntilItsIncarnationIsAdmitted) {
  EXPECT_EQ(send_request<BoundReply>(BoundRequest{.term = 2, .admitted_incarnation = 99}).identity.data_loss,
            DataLoss::kRolledBack);
  EXPECT_EQ(send_request<BoundReply>(BoundRequest{.term = 2, .admitted_incarnation = 100}).identity.data_loss,
            DataLoss::kNone);
}

TEST(UnknownArbiter, GetsNoMessageAndReturnsItsSlot) {
  constexpr NodeId kLaterNode = 900;
  VoterList voters = kListedVoters;
  voters[2].node = kLaterNode;
  std::vector<Epoch> epochs = make_default_epochs();
  epochs.push_back(make_epoch(6, 2, {.previous_term = 2, .membership = make_membership(voters, voters)}));
  TestReplica node({.epochs = epochs});
  node.become_leader();
  node.replica.on_heartbeat();
  EXPECT_TRUE(node.worker.take_messages<BoundRequest>().empty());

  node.sync_log();
  node.receive_message(
      1, FollowerStatus{.term = 3, .match_index = 7, .synced_index = 7, .identity = make_identity(101)});
  node.receive_message(2, FollowerStatus{.term = 3, .identity = make_identity(102)});
  node.replica.on_heartbeat();
  node.sync_log();
  EXPECT_EQ(node.replica.get_log().get_memberships().get_latest().voters, kListedVoters);
}

// Until the new voter has acknowledged an epoch or a release, it would look like a site that has lost data.
TEST(MovedSlot, ResetsTheCommonEnd) {
  VoterList voters = kListedVoters;
  voters[2].node = 900;
  std::vector<Epoch> epochs = make_default_epochs();
  epochs.push_back(make_epoch(
      6, 2, {.previous_term = 2, .common_end = {2, 4}, .membership = make_membership(voters, voters)}));
  TestReplica node({.epochs = epochs});
  node.become_leader();
  node.sync_log();
  node.receive_message(
      1, FollowerStatus{.term = 3, .match_index = 7, .synced_index = 7, .identity = make_identity(101)});
  node.receive_message(2, FollowerStatus{.term = 3, .identity = make_identity(102)});
  const EpochLog& log = node.replica.get_log();
  ASSERT_EQ(log.get_common_end(), (LogEnd{2, 4}));

  node.replica.on_heartbeat();
  node.sync_log();
  ASSERT_EQ(log.get_memberships().get_latest().voters, kListedVoters);
  EXPECT_EQ(log.get_common_end(), LogEnd());
}

TEST(RemovedArbiter, ReturnsItsSlotToTheAbsentCopy) {
  // Node 3 is the arbiter instead of node 2.
  VoterList voters = kListedVoters;
  voters[2].node = 3;
  Membership membership = make_membership(voters, voters);
  membership.displaced_voter = kListedVoters[2];
  std::vector<Epoch> epochs = make_default_epochs();
  epochs.push_back(make_epoch(6, 2, {.previous_term = 2, .membership = membership}));
  TestReplica node({.epochs = epochs});
  Topology topology = node.worker.topology;
  topology.nodes.push_back({"arbiter", 2, NodeMembership::kRemoved});
  node.worker.services.set_topology(topology);
  node.become_leader();

  node.sync_log();
  node.receive_message(
      1, FollowerStatus{.term = 3, .match_index = 7, .synced_index = 7, .identity = make_identity(101)});
  node.replica.on_heartbeat();
  node.sync_log();
  EXPECT_EQ(node.replica.get_log().get_memberships().get_latest().voters, kListedVoters);
}

class ArbiterBehindRelay : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.has_relays = true;
    spec.options.arbiter_delay = 500ms;
  }
};

// Oregon and Frankfurt could not elect a leader if the log of either had a joint membership with an arbiter.
TEST_F(ArbiterBehindRelay, GetsNoSlotFromALeaderThatCannotReplicate) {
  block_link(kVirginia, kOregon);
  isolate_node(kFrankfurt);
  run_for(5s);
  for (const NodeId node : {kTokyo, kSingapore})
    EXPECT_FALSE(cluster_->get_monitor().was_arbiter(node, kVirginia));
}

class ArbiterDelay : public Scenario {
 protected:
  // Returns the answer to a deposit after Virginia has rebooted, 3.5 s after Frankfurt has failed.
  std::string deposit_after_reboot(bool changes_leader) {
    get_node(kFrankfurt).crash_process();
    const Time reboot_time = environment_.get_time() + 3500ms;
    run_for(1800ms);
    if (changes_leader) move_leader(kVirginia, kOregon);
    run_for(reboot_time - environment_.get_time());
    get_node(kVirginia).cut_power();
    get_node(kVirginia).start_process();
    run_for(10s);
    return await_answer(submit_transaction(kOregon, {make_add(virginia_wallet_, 1)}));
  }
};

TEST_F(ArbiterDelay, CountsFromTheFailureOfTheCopy) {
  EXPECT_EQ(deposit_after_reboot(/*changes_leader=*/false), "committed");
}

TEST_F(ArbiterDelay, ContinuesAcrossAChangeOfLeader) {
  EXPECT_EQ(deposit_after_reboot(/*changes_leader=*/true), "committed");
  move_leader(kVirginia, kVirginia);
}

using HungDisk = Scenario;

TEST_F(HungDisk, CostsACopyItsVoteUntilItSyncsAgain) {
  get_node(kFrankfurt).set_disk_stalled(true);
  run_for(8s);
  EXPECT_THAT(get_leader_status(kVirginia).placement.voters, testing::Contains(kFrankfurt));
  run_for(5s);
  get_node(kOregon).cut_power();
  get_node(kOregon).start_process();
  run_for(5s);
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)})), "committed");
  get_node(kFrankfurt).set_disk_stalled(false);
  run_for(3s);
  EXPECT_THAT(get_leader_status(kVirginia).placement.voters, testing::Contains(kFrankfurt));
}

// The parameters are the node that is down, and the one that reboots.
class RebootBesideOutage : public Scenario, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.has_relays = true; }
};

TEST_P(RebootBesideOutage, ShardsConfirmSoonAfterTheStart) {
  const auto absent_node = static_cast<NodeId>(std::get<0>(GetParam()));
  const auto rebooted_node = static_cast<NodeId>((absent_node + std::get<1>(GetParam())) % kSiteCount);
  get_node(absent_node).crash_process();
  run_for(10s);
  get_node(rebooted_node).cut_power();
  run_for(3s);
  std::map<ShardId, size_t> epoch_counts;
  for (ShardId shard = 0; shard < kSiteCount; ++shard)
    epoch_counts[shard] = cluster_->get_monitor().get_last_synced_index(shard);
  get_node(rebooted_node).start_process();
  const Time start_time = environment_.get_time();
  wait_until([&] {
    std::erase_if(epoch_counts, [&](const auto& entry) {
      return cluster_->find_leader(entry.first) != kNoNode &&
             get_leader_status(entry.first).applied_index > entry.second;
    });
    return epoch_counts.empty();
  });
  EXPECT_LT(environment_.get_time() - start_time, 2s);
}

INSTANTIATE_TEST_SUITE_P(Sites, RebootBesideOutage,
                         testing::Combine(testing::Range(0, kSiteCount), testing::Range(1, kSiteCount)));

// Frankfurt is down, and Tokyo holds its slot in the shard of Virginia and Oregon.
class Arbiter : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.has_relays = true; }
  void SetUp() override {
    Scenario::SetUp();
    first_disk_ = get_node(kVirginia).get_disk();
    get_node(kFrankfurt).crash_process();
    run_for(7s);
    ASSERT_TRUE(cluster_->get_monitor().was_arbiter(kTokyo, kVirginia));
  }
  void reboot_node(NodeId node) {
    get_node(node).cut_power();
    get_node(node).start_process();
  }
  void expect_deposit_within(Duration timeout) {
    const Time start = environment_.get_time();
    EXPECT_EQ(execute_request(kSingapore, {make_add(virginia_wallet_, 1)}), "committed");
    EXPECT_LT(environment_.get_time() - start, timeout);
  }

  Disk first_disk_;
};

TEST_F(Arbiter, AdmitsARebootedLeaderAndThenARebootedFollower) {
  for (const NodeId node : {kVirginia, kOregon, kTokyo, kVirginia}) {
    reboot_node(node);
    expect_deposit_within(2s);
    run_for(3s);
  }
  EXPECT_EQ(read_values({virginia_wallet_}), "104");
}

TEST_F(Arbiter, StartDoesNotWaitForTheAbsentNode) {
  reboot_node(kVirginia);
  run_for(300ms);
  EXPECT_TRUE(get_node(kVirginia).has_workers());
}

TEST_F(Arbiter, AdmitsARestoredCopy) {
  expect_deposit_within(1s);
  get_node(kVirginia).replace_disk(first_disk_);
  reboot_node(kVirginia);
  expect_deposit_within(4s);
  EXPECT_EQ(read_values({virginia_wallet_}), "102");
}

TEST_F(Arbiter, IsUnanimousWithBothCopiesAfterAPowerLoss) {
  for (const NodeId node : {kVirginia, kOregon, kTokyo}) reboot_node(node);
  expect_deposit_within(5s);
}

// The arbiter's bound is before the common end of the three copies, which would look like a second loss.
TEST_F(Arbiter, CountsAsIntactBesideARestoredAndARebootedCopy) {
  get_node(kVirginia).replace_disk(first_disk_);
  get_node(kVirginia).start_process();
  reboot_node(kOregon);
  expect_deposit_within(6s);
}

TEST_F(Arbiter, ReplacesAFailedCopyWhenTheAbsentOneReturnsFromAReboot) {
  get_node(kOregon).crash_process();
  run_for(5s);
  reboot_node(kFrankfurt);
  expect_deposit_within(6s);
}

TEST_F(Arbiter, ReturnsTheSlotAtOnce) {
  get_node(kFrankfurt).start_process();
  run_for(2s);
  for (const NodeId node : {kOregon, kTokyo}) get_node(node).crash_process();
  expect_deposit_within(1s);
}

TEST_F(Arbiter, AbsentCopyReportsItsRecoveryFromAnEmptyDisk) {
  get_node(kFrankfurt).replace_disk({});
  heal_and_settle();
  EXPECT_EQ(get_node(kFrankfurt).get_counters().replicas_recovered, 3);
}

TEST_F(Arbiter, IsReplacedIfItFailsToo) {
  get_node(kTokyo).crash_process();
  run_for(7s);
  reboot_node(kVirginia);
  expect_deposit_within(3s);
}

// Known issue 221. The deposit should commit.
TEST_F(Arbiter, ExpectedFailureOfTwoCopiesWithoutTheArbiter) {
  for (const NodeId node : {kOregon, kTokyo}) get_node(node).crash_process();
  get_node(kFrankfurt).start_process();
  run_for(10s);
  EXPECT_THAT(await_answer(submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)})),
              StartsWith("aborted"));
}

TEST_F(Arbiter, IsNoCopy) {
  get_node(kOregon).crash_process();
  const auto sends = run_sends(
      10, 500ms, [&](int) { return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)}); });
  EXPECT_THAT(await_answers(sends), Each(Not(StartsWith("committed"))));
}

TEST_F(Arbiter, AbsentCopyStillRefusesADirectoryAsInitLeftIt) {
  get_node(kFrankfurt).replace_disk({IncarnationList::make_initial_list()});
  get_node(kFrankfurt).start_process();
  run_for(2s);
  EXPECT_THAT(get_node(kFrankfurt).get_process()->get_exit_reason(), StartsWith("the data directory is as"));
  get_node(kFrankfurt).replace_disk({});
}

}  // namespace
}  // namespace tideline::sim
