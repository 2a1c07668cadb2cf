// Moves of copies, and the releases that end them.
#include "replication/test_replica.h"
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAreArray;

TEST(Release, IsAnnouncedOnlyOnceItsEpochIsDurable) {
  TestReplica node;
  node.become_leader();
  node.sync_log();
  node.replica.on_heartbeat();
  EXPECT_EQ(node.worker.take_messages<LeaderStatus>().back().second.release_index, 0);

  node.receive_message(
      1, FollowerStatus{.term = 3, .match_index = 6, .synced_index = 6, .identity = make_identity(101)});
  node.sync_log();
  EXPECT_EQ(node.worker.take_messages<LeaderStatus>().back().second.release_index, 6);
}

TEST(Release, IsIgnoredByALaterLog) {
  TestReplica node;
  node.follow_leader(1, 2);
  EXPECT_FALSE(node.replica.accepts_release(1, {2, 4}));
  EXPECT_TRUE(node.replica.accepts_release(1, {2, 5}));
}

TEST(Release, IsIgnoredUntilTheHistoriesAreCompared) {
  TestReplica node;
  EXPECT_FALSE(node.replica.accepts_release(1, {3, 9}));
}

TEST(Release, EndsTheDataLossOfALearnerThatLeads) {
  const VoterList voters{{{3, 103}, {1, 101}, {2, 102}}};
  Membership membership = make_membership(voters, voters);
  membership.copies = {3, 1, 2, 0};
  std::vector<Epoch> epochs = make_default_epochs();
  epochs.push_back(make_epoch(6, 2, {.previous_term = 2, .membership = membership}));
  TestReplica node({.vote_state = {.term = 2, .data_loss = DataLoss::kLogLost}, .epochs = epochs});
  node.start_pre_vote();
  for (const bool is_pre_vote : {true, false}) {
    for (const NodeId voter : {1, 2}) node.receive_message(voter, make_grant(3, is_pre_vote, 100 + voter));
  }
  for (int count = 0; count < 2; ++count) node.sync_log();
  ASSERT_EQ(node.get_status().role, Role::kLeader);
  node.replica.on_heartbeat();
  EXPECT_TRUE(node.get_status().is_recovering);

  for (const NodeId voter : {1, 2}) {
    node.receive_message(
        voter, FollowerStatus{
                   .term = 3, .match_index = 7, .synced_index = 7, .identity = make_identity(100 + voter)});
  }
  node.sync_log();
  node.replica.on_heartbeat();
  EXPECT_FALSE(node.get_status().is_recovering);
}

TEST(PromisedBound, HoldsInAReplicaThatLacksItsEpochs) {
  for (const LogEnd bound : {LogEnd{2, 7}, LogEnd{2, 9}}) {
    TestReplica node({.vote_state = {.term = 2, .min_log_end = bound, .promised_end = {2, 7}}, .epochs = {}});
    EXPECT_FALSE(node.request_vote(1, make_vote_request(3, /*is_pre_vote=*/false, {2, 6})).is_granted);
    EXPECT_TRUE(node.request_vote(1, make_vote_request(3, /*is_pre_vote=*/false, {2, 7})).is_granted);
  }
}

// Each site has a second node, without copies.
class Move : public Scenario {
 protected:
  static constexpr NodeId kSecondVirginia = kSiteCount + kVirginia;
  static constexpr NodeId kSecondOregon = kSiteCount + kOregon;

  void configure_cluster(ClusterSpec& spec) override {
    const ClusterSpec larger = make_cluster_spec(kSiteCount, 2, kSiteCount);
    spec.topology.nodes = larger.topology.nodes;
    spec.round_trips = larger.round_trips;
    spec.worker_counts = larger.worker_counts;
    spec.has_relays = true;
    spec.disk.catch_up_timeout = 30s;
  }
  PlacementStatus get_placement() {
    return cluster_->find_leader(kVirginia) == kNoNode ? PlacementStatus()
                                                       : get_leader_status(kVirginia).placement;
  }
  bool has_copy(NodeId node) { return get_node(node).get_disk().has_replica(kVirginia); }
  void await_placement(const ReplicaNodes& replicas) {
    const uint64_t version = cluster_->get_topology().shards[kVirginia].placement_version;
    wait_until([&] { return get_placement().is_settled && get_placement().version == version; });
    EXPECT_THAT(get_placement().copies, UnorderedElementsAreArray(replicas));
  }
  void move_copies(const ReplicaNodes& replicas) {
    cluster_->set_replicas(kVirginia, replicas);
    await_placement(replicas);
  }
  // Returns the link fault that keeps the learner Tokyo from catching up.
  LinkFaultId start_stalled_move() {
    const LinkFaultId fault = add_link_fault({.receivers = {kTokyo}, .lane = Lane::kBulk, .loss_rate = 1});
    cluster_->set_replicas(kVirginia, {kVirginia, kOregon, kTokyo});
    wait_until([&] { return has_copy(kTokyo); });
    run_for(1s);
    EXPECT_THAT(get_placement().copies, ElementsAre(kVirginia, kOregon, kFrankfurt, kTokyo));
    return fault;
  }
  void deposit_one() {
    EXPECT_EQ(execute_request(kSecondOregon, {make_add(virginia_wallet_, 1)}), "committed");
  }
  VoteState get_vote_state(NodeId node) { return get_node(node).get_disk().shards.at(kVirginia).vote_state; }
};

