// How fast the shards of a failed node move, where they go, and how they return.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class FastFailover : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.has_relays = true; }

  // Writes to `shard` through `gateway` every 5 ms. Returns the time until the first write is confirmed.
  Duration measure_outage(ShardId shard, NodeId gateway) {
    const Time start = environment_.get_time();
    const auto sends = run_sends(
        200, 5ms, [&](int) { return submit_transaction(gateway, {make_add(make_key(shard, "probe"), 1)}); });
    Duration outage = Duration::max();
    for (const SendHandle& send : sends) {
      if (await_answer(send) == "committed")
        outage = std::min(outage, send->submission_time + send->final->latency - start);
    }
    return outage;
  }
};

class FastFailoverOfSite : public FastFailover, public testing::WithParamInterface<Site> {};

// The physical minimum is the timeout, the leader's last datagram, the vote, and one round trip.
TEST_P(FastFailoverOfSite, ShardConfirmsAgainOneTripAroundItsSitesAfterTheTimeout) {
  const Site leader = GetParam();
  const auto& replicas = cluster_->get_topology().shards[leader].replicas;
  const auto& round_trips = cluster_->get_spec().round_trips;
  get_node(leader).crash_process();
  EXPECT_LE(measure_outage(leader, replicas[2]),
            260ms + round_trips[leader][replicas[2]] / 2 + round_trips[replicas[1]][replicas[2]] * 3 / 2);
}

// The failed shard is the decider of some attempts and a participant of others, at every step of each.
TEST_P(FastFailoverOfSite, WritesOnThreeShardsEndSoonAfterTheFailover) {
  const Site victim = GetParam();
  const auto submit_write = [&](int index) {
    const int offset = index % 4;
    const auto origin = static_cast<Site>((victim + 1 + offset) % kSiteCount);
    const auto third = static_cast<Site>((victim + 1 + (offset + 1 + index / 4 % 3) % 4) % kSiteCount);
    const std::string name = fmt::format("wallet-{}", index);
    return submit_transaction(origin,
                              {make_add(make_key(origin, name), 1), make_add(make_key(victim, name), 1),
                               make_add(make_key(third, name), 1)});
  };
  const auto sends = run_sends(600, 2ms, [&](int index) {
    if (index == 300) get_node(victim).crash_process();
    return submit_write(index);
  });
  await_answers(sends);
  for (const SendHandle& send : sends) EXPECT_LE(send->final->latency, 1200ms);
}

INSTANTIATE_TEST_SUITE_P(EverySite, FastFailoverOfSite,
                         testing::Values(kVirginia, kOregon, kFrankfurt, kTokyo, kSingapore));

class FailoverWithRetainedLog : public FastFailoverOfSite {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.disk.retained_epoch_count = 1000; }
};

TEST_P(FailoverWithRetainedLog, SuccessorNeedsNoFurtherRoundTripIfTheVoterLacksEpochs) {
  const Site leader = GetParam();
  const auto& replicas = cluster_->get_topology().shards[leader].replicas;
  const auto& round_trips = cluster_->get_spec().round_trips;
  add_link_fault(
      {.senders = {leader}, .receivers = {replicas[2]}, .lane = Lane::kReplication, .loss_rate = 1});
  ASSERT_EQ(execute_request(leader, {make_add(make_key(leader, "last"), 1)}), "committed");
  get_node(leader).crash_process();
  EXPECT_LE(measure_outage(leader, replicas[1]),
            260ms + round_trips[leader][replicas[2]] / 2 + round_trips[replicas[1]][replicas[2]] * 3 / 2);
  EXPECT_EQ(cluster_->find_leader(leader), replicas[1]);
}

INSTANTIATE_TEST_SUITE_P(EverySite, FailoverWithRetainedLog,
                         testing::Values(kVirginia, kOregon, kFrankfurt, kTokyo, kSingapore));

TEST_F(FastFailover, SendsAfterTheSuspicionAreNotLost) {
  get_node(kVirginia).crash_process();
  run_for(150ms);
  const auto sends = run_sends(
      100, 5ms, [&](int) { return submit_transaction(kFrankfurt, {make_add(virginia_wallet_, 1)}); });
  EXPECT_THAT(await_answers(sends), Each("committed"));
}

