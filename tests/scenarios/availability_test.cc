// Latency, leadership and failover, in simulated time.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class Availability : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.has_relays = true; }

  // Submits 200 transfers per second between all pairs of shards, through the gateways `gateways`.
  std::vector<SendHandle> run_transfers(Duration duration, const std::vector<NodeId>& gateways) {
    return run_sends(static_cast<int>(duration / 5ms), 5ms, [&](int index) {
      const Key payer = make_key(index % kSiteCount, fmt::format("payer{}", index));
      const Key payee = make_key(index / kSiteCount % kSiteCount, "payee");
      return submit_transaction(gateways[index / 25 % gateways.size()],
                                {make_add(payer, -1), make_add(payee, 1)});
    });
  }

  // Returns the time from now until the first confirmation of a write to `shard` through `gateway`.
  Duration measure_outage(ShardId shard, NodeId gateway) {
    const Time start = environment_.get_time();
    const auto sends = run_sends(
        150, 20ms, [&](int) { return submit_transaction(gateway, {make_add(make_key(shard, "probe"), 1)}); });
    Duration outage = Duration::max();
    for (const SendHandle& send : sends) {
      if (await_answer(send) == "committed")
        outage = std::min(outage, send->submission_time + send->final->latency - start);
    }
    return outage;
  }

  const std::vector<NodeId> all_nodes_ = {kVirginia, kOregon, kFrankfurt, kTokyo, kSingapore};
};

TEST_F(Availability, HealthyClusterHoldsNoElectionsAndAbortsNothing) {
  const Counters before = get_counters();
  EXPECT_THAT(await_answers(run_transfers(10s, all_nodes_)), Each("committed"));
  run_for(20s);
  EXPECT_EQ(get_counters().pre_votes, before.pre_votes);
  EXPECT_EQ(get_counters().elections, before.elections);
  EXPECT_EQ(get_counters().handovers, before.handovers);
}

TEST_F(Availability, LocalWriteConfirmsInOneRoundTripToTheNearestFollower) {
  const SendHandle send = submit_transaction(kVirginia, {make_debit(virginia_wallet_, 1)});
  ASSERT_EQ(await_answer(send), "committed");
  EXPECT_LT(send->provisional.value().latency, 3ms);
  EXPECT_GE(send->final->latency, 70ms);
  EXPECT_LT(send->final->latency, 75ms);
}

TEST_F(Availability, TwoRegionTransferConfirmsInOneRoundTrip) {
  // The lower bound for each payee: the round trip to its leader, or the path back through its follower.
  for (const auto& [payee, lower_bound] : {std::pair{oregon_wallet_, 70ms},
                                           {frankfurt_wallet_, 90ms},
                                           {tokyo_wallet_, 160ms},
                                           {singapore_wallet_, 220ms}}) {
    const SendHandle send = submit_transaction(kVirginia, make_transfer(virginia_wallet_, payee, 1));
    ASSERT_EQ(await_answer(send), "committed");
    EXPECT_LT(send->provisional.value().latency, 3ms) << payee.partition;
    EXPECT_LT(send->final->latency, lower_bound + 6ms) << payee.partition;
  }
}

class Failover : public Availability, public ::testing::WithParamInterface<Site> {};

TEST_P(Failover, ShardConfirmsAgainWithinOneAndAHalfSecondsOfItsLeadersCrash) {
  const Site leader = GetParam();
  get_node(leader).crash_process();
  EXPECT_LE(measure_outage(leader, cluster_->get_topology().shards[leader].replicas[1]), 1500ms);
}

TEST_P(Failover, LeaderReturnsHomeWithoutAnyAbort) {
  const Site home = GetParam();
  get_node(home).crash_process();
  run_for(3s);
  std::vector<NodeId> gateways = all_nodes_;
  std::erase(gateways, home);
  schedule_task(1s, [&] { get_node(home).start_process(); });
  const auto sends = run_transfers(10s, gateways);
  EXPECT_EQ(cluster_->find_leader(home), home);
  EXPECT_THAT(await_answers(sends), Each("committed"));
}