TEST_F(Move, ReplacesAFollowerWithoutAnElection) {
  start_checked_load();
  const Term term = get_leader_status(kVirginia).term;
  move_copies({kVirginia, kOregon, kTokyo});
  wait_until([&] { return !has_copy(kFrankfurt); });
  EXPECT_EQ(get_leader_status(kVirginia).term, term);
  EXPECT_EQ(get_counters().copies_moved, 1);
}

TEST_F(Move, IsRepeatedOnADiskThatIsRestoredFromBeforeIt) {
  const Disk backup = get_node(kTokyo).get_disk();
  get_node(kTokyo).cut_power();
  get_node(kTokyo).start_process();
  run_for(2s);
  move_copies({kVirginia, kOregon, kTokyo});
  run_for(2s);
  get_node(kTokyo).replace_disk(backup);
  get_node(kTokyo).start_process();
  run_for(5s);
  ASSERT_EQ(get_node(kTokyo).get_process()->get_exit_reason(), "");
  get_node(kOregon).crash_process();
  deposit_one();
}

TEST_F(Move, ReturnsToADiskThatIsRestoredFromWhileItWasAway) {
  move_copies({kVirginia, kOregon, kTokyo});
  wait_until([&] { return !has_copy(kFrankfurt); });
  const Disk backup = get_node(kFrankfurt).get_disk();
  get_node(kFrankfurt).cut_power();
  get_node(kFrankfurt).start_process();
  run_for(2s);
  move_copies({kVirginia, kOregon, kFrankfurt});
  run_for(2s);
  get_node(kFrankfurt).replace_disk(backup);
  get_node(kFrankfurt).start_process();
  run_for(5s);
  ASSERT_EQ(get_node(kFrankfurt).get_process()->get_exit_reason(), "");
  get_node(kOregon).crash_process();
  deposit_one();
}

TEST_F(Move, OfTheHomeCopyTakesOneHandoverAndAbortsNothing) {
  const Counters before = get_counters();
  cluster_->set_replicas(kVirginia, {kSecondVirginia, kOregon, kFrankfurt});
  const std::vector<SendHandle> sends = run_sends(400, 10ms, [&](int /*index*/) {
    return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1), make_add(oregon_wallet_, -1)});
  });
  EXPECT_THAT(await_answers(sends), Each("committed"));
  EXPECT_LT(get_max_latency(sends), 350ms);
  EXPECT_EQ(cluster_->find_leader(kVirginia), kSecondVirginia);
  EXPECT_EQ(get_counters().handovers - before.handovers, 1);
  EXPECT_EQ(get_counters().elections, before.elections);
  wait_until([&] { return !has_copy(kVirginia); });
}

TEST_F(Move, ReplacesAllCopiesAndReturns) {
  start_checked_load();
  move_copies({kTokyo, kSecondVirginia, kSecondOregon});
  deposit_one();
  move_copies({kVirginia, kOregon, kFrankfurt});
  EXPECT_EQ(read_values({virginia_wallet_}), "101");
}

TEST_F(Move, IsUndoneWhenTheTopologyCancelsIt) {
  start_stalled_move();
  EXPECT_TRUE(get_status(kTokyo, kVirginia).is_learner);
  move_copies({kVirginia, kOregon, kFrankfurt});
  wait_until([&] { return !has_copy(kTokyo); });
  EXPECT_EQ(get_counters().copies_moved, 0);
}

TEST_F(Move, RefusesWritesForAFullOutgoingCopyButNotForAFullLearner) {
  start_stalled_move();
  cluster_->set_disk_space(kTokyo, DiskSpace::kLow);
  run_for(1s);
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)})), "committed");
  cluster_->set_disk_space(kFrankfurt, DiskSpace::kLow);
  run_for(1s);
  EXPECT_THAT(await_answer(submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)})),
              StartsWith("aborted"));
}

TEST_F(Move, ContinuesUnderTheNextLeader) {
  const LinkFaultId fault = start_stalled_move();
  get_node(kVirginia).crash_process();
  wait_for_new_leader(kVirginia, kVirginia);
  remove_link_fault(fault);
  await_placement({kVirginia, kOregon, kTokyo});
  deposit_one();
}

TEST_F(Move, LeaderThatReachesOnlyALearnerAtItsOwnSiteStepsDown) {
  cluster_->set_replicas(kVirginia, {kSecondVirginia, kOregon, kFrankfurt});
  wait_until([&] { return cluster_->find_leader(kVirginia) == kSecondVirginia; });
  add_link_fault({.senders = {kOregon, kFrankfurt}, .receivers = {kSecondVirginia}, .loss_rate = 1});
  run_for(10s);
  EXPECT_THAT(cluster_->find_leader(kVirginia), AnyOf(kOregon, kFrankfurt));
  deposit_one();
}