// The successor, the other follower and a node without a copy each learn of the failover differently.
TEST_F(FastFailover, SendThatReachesTheFailedNodeEndsWhenItHasASuccessor) {
  get_node(kVirginia).crash_process();
  std::vector<SendHandle> sends;
  for (const Site gateway : {kOregon, kFrankfurt, kTokyo})
    sends.push_back(submit_transaction(gateway, {make_add(virginia_wallet_, 1)}));
  EXPECT_THAT(await_answers(sends), Each("unknown"));
  for (const SendHandle& send : sends) EXPECT_LE(send->final->latency, 450ms);
}

TEST_F(FastFailover, PausesBelowTheTimeoutCauseNoElectionAndLengthenIt) {
  const Counters before = get_counters();
  for (const Duration pause : {200ms, 300ms}) {
    get_node(kVirginia).set_paused(true);
    run_for(pause);
    get_node(kVirginia).set_paused(false);
    run_for(2s);
  }
  EXPECT_EQ(get_counters().elections, before.elections);
}

TEST_F(FastFailover, PauseOfAllNodesCausesNoElection) {
  const Counters before = get_counters();
  for (SimulatedNode& node : cluster_->get_nodes()) node.set_paused(true);
  run_for(300ms);
  for (SimulatedNode& node : cluster_->get_nodes()) node.set_paused(false);
  run_for(2s);
  EXPECT_EQ(get_counters().elections, before.elections);
}

TEST_F(FastFailover, OutageOfTheWholeNetworkCausesNoElection) {
  const Counters before = get_counters();
  const LinkFaultId fault = add_link_fault({.loss_rate = 1});
  run_for(280ms);
  remove_link_fault(fault);
  run_for(2s);
  EXPECT_EQ(get_counters().elections, before.elections);
}

// Virginia is the home of the shards 0, 5, 10 and 15.
class NodeWithFourShards : public FastFailover {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec = make_cluster_spec(kSiteCount, /*nodes_per_site=*/1, /*shard_count=*/4 * kSiteCount);
    spec.options.leader_probation = ProtocolOptions().leader_probation;
    spec.disk.retained_epoch_count = 1000;
  }

  std::ptrdiff_t count_shards(NodeId leader) const {
    return std::ranges::count(kShards, leader, [&](ShardId shard) { return cluster_->find_leader(shard); });
  }
  void restart_after(Duration downtime) {
    get_node(kVirginia).crash_process();
    run_for(downtime);
    get_node(kVirginia).start_process();
  }

  static constexpr std::array<ShardId, 4> kShards = {0, 5, 10, 15};
};

TEST_F(NodeWithFourShards, BothFollowersTakeOverEvenIfOneLacksTheLastEpochs) {
  add_link_fault(
      {.senders = {kVirginia}, .receivers = {kFrankfurt}, .lane = Lane::kReplication, .loss_rate = 1});
  for (const ShardId shard : kShards)
    ASSERT_EQ(execute_request(kVirginia, {make_add(make_key(shard, "last"), 1)}), "committed");
  const Counters before = get_counters();
  get_node(kVirginia).crash_process();
  run_for(400ms);
  EXPECT_EQ(count_shards(kOregon), 2);
  EXPECT_EQ(count_shards(kFrankfurt), 2);
  EXPECT_EQ(get_counters().elections, before.elections + kShards.size());
  for (const ShardId shard : kShards) EXPECT_EQ(read_values({make_key(shard, "last")}), "1");
}