TEST_P(Failover, PlannedStopAbortsNothing) {
  const NodeId stopped_node = GetParam();
  const uint64_t election_count = get_counters().elections;
  std::vector<NodeId> gateways = all_nodes_;
  std::erase(gateways, stopped_node);
  schedule_task(1s, [&] { get_node(stopped_node).begin_shutdown(); });
  const auto sends = run_transfers(4s, gateways);
  EXPECT_FALSE(get_node(stopped_node).is_running());
  EXPECT_THAT(await_answers(sends), Each("committed"));
  EXPECT_EQ(get_counters().elections, election_count);
}

INSTANTIATE_TEST_SUITE_P(EverySite, Failover,
                         ::testing::Values(kVirginia, kOregon, kFrankfurt, kTokyo, kSingapore));

TEST_F(Availability, MovedLeaderStaysUntilItIsMovedAgain) {
  cluster_->request_leader_move(kVirginia, kFrankfurt);
  EXPECT_THAT(await_answers(run_transfers(10s, all_nodes_)), Each("committed"));
  EXPECT_EQ(cluster_->find_leader(kVirginia), kFrankfurt);
  cluster_->request_leader_move(kVirginia, kVirginia);
}

TEST_F(Availability, MoveRequestCancelsAnEarlierOneThatIsInProgress) {
  const Term term = get_leader_status(kVirginia).term;
  const uint64_t handover_count = get_counters().handovers;
  cluster_->request_leader_move(kVirginia, kFrankfurt);
  wait_until([&] { return get_counters().handovers > handover_count; });
  cluster_->request_leader_move(kVirginia, kVirginia);
  EXPECT_THAT(await_answers(run_transfers(5s, all_nodes_)), Each("committed"));
  EXPECT_EQ(cluster_->find_leader(kVirginia), kVirginia);
  EXPECT_EQ(get_leader_status(kVirginia).term, term);
}

// Random runs ask every moved shard home, so they cannot show this.
TEST_F(Availability, MovedShardReturnsHomeByItselfAfterItsLeaderFails) {
  move_leader(kVirginia, kFrankfurt);
  get_node(kFrankfurt).crash_process();
  wait_for_new_leader(kVirginia, kFrankfurt);
  heal_and_settle();
  EXPECT_EQ(cluster_->find_leader(kVirginia), kVirginia);
}

struct PartitionCase {
  const char* name;
  LinkFault fault;
  bool is_flapping = false;
};

void PrintTo(const PartitionCase& partition, std::ostream* output) { *output << partition.name; }

class PartialPartition : public Availability, public ::testing::WithParamInterface<PartitionCase> {};

TEST_P(PartialPartition, ConnectedMajorityKeepsConfirming) {
  LinkFault fault = GetParam().fault;
  fault.loss_rate = 1;
  for (Duration start{0}; start < 15s; start += 1500ms) {
    schedule_task(start, [this, fault] {
      const LinkFaultId id = add_link_fault(fault);
      schedule_task(GetParam().is_flapping ? 900ms : 1501ms, [this, id] { remove_link_fault(id); });
    });
  }
  run_for(3s);
  const Term term = get_leader_status(kVirginia).term;
  const auto writes = run_sends(
      500, 20ms, [&](int) { return submit_transaction(kFrankfurt, {make_add(virginia_wallet_, 1)}); });
  EXPECT_THAT(await_answers(writes), Each("committed"));
  EXPECT_EQ(get_leader_status(kVirginia).term, term);
}

INSTANTIATE_TEST_SUITE_P(LeaderAndOneFollower, PartialPartition,
                         ::testing::Values(PartitionCase{"BothDirections", {{kVirginia}, {kOregon}, true}},
                                           PartitionCase{"FromLeader", {{kVirginia}, {kOregon}}},
                                           PartitionCase{"ToLeader", {{kOregon}, {kVirginia}}},
                                           PartitionCase{"Flapping", {{kVirginia}, {kOregon}, true}, true}));

TEST_F(Availability, TransfersBetweenLeadersWithoutALinkAreRelayed) {
  add_link_fault({.senders = {kVirginia}, .receivers = {kTokyo}, .is_bidirectional = true, .loss_rate = 1});
  run_for(1500ms);
  const Counters before = get_counters();
  const auto transfers = run_transfers(2s, all_nodes_);
  EXPECT_THAT(await_answers(transfers), Each("committed"));
  // Virginia and Tokyo are 170 ms apart through Oregon.
  EXPECT_LT(get_max_latency(transfers), 500ms);
  EXPECT_EQ(get_counters().pre_votes, before.pre_votes);
}

