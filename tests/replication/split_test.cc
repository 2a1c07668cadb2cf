// Splits of shards. The shard of Virginia has its copies in Virginia, Oregon and Frankfurt.
#include "model/expression.h"
#include "model/shard_split.h"
#include "protocol/replication/applier.h"
#include "scenarios/snapshot_reads.h"

namespace tideline::sim {
namespace {

constexpr ShardId kChild = kSiteCount;

class Split : public FreshSnapshots {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.has_relays = true;
    spec.worker_counts.assign(kSiteCount, 2);
  }
  void request_split(ShardId parent) {
    Topology topology = cluster_->get_confirmed_topology();
    ASSERT_TRUE(split_shard(topology, parent).ok());
    cluster_->publish_topology(std::move(topology));
  }
  void request_split(const Key& key) {
    Topology topology = cluster_->get_confirmed_topology();
    ASSERT_TRUE(split_partition(topology, key.partition).ok());
    cluster_->publish_topology(std::move(topology));
  }
  void wait_for_child() {
    wait_until([&] { return cluster_->find_leader(kChild) != kNoNode; });
    run_for(1s);
  }
  // Gives the node an empty disk, with the topology that `rebuild` gets from a peer.
  void rebuild_node(NodeId node) {
    get_node(node).replace_disk({});
    get_node(node).join_cluster(cluster_->get_confirmed_topology());
    get_node(node).start_process();
  }
  // Gives each of 40 accounts in Virginia the balance 10.
  std::vector<Key> create_accounts() {
    std::vector<Key> accounts;
    Operations puts;
    for (int index = 0; index < 40; ++index)
      puts.push_back(
          make_put(accounts.emplace_back(make_key(kVirginia, fmt::format("account{}", index))), 10));
    commit_write(kVirginia, puts);
    return accounts;
  }
  Operations make_payment() const { return make_transfer(virginia_wallet_, tokyo_wallet_, 10); }
  std::string read_balances() { return read_values({virginia_wallet_, tokyo_wallet_}); }
};

// Known issue 223. The child should start, since all of its copies run.
TEST_F(Split, ExpectedFailureIfAnotherShardFailsDuringThePause) {
  for (const Key& account : create_accounts())
    submit_transaction(kVirginia, make_transfer(account, tokyo_wallet_, 1));
  run_for(50ms);
  request_split(kVirginia);
  get_node(kTokyo).crash_process();
  get_node(kSingapore).crash_process();
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(kChild), kNoNode);
}

// The copies of a child are created up to several hundred milliseconds apart.
class SplitWithSlowForks : public Split {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    Split::configure_cluster(spec);
    spec.disk.max_checkpoint_time = 800ms;
  }
};

// A voter may create its replica between its pre-vote and its vote.
TEST_F(SplitWithSlowForks, EachChildNeedsOneElection) {
  for (ShardId child = kChild; child < kChild + 60; ++child) {
    const auto election_count = get_counters().elections;
    request_split(child % kSiteCount);
    wait_until([&] { return cluster_->find_leader(child) != kNoNode; });
    ASSERT_EQ(get_counters().elections, election_count + 1) << "child " << child;
    run_for(3s);
  }
}

// A new leader has an empty row cache.
class SplitWithSlowReads : public Split {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    Split::configure_cluster(spec);
    spec.disk.cache_miss_rate = 1;
    spec.disk.max_read_time = 900ms;
  }
};

TEST_F(SplitWithSlowReads, TheFirstLeaderOfAChildMakesNoOutcomeUnknown) {
  const std::vector<Key> accounts = create_accounts();
  request_split(kVirginia);
  run_for(100ms);
  std::vector<SendHandle> sends;
  sends.reserve(accounts.size());
  for (const Key& account : accounts) sends.push_back(submit_transaction(kVirginia, {make_add(account, 1)}));
  EXPECT_THAT(await_answers(sends), Each("committed"));
}