TEST_F(NodeWithFourShards, FollowerThatLacksTooManyBytesLeavesAllShardsToTheOther) {
  add_link_fault(
      {.senders = {kVirginia}, .receivers = {kFrankfurt}, .lane = Lane::kReplication, .loss_rate = 1});
  std::string value;
  for (int count = 0; count < 30; ++count) {
    for (value.clear(); value.size() < 60'000;) value += encode(environment_.random.draw_bits());
    for (const ShardId shard : kShards)
      submit_transaction(kVirginia, {make_put(make_key(shard, "large"), value)});
    run_for(5ms);
  }
  // The statuses no longer show this load, and Oregon has applied its epochs.
  run_for(6s);
  const Counters before = get_counters();
  get_node(kVirginia).crash_process();
  run_for(450ms);
  EXPECT_EQ(count_shards(kOregon), 4);
  EXPECT_EQ(get_counters().elections, before.elections + kShards.size());
}

TEST_F(NodeWithFourShards, BusyShardGetsAFollowerToItself) {
  run_sends(400, 5ms, [&](int) {
    std::string value;
    while (value.size() < 1000) value += std::to_string(environment_.random.draw_bits());
    return submit_transaction(kVirginia, {make_put(make_key(10, "large"), value)});
  });
  get_node(kVirginia).crash_process();
  run_for(1s);
  EXPECT_EQ(cluster_->find_leader(10), kOregon);
  EXPECT_EQ(count_shards(kFrankfurt), 3);
}

TEST_F(NodeWithFourShards, PlannedStopUsesBothFollowers) {
  get_node(kVirginia).begin_shutdown();
  wait_until([&] { return !get_node(kVirginia).is_running(); });
  EXPECT_EQ(count_shards(kOregon), 2);
  EXPECT_EQ(count_shards(kFrankfurt), 2);
}

TEST_F(NodeWithFourShards, StarvedNodeUsesBothFollowers) {
  for (Duration elapsed{0}; elapsed < 4s; elapsed += 170ms) {
    get_node(kVirginia).set_paused(true);
    run_for(165ms);
    get_node(kVirginia).set_paused(false);
    run_for(5ms);
  }
  EXPECT_EQ(count_shards(kOregon), 2);
  EXPECT_EQ(count_shards(kFrankfurt), 2);
}

TEST_F(NodeWithFourShards, ShardsReturnOneAtATime) {
  restart_after(2s);
  wait_until([&] { return count_shards(kVirginia) > 0; });
  for (const int count : {1, 2, 3}) {
    run_for(100ms);
    EXPECT_EQ(count_shards(kVirginia), count);
    wait_until([&] { return count_shards(kVirginia) > count; }, 1s);
  }
}

TEST_F(NodeWithFourShards, OnlyTheFirstTwoCrashesOfAFlappingNodeInterruptItsShards) {
  for (const int expected_count : {4, 0, 0, 0}) {
    restart_after(2s);
    run_for(18s);
    EXPECT_EQ(count_shards(kVirginia), expected_count);
  }
  run_for(20s);
  EXPECT_EQ(count_shards(kVirginia), 4);

  restart_after(2s);
  run_for(55s);
  EXPECT_EQ(count_shards(kVirginia), 0);
  run_for(15s);
  EXPECT_EQ(count_shards(kVirginia), 4);
}

TEST_F(NodeWithFourShards, CrashesCauseProbationEvenIfTheRestartsAreImmediate) {
  restart_after(10ms);
  run_for(8s);
  EXPECT_EQ(count_shards(kVirginia), 4);
  restart_after(10ms);
  run_for(20s);
  EXPECT_EQ(count_shards(kVirginia), 0);
  wait_until([&] { return count_shards(kVirginia) == 4; });
}

TEST_F(NodeWithFourShards, PlannedRestartsAndOutagesOfThePeersOwnNetworkCauseNoProbation) {
  for (int count = 0; count < 3; ++count) {
    const LinkFaultId fault = add_link_fault({.loss_rate = 1});
    run_for(1500ms);
    remove_link_fault(fault);
    run_for(8s);
    get_node(kVirginia).begin_shutdown();
    wait_until([&] { return !get_node(kVirginia).is_running(); });
    restart_after(2s);
    run_for(8s);
    EXPECT_EQ(count_shards(kVirginia), 4);
  }
}

TEST_F(NodeWithFourShards, NodeOnProbationIsNoSuccessorWhileAnotherCanLead) {
  for (int count = 0; count < 2; ++count) {
    restart_after(2s);
    run_for(8s);
  }
  get_node(kOregon).crash_process();
  run_for(1s);
  EXPECT_EQ(cluster_->find_leader(kOregon), kTokyo);
  EXPECT_EQ(count_shards(kFrankfurt), 4);
}

}  // namespace
}  // namespace tideline::sim