class StarvedNodes : public Availability {
 protected:
  // For 5 s, `node` runs for 5 ms of every 170 ms, which is often enough to prevent an election.
  void starve_node(NodeId node) {
    for (Duration start{0}; start < 5s; start += 170ms) {
      schedule_task(start, [this, node] { get_node(node).set_paused(true); });
      schedule_task(start + 165ms, [this, node] { get_node(node).set_paused(false); });
    }
  }
};

TEST_F(StarvedNodes, LeaderMovesToAFasterFollowerUntilItsNodeRecovers) {
  const Counters before = get_counters();
  starve_node(kVirginia);
  run_for(5s);
  EXPECT_NE(cluster_->find_leader(kVirginia), kVirginia);
  run_for(8s);
  EXPECT_EQ(cluster_->find_leader(kVirginia), kVirginia);
  EXPECT_EQ(get_counters().handovers, before.handovers + 2);
  EXPECT_EQ(get_counters().elections, before.elections);
}

class PausesWithTheHeartbeatPeriod : public Availability, public testing::WithParamInterface<int> {};

TEST_P(PausesWithTheHeartbeatPeriod, MoveTheLeaderOfABusyNodeWhateverTheirPhase) {
  run_for(GetParam() * 1ms);
  for (Duration start{0}; start < 5s; start += 100ms) {
    schedule_task(start, [this] { get_node(kVirginia).set_paused(true); });
    schedule_task(start + 90ms, [this] { get_node(kVirginia).set_paused(false); });
  }
  run_sends(1000, 5ms, [&](int) { return submit_transaction(kOregon, {make_add(virginia_wallet_, 1)}); });
  EXPECT_NE(cluster_->find_leader(kVirginia), kVirginia);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, PausesWithTheHeartbeatPeriod, testing::Range(0, 100, 20));

TEST_F(StarvedNodes, LeaderReturnsLessOftenToANodeThatIsSlowOnlyWhileItLeads) {
  const Counters before = get_counters();
  for (Duration elapsed{0}; elapsed < 120s; elapsed += 170ms) {
    get_node(kVirginia).set_paused(cluster_->find_leader(kVirginia) == kVirginia);
    run_for(165ms);
    get_node(kVirginia).set_paused(false);
    run_for(5ms);
  }
  // It leaves five times, for 4, 8, 16, 32 and 64 s.
  EXPECT_EQ(get_counters().handovers, before.handovers + 9);
}

TEST_F(StarvedNodes, LeaderOnABusyNodeDoesNotReturnToAStarvedHome) {
  const Counters before = get_counters();
  starve_node(kVirginia);
  run_for(5s);
  const NodeId leader = cluster_->find_leader(kVirginia);
  ASSERT_NE(leader, kVirginia);
  for (int round = 0; round < 3; ++round) {
    starve_node(kVirginia);
    for (Duration elapsed{0}; elapsed < 5s; elapsed += 37ms) {
      get_node(leader).set_paused(true);
      run_for(35ms);
      get_node(leader).set_paused(false);
      run_for(2ms);
    }
  }
  EXPECT_EQ(get_counters().handovers, before.handovers + 1);
  run_for(8s);
  EXPECT_EQ(cluster_->find_leader(kVirginia), kVirginia);
}

TEST_F(StarvedNodes, LeaderMovesAlthoughItsDelayFallsJustBelowTheLimit) {
  const auto is_late = [&] {
    const WorkerStatus status = get_node(kVirginia).get_worker_statuses().front();
    return std::ranges::count(status.replicas, Impairment::kWorkerLate, &ReplicaStatus::impairment) > 0;
  };
  for (int count = 0; count < 100 && !is_late(); ++count) {
    get_node(kVirginia).set_paused(true);
    run_for(110ms);
    get_node(kVirginia).set_paused(false);
    run_for(5ms);
  }
  ASSERT_TRUE(is_late());
  run_for(1500ms);
  EXPECT_NE(cluster_->find_leader(kVirginia), kVirginia);
  run_for(8s);
}