TEST_F(Split, APartitionTakesItsRowsAndRequestIdsToAnotherRegion) {
  ASSERT_EQ(execute_request(kVirginia, make_payment(), "payment"), "committed");
  request_split(virginia_wallet_);
  wait_for_child();
  cluster_->set_replicas(kChild, {kTokyo, kSingapore, kOregon});
  heal_and_settle();
  EXPECT_EQ(cluster_->find_leader(kChild), kTokyo);
  EXPECT_EQ(await_answer(submit_transaction(kFrankfurt, make_payment(), "payment")), "committed (duplicate)");
  const SendHandle send = submit_transaction(kTokyo, {make_add(virginia_wallet_, 1)});
  ASSERT_EQ(await_answer(send), "committed");
  EXPECT_EQ(send->final.value().answer.verdict.stamp.decider, kChild);
  EXPECT_EQ(read_balances(), "91 110");
  run_for(2s);
  get_node(kVirginia).get_disk().shards.at(kVirginia).rows.visit_rows(
      [&](const RowKey& key, std::string_view /*value*/) {
        EXPECT_NE(key.partition, virginia_wallet_.partition);
      });
}

TEST_F(Split, AbortsNoPaymentAndDelaysNoneForLong) {
  const std::vector<Key> accounts = create_accounts();
  schedule_task(500ms, [&] { request_split(kVirginia); });
  const std::vector<SendHandle> sends = run_sends(400, 10ms, [&](int index) {
    const Key& account = accounts[index % accounts.size()];
    return submit_transaction(index % kSiteCount, {make_add(account, -1), make_add(tokyo_wallet_, 1)});
  });
  EXPECT_THAT(await_answers(sends), Each("committed"));
  EXPECT_LT(get_max_latency(sends), 1500ms);
  EXPECT_EQ(read_values({accounts.front(), accounts.back(), tokyo_wallet_}), "0 0 500");
}

TEST_F(Split, ALocalReadWaitsForTheChild) {
  schedule_task(100ms, [&] { request_split(virginia_wallet_); });
  const std::vector<SendHandle> sends = run_sends(
      100, 20ms, [&](int /*index*/) { return submit_read(kVirginia, kLocal, {make_get(virginia_wallet_)}); });
  EXPECT_THAT(await_answers(sends), Each("snapshot 100"));
}

TEST_F(Split, EachPinCountsEachRowOnce) {
  const std::vector<Key> accounts = create_accounts();
  std::vector<uint64_t> pins;
  for (const ShardId parent : {ShardId(kVirginia), kChild, ShardId(kVirginia)}) {
    pins.push_back(pin_snapshot(kOregon));
    request_split(parent);
    for (const Key& account : accounts) submit_transaction(kVirginia, {make_add(account, 1)});
    run_for(2s);
  }
  pins.push_back(pin_snapshot(kOregon));
  for (size_t index = 0; index < pins.size(); ++index)
    EXPECT_EQ(sum_balances(kVirginia, pins[index]), std::to_string(900 + 40 * index));
}

TEST_F(Split, ANodeWithAnOldTopologyGivesNoStaleAnswer) {
  cluster_->set_topology_blocked(kTokyo, true);
  request_split(virginia_wallet_);
  wait_for_child();
  move_leader(kVirginia, kOregon);
  const uint64_t token = commit_write(kVirginia, {make_add(virginia_wallet_, 1)});
  EXPECT_EQ(read_snapshot(kTokyo, {ReadMode::kLocal, token}, {make_get(virginia_wallet_)}), "no_replica");
  EXPECT_EQ(read_snapshot(kTokyo, kFresh), "no_leader");
  const Operations read = {make_get(tokyo_wallet_), make_get(virginia_wallet_)};
  EXPECT_THAT(await_answer(submit_transaction(kTokyo, read)), StartsWith("aborted"));

  const SendHandle payment = submit_transaction(kTokyo, make_transfer(tokyo_wallet_, virginia_wallet_, 10));
  run_for(500ms);
  cluster_->set_topology_blocked(kTokyo, false);
  EXPECT_EQ(await_answer(payment), "committed");
  EXPECT_EQ(read_balances(), "111 90");
  move_leader(kVirginia, kVirginia);
}