TEST_F(Move, LeaderThatReachesOnlyItsLearnerInBothDirectionsStepsDown) {
  cluster_->set_replicas(kVirginia, {kVirginia, kOregon, kTokyo});
  wait_until([&] { return get_placement().copies.size() > kReplicaCount; });
  // The learner relays to neither follower.
  for (NodeId node = 0; node < 2 * kSiteCount; ++node) {
    if (node == kVirginia || node == kTokyo) continue;
    node == kOregon ? block_link(kVirginia, node) : block_link(node, kVirginia);
    if (node == kOregon || node == kFrankfurt) block_link(node, kTokyo);
  }
  wait_for_new_leader(kVirginia, kVirginia);
  deposit_one();
}

TEST_F(Move, OutgoingLeaderStaysWhileNoOtherCopyReachesASecondOne) {
  for (const NodeId node : {kOregon, kFrankfurt}) block_link(kSecondVirginia, node);
  block_link(kOregon, kFrankfurt);
  cluster_->set_replicas(kVirginia, {kSecondVirginia, kOregon, kFrankfurt});
  wait_until([&] { return get_counters().copies_moved == 1; });
  const Term term = get_leader_status(kVirginia).term;
  run_for(10s);
  ASSERT_EQ(cluster_->find_leader(kVirginia), kVirginia);
  EXPECT_EQ(get_leader_status(kVirginia).term, term);
  deposit_one();
}

TEST_F(Move, RepairsAShardThatHasOneCopyAndAnArbiter) {
  get_node(kFrankfurt).crash_process();
  run_for(7s);
  get_node(kOregon).crash_process();
  run_for(5s);
  move_copies({kVirginia, kTokyo, kSingapore});
  deposit_one();
}

// Voters need different sites, so the arbiter has to give way, whether or not it is the target.
TEST_F(Move, EndsAtTheSiteOfTheArbiter) {
  start_checked_load();
  get_node(kFrankfurt).crash_process();
  for (const bool is_target_the_arbiter : {true, false}) {
    run_for(8s);
    const PlacementStatus placement = get_placement();
    const auto arbiter = std::ranges::find_if(
        placement.voters, [&](NodeId node) { return std::ranges::count(placement.copies, node) == 0; });
    ASSERT_NE(arbiter, placement.voters.end());
    const NodeId target = (*arbiter + (is_target_the_arbiter ? 0 : kSiteCount)) % (2 * kSiteCount);
    move_copies({kVirginia, target, kFrankfurt});
    deposit_one();
  }
  run_for(8s);
  EXPECT_THAT(get_placement().voters, Not(testing::Contains(kFrankfurt)));
}

TEST_F(Move, ReleasesACopyThatWasDownMeanwhile) {
  get_node(kFrankfurt).crash_process();
  move_copies({kVirginia, kOregon, kTokyo});
  const ReplicaStatus moved = get_leader_status(kVirginia);
  move_copies({kSecondVirginia, kSecondOregon, kTokyo});
  get_node(kFrankfurt).start_process();
  wait_until([&] { return !has_copy(kFrankfurt); });
  EXPECT_GT(get_vote_state(kFrankfurt).min_log_end, (LogEnd{moved.term, moved.last_index}));
}

// A snapshot that another follower sends can arrive after the removal, and include it.
TEST_F(Move, ReleasesACopyWhoseLogHasPassedItsRemoval) {
  move_copies({kVirginia, kOregon, kTokyo});
  wait_until([&] { return !has_copy(kFrankfurt); });
  deposit_one();
  run_for(1s);
  Disk disk = get_node(kFrankfurt).get_disk();
  const VoteState vote_state = disk.shards.at(kVirginia).vote_state;
  disk.shards[kVirginia] = get_node(kOregon).get_disk().shards.at(kVirginia);
  disk.shards[kVirginia].vote_state = vote_state;
  disk.set_has_replica(kVirginia, true);
  ASSERT_GT(disk.shards[kVirginia].log_end, vote_state.min_log_end);
  get_node(kFrankfurt).replace_disk(disk);
  get_node(kFrankfurt).start_process();
  wait_until([&] { return !has_copy(kFrankfurt); });
}

// Each of the three disks that the first membership names is faulty in turn.
TEST_F(Move, FormerCopiesElectNoRestoredLog) {
  const Disk backup = get_node(kVirginia).get_disk();
  move_copies({kVirginia, kTokyo, kSingapore});
  deposit_one();
  for (const NodeId node : {kOregon, kFrankfurt}) {
    get_node(node).replace_disk({});
    get_node(node).start_process();
    run_for(5s);
    EXPECT_GT(get_vote_state(node).min_log_end, backup.shards.at(kVirginia).log_end);
    EXPECT_EQ(get_vote_state(node).data_loss, DataLoss::kNone);
  }
  for (SimulatedNode& node : cluster_->get_nodes()) node.cut_power();
  get_node(kVirginia).replace_disk(backup);
  for (const NodeId node : {kVirginia, kOregon, kFrankfurt}) get_node(node).start_process();
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(kVirginia), kNoNode);
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_}), "101");
}

}  // namespace
}  // namespace tideline::sim