TEST_F(StarvedNodes, NoLeaderMovesIfAllAreEquallySlow) {
  const Counters before = get_counters();
  for (const NodeId node : all_nodes_) starve_node(node);
  run_for(10s);
  EXPECT_EQ(get_counters().handovers, before.handovers);
}

TEST_F(Availability, LaggingShardDelaysOnlyItsOwnTransactions) {
  // Frankfurt is idle, Virginia replicates 2 s late, and Singapore changes its leader.
  add_link_fault({.senders = {kVirginia}, .lane = Lane::kReplication, .delay = 2s});
  const SendHandle delayed = submit_transaction(kVirginia, make_transfer(virginia_wallet_, tokyo_wallet_, 1));
  cluster_->request_leader_move(kSingapore, kTokyo);
  const auto others = run_sends(75, 20ms, [&](int) {
    return submit_transaction(kOregon, make_transfer(oregon_wallet_, tokyo_wallet_, 1));
  });
  ASSERT_EQ(get_final_answer(delayed), "none");
  const WorkerStatus status = get_node(kVirginia).get_worker_statuses().front();
  EXPECT_GT(status.shards[kVirginia].stalled_for, 1s);
  EXPECT_LT(status.shards[kFrankfurt].stalled_for, 100ms);
  EXPECT_THAT(await_answers(others), Each("committed"));
  EXPECT_LT(get_max_latency(others), 106ms);
  EXPECT_EQ(await_answer(delayed), "committed");
  cluster_->request_leader_move(kSingapore, kSingapore);
}

class HotRow : public Scenario {
 protected:
  Request make_credit(int index) const {
    const Key payer = make_key(index % kSiteCount, fmt::format("payer{}", index));
    return {fmt::format("credit-{}.", index), {make_add(payer, -1), make_add(merchant_, 1)}};
  }

  // Sends `count` credits from all sites, and one read and one debit of the merchant per 250 credits.
  std::vector<SendHandle> run_credits(int count, Duration interval) {
    return run_sends(count, interval, [&](int index) {
      if (index % 250 == 0) reads_.push_back(submit_transaction(kVirginia, {make_get(merchant_)}));
      if (index % 250 == 125) {
        const Request& debit = requests_.emplace_back(
            Request{fmt::format("debit-{}.", requests_.size()), make_transfer(merchant_, tokyo_wallet_, 1)});
        submit_transaction(kVirginia, debit.operations, debit.id);
      }
      const Request& credit = requests_.emplace_back(make_credit(credit_count_++));
      return submit_transaction(index % kSiteCount, credit.operations, credit.id);
    });
  }

  const Key merchant_ = virginia_wallet_;
  int credit_count_ = 0;
  std::vector<Request> requests_;
  std::vector<SendHandle> reads_;
};