TEST_F(Split, TheParentPassesOnALookUpThatIsRoutedByAnOldTopology) {
  ASSERT_EQ(execute_request(kVirginia, make_payment(), "payment"), "committed");
  cluster_->set_topology_blocked(kSingapore, true);
  request_split(virginia_wallet_);
  wait_for_child();
  const SendHandle look_up =
      cluster_->submit_transaction(kSingapore, {.operations = {make_look_up(virginia_wallet_, "payment")}});
  run_for(500ms);
  cluster_->set_topology_blocked(kSingapore, false);
  EXPECT_EQ(await_answer(look_up), "committed (duplicate)");
}

TEST_F(Split, AnExpressionOnTheParentReadsAResultOfTheChild) {
  const Key payee = make_key(kVirginia, "payee");
  Operation credit = make_add(payee, 0);
  credit.expressions = intern_string(encode(Expression{ExpressionRole::kAmount, {{NodeKind::kValue, 0}}}));
  cluster_->set_topology_blocked(kSingapore, true);
  request_split(virginia_wallet_);
  wait_for_child();
  const SendHandle send = submit_transaction(kSingapore, {make_get(virginia_wallet_), credit});
  run_for(500ms);
  cluster_->set_topology_blocked(kSingapore, false);
  EXPECT_EQ(await_answer(send), "committed 100");
  EXPECT_EQ(read_values({payee}), "100");
}

TEST_F(Split, WaitsForAnUndecidedPayment) {
  const LinkFaultId delay = delay_link(kTokyo, kVirginia, 1500ms);
  const SendHandle payment = submit_transaction(kVirginia, make_payment());
  run_for(20ms);
  request_split(virginia_wallet_);
  run_for(1200ms);
  EXPECT_EQ(cluster_->find_leader(kChild), kNoNode);
  remove_link_fault(delay);
  EXPECT_EQ(await_answer(payment), "committed");
  EXPECT_EQ(read_balances(), "90 110");
}

TEST_F(Split, TheRowsSurviveTheLossOfTheOnlyNodeThatHasCreatedTheChild) {
  for (const NodeId node : {kOregon, kFrankfurt}) cluster_->set_topology_blocked(node, true);
  request_split(virginia_wallet_);
  wait_until([&] { return get_node(kVirginia).get_disk().has_replica(kChild); });
  run_for(3s);
  rebuild_node(kVirginia);
  heal_and_settle();
  EXPECT_EQ(read_balances(), "100 100");
}

TEST_F(Split, AnEmptyReplicaNeverLeadsTheChild) {
  set_all_stores_backlogged(true);
  request_split(virginia_wallet_);
  run_for(1s);
  rebuild_node(kFrankfurt);
  wait_until([&] { return get_node(kFrankfurt).has_workers(); });
  set_all_stores_backlogged(true);
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(kChild), kNoNode);
  heal_and_settle();
  EXPECT_EQ(read_balances(), "100 100");
}

TEST_F(Split, TheChildStartsWithoutItsThirdCopy) {
  get_node(kFrankfurt).cut_power();
  request_split(virginia_wallet_);
  EXPECT_EQ(execute_request(kVirginia, make_payment()), "committed");
  wait_for_child();
  EXPECT_EQ(read_balances(), "90 110");
}

TEST_F(Split, TheChildStartsAboveTheClocksOfItsRows) {
  const uint64_t token = commit_write(kVirginia, {make_add(virginia_wallet_, 1)});
  request_split(virginia_wallet_);
  wait_until([&] { return get_node(kVirginia).get_disk().has_replica(kChild); });
  LogState state;
  ASSERT_TRUE(decode_checkpoint(get_node(kVirginia).get_disk().shards.at(kChild).checkpoint, state));
  EXPECT_GT(state.get_clock(), token);
}