TEST_F(HotRow, CreditsHaveNoAbortsAndReadersDoNotStarve) {
  const auto credits = run_credits(10'000, 200us);
  EXPECT_THAT(await_answers(credits), Each("committed"));
  EXPECT_THAT(await_answers(reads_), Each(StartsWith("committed")));
  EXPECT_LT(get_max_latency(credits), 600ms);
  EXPECT_LT(get_max_latency(reads_), 600ms);
}

// Every credit also reads the merchant's balance.
class HotChain : public HotRow {
 protected:
  SendHandle submit_credit(NodeId gateway, ShardId payer_shard) {
    const Key payer = make_key(payer_shard, fmt::format("payer{}", credit_count_++));
    return submit_transaction(gateway, {make_add(payer, -1), make_add(merchant_, 1), make_get(merchant_)});
  }
  std::vector<SendHandle> run_local_credits(int count) {
    return run_sends(count, 2ms, [&](int) { return submit_credit(kVirginia, kVirginia); });
  }
};

TEST_F(HotChain, LostVoteOfAnotherNodeRollsBackNoOtherLink) {
  run_local_credits(1000);
  block_replication(kTokyo);
  const SendHandle lost_credit = submit_credit(kVirginia, kTokyo);
  const auto credits = run_local_credits(200);
  isolate_node(kTokyo);
  EXPECT_THAT(await_answers(credits), Each(StartsWith("committed")));
  EXPECT_THAT(await_answer(lost_credit), Not(StartsWith("committed")));
}

TEST_F(HotChain, VoteOfTheSameNodeAddsNoRoundTrip) {
  move_leader(kOregon, kVirginia);
  run_local_credits(1000);
  const auto credits = run_sends(200, 2ms, [&](int) { return submit_credit(kVirginia, kOregon); });
  EXPECT_THAT(await_answers(credits), Each(StartsWith("committed")));
  EXPECT_LT(get_max_latency(credits), 90ms);
  move_leader(kOregon, kOregon);
}

TEST_F(HotChain, ConfirmationWaitsForTheVoteOfTheSameNode) {
  move_leader(kOregon, kVirginia);
  run_local_credits(1000);
  // Only the merchant's shard still reaches a follower, in Frankfurt.
  const LinkFaultId fault = add_link_fault(
      {.senders = {kVirginia}, .receivers = {kOregon, kTokyo}, .lane = Lane::kReplication, .loss_rate = 1});
  const SendHandle credit = submit_credit(kVirginia, kOregon);
  run_for(300ms);
  EXPECT_EQ(get_final_answer(credit), "none");
  remove_link_fault(fault);
  EXPECT_THAT(await_answer(credit), StartsWith("committed"));
  move_leader(kOregon, kOregon);
}

// The fee account's locks last for the origin's round trip to the payee, not for its own to the origin.
TEST_F(Scenario, ReadOfAFeeAccountDoesNotStarveWhenTheOriginDecides) {
  ASSERT_EQ(execute_request(kVirginia, {make_put(virginia_wallet_, 1'000'000)}), "committed");
  std::vector<SendHandle> fee_reads;
  const auto transfers = run_sends(2500, 2ms, [&](int index) {
    if (index % 10 == 0) submit_transaction(kVirginia, {make_get(virginia_wallet_)});
    if (index == 1000) fee_reads.push_back(submit_transaction(kOregon, {make_get(oregon_wallet_)}));
    Operations operations = make_transfer(virginia_wallet_, singapore_wallet_, 1);
    operations.push_back(make_add(oregon_wallet_, 1));
    return submit_transaction(kVirginia, operations);
  });
  EXPECT_THAT(await_answers(transfers), Each("committed"));
  EXPECT_THAT(await_answers(fee_reads), Each(StartsWith("committed")));
  EXPECT_LT(get_max_latency(fee_reads), 600ms);
}

TEST_F(HotRow, BalanceMatchesTheTransfersAfterTheLeadersCrash) {
  run_credits(2500, 200us);
  schedule_task(400ms, [&] { get_node(kVirginia).crash_process(); });
  await_answers(run_credits(5000, 100us));
  EXPECT_THAT(execute_all(kOregon, requests_), Each("committed"));
  const int debit_count = static_cast<int>(requests_.size()) - credit_count_;
  EXPECT_EQ(read_values({merchant_, tokyo_wallet_}),
            fmt::format("{} {}", 100 + credit_count_ - debit_count, 100 + debit_count));
}

using CatchUp = Scenario;

TEST_F(CatchUp, DurableEpochsStayOutOfReplicationLane) {
  const LinkFaultId outage = add_link_fault(
      {.senders = {kVirginia}, .receivers = {kOregon}, .lane = Lane::kReplication, .loss_rate = 1});
  const LinkFaultId bulk_outage = add_link_fault({.lane = Lane::kBulk, .loss_rate = 1});
  const auto send_deposit = [&](int /*index*/) {
    return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)});
  };
  await_answers(run_sends(20, 10ms, send_deposit));
  const EpochIndex missed_index = get_status(kOregon, kVirginia).last_index + 1;
  remove_link_fault(outage);
  run_for(1s);
  EXPECT_LT(get_status(kOregon, kVirginia).last_index, missed_index);

  // The follower returns to the replication lane under load, and again confirms within its own round trip.
  remove_link_fault(bulk_outage);
  await_answers(run_sends(200, 5ms, send_deposit));
  add_link_fault({.lane = Lane::kBulk, .loss_rate = 1});
  const std::vector<SendHandle> sends = run_sends(20, 5ms, send_deposit);
  await_answers(sends);
  EXPECT_LT(get_max_latency(sends), 85ms);
}

}  // namespace
}  // namespace tideline::sim