TEST_F(Split, ARequestThatHasExpiredOnTheParentStaysExpired) {
  const auto get_wall_clock = [&]() -> uint64_t {
    return get_node(kVirginia).get_clock().get_true_wall_clock().count();
  };
  cluster_->request_retention(
      kVirginia, {{.version = 1, .start_clock = get_wall_clock(), .request_id_duration_us = 3'000'000}});
  run_for(1s);
  const Transaction payment{.request_id = "payment",
                            .operations = {make_add(virginia_wallet_, 1)},
                            .request_time = get_wall_clock()};
  ASSERT_EQ(await_answer(cluster_->submit_transaction(kVirginia, payment)), "committed");
  run_for(6s);
  cluster_->request_retention(kVirginia, {{.version = 2, .start_clock = get_wall_clock()}});
  run_for(1s);
  request_split(virginia_wallet_);
  wait_for_child();
  EXPECT_EQ(await_answer(cluster_->submit_transaction(kVirginia, payment)), "expired");
}

TEST_F(Split, ChildOfARebootedCopyNeedsOnlyTwoCopies) {
  request_split(kVirginia);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.get_id() == kOregon ? node.cut_power() : node.crash_process();
    node.join_cluster(cluster_->get_confirmed_topology());
  }
  cluster_->heal_faults();
  wait_until([&] { return get_node(kVirginia).get_disk().has_replica(kChild); });
  get_node(kFrankfurt).crash_process();
  wait_for_child();
}

TEST_F(Split, RebuildsAChildWhoseStoreFailsBeforeItReachesItsWorker) {
  create_accounts();
  request_split(kVirginia);
  wait_until([&] { return get_node(kOregon).get_process()->get_topology().shards.size() > kChild; });
  run_for(1ms);
  ASSERT_FALSE(get_node(kOregon).get_replica_status(kChild));
  get_node(kOregon).get_process()->get_worker(kChild).rebuild_replica(kChild);
  wait_for_child();
  heal_and_settle();
  EXPECT_EQ(get_node(kOregon).get_counters().snapshots_installed, 1);
}

// The parameter is the time from the request to the fault, in milliseconds.
class InterruptedSplit : public Split, public testing::WithParamInterface<int> {
 protected:
  void start_split() {
    start_checked_load();
    run_for(1s);
    request_split(kVirginia);
    run_for(std::chrono::milliseconds(GetParam()));
  }
};

TEST_P(InterruptedSplit, SurvivesTheLossOfTheLeadersDisk) {
  start_split();
  rebuild_node(kVirginia);
  wait_for_child();
}

TEST_P(InterruptedSplit, SurvivesAPowerLossOfAllNodes) {
  start_split();
  for (SimulatedNode& node : cluster_->get_nodes()) node.cut_power();
  cluster_->heal_faults();
  wait_for_child();
}

// The parameter is the time from the start of the move to the split, in milliseconds.
class SplitDuringMove : public Split, public testing::WithParamInterface<int> {};

TEST_P(SplitDuringMove, TakesBothShardsToTheNewCopies) {
  start_checked_load();
  const std::vector<Key> accounts = create_accounts();
  const ReplicaNodes replicas{kTokyo, kOregon, kFrankfurt};
  cluster_->set_replicas(kVirginia, replicas);
  run_for(std::chrono::milliseconds(GetParam()));
  ASSERT_TRUE(get_node(kVirginia).get_disk().has_replica(kVirginia));
  request_split(kVirginia);
  wait_for_child();
  wait_until([&] { return cluster_->find_leader(kChild) == kTokyo; });
  wait_until([&] { return get_node(kVirginia).get_disk().replica_shards->size() == 2; });
  for (const Key& account : accounts) EXPECT_EQ(read_values({account}), "10");
}

INSTANTIATE_TEST_SUITE_P(Steps, SplitDuringMove, testing::Range(0, 1500, 300));
INSTANTIATE_TEST_SUITE_P(Steps, InterruptedSplit, testing::Range(200, 1000, 150));

}  // namespace
}  // namespace tideline::sim
