// Fair shares, full disks, cancellation, and the causes that answers name.
#include <set>

#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class AdmissionScenario : public Scenario {
 protected:
  std::string_view await_cause(const SendHandle& send) {
    await_answer(send);
    return get_name(send->final.value().answer.verdict.cause);
  }
  void set_disk_space(NodeId node, DiskSpace space) {
    cluster_->set_disk_space(node, space);
    run_for(500ms);
  }
  // Leaves virginia_wallet_ locked, because the decision from singapore is late.
  void lock_virginia_wallet() {
    delay_link(kVirginia, kSingapore, 20s);
    submit_transaction(kVirginia, {make_put(virginia_wallet_, 1), make_put(singapore_wallet_, 1)});
    run_for(10ms);
  }
};

TEST_F(AdmissionScenario, FullDiskOfAFollowerRefusesOnlyNewDataOfItsShards) {
  const Operations transfer = make_transfer(virginia_wallet_, oregon_wallet_, 1);
  ASSERT_EQ(execute_request(kVirginia, transfer, "stored-id"), "committed");
  // Frankfurt has replicas of the shards virginia, frankfurt and singapore.
  set_disk_space(kFrankfurt, DiskSpace::kLow);
  EXPECT_EQ(await_cause(submit_transaction(kVirginia, transfer)), "disk_full");
  const SendHandle credit = submit_transaction(kOregon, make_transfer(oregon_wallet_, virginia_wallet_, 1));
  EXPECT_EQ(await_cause(credit), "disk_full");
  EXPECT_EQ(get_provisional_answer(credit), "none");
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, transfer, "stored-id")), "committed (duplicate)");
  EXPECT_EQ(await_answer(submit_transaction(kOregon, make_transfer(oregon_wallet_, tokyo_wallet_, 1))),
            "committed");
  EXPECT_EQ(
      await_answer(submit_transaction(kTokyo, {make_get(virginia_wallet_), make_delete(frankfurt_wallet_)})),
      "committed 99");

  set_disk_space(kFrankfurt, DiskSpace::kExhausted);
  EXPECT_EQ(await_cause(submit_transaction(kVirginia, {make_delete(virginia_wallet_)})), "disk_full");
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, {make_get(virginia_wallet_)})), "committed 99");

  set_disk_space(kFrankfurt, DiskSpace::kSufficient);
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, transfer)), "committed");
}

TEST_F(AdmissionScenario, StoppedNodeWithAFullDiskBlocksNoWrite) {
  set_disk_space(kFrankfurt, DiskSpace::kLow);
  get_node(kFrankfurt).crash_process();
  run_for(4s);
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)})), "committed");
}

TEST_F(AdmissionScenario, LockTimeoutNamesItsCause) {
  lock_virginia_wallet();
  EXPECT_EQ(await_cause(submit_transaction(kVirginia, {make_get(virginia_wallet_)})), "lock_timeout");
}

TEST_F(AdmissionScenario, MissingLeaderNamesItsCause) {
  get_node(kVirginia).crash_process();
  get_node(kOregon).crash_process();
  run_for(2s);
  EXPECT_EQ(await_cause(submit_transaction(kTokyo, {make_get(virginia_wallet_)})), "no_leader");
}

TEST_F(AdmissionScenario, SendWaitsForABackloggedStoreAndThenNamesIt) {
  set_all_stores_backlogged(true);
  EXPECT_EQ(await_cause(submit_transaction(kTokyo, {make_add(oregon_wallet_, 1)})), "store_backlog");
  const SendHandle send = submit_transaction(kTokyo, {make_add(oregon_wallet_, 1)});
  run_for(500ms);
  set_all_stores_backlogged(false);
  EXPECT_EQ(await_answer(send), "committed");
}

TEST_F(AdmissionScenario, CancelledReadEndsInTheQueueOrWhileItWaitsForALock) {
  lock_virginia_wallet();
  get_node(kOregon).set_stores_backlogged(true);
  const std::vector<SendHandle> reads = {submit_transaction(kTokyo, {make_get(oregon_wallet_)}),
                                         submit_transaction(kTokyo, {make_get(virginia_wallet_)})};
  const SendHandle other_read = submit_transaction(kTokyo, {make_get(virginia_wallet_)});
  run_for(300ms);
  for (const SendHandle& read : reads) cluster_->cancel_read(read);
  EXPECT_EQ(await_cause(reads[0]), "cancelled");
  EXPECT_EQ(await_cause(reads[1]), "cancelled");
  EXPECT_EQ(get_final_answer(other_read), "none");
  get_node(kOregon).set_stores_backlogged(false);
}

// Each iteration of a worker starts one send.
class SlowWorkers : public AdmissionScenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.options.queue_limits.cost_per_iteration = 1;
    spec.iteration_time = 1ms;
  }
};

TEST_F(SlowWorkers, ForwardedBacklogDoesNotDelayLocalClients) {
  std::vector<SendHandle> forwarded;
  const auto local = run_sends(200, 10ms, [&](int) {
    for (int count = 0; count < 100; ++count)
      forwarded.push_back(submit_transaction(kTokyo, {make_add(make_key(kOregon, "other"), 1)}));
    return submit_transaction(kOregon, {make_add(oregon_wallet_, 1)});
  });
  EXPECT_THAT(await_answers(local), Each("committed"));
  for (const SendHandle& send : local) EXPECT_LT(send->provisional.value().latency, 20ms);
  std::set<std::string_view> causes;
  for (const SendHandle& send : forwarded) causes.insert(await_cause(send));
  EXPECT_THAT(causes, testing::ElementsAre("none", "worker_queue"));
}

// The parameter is the gateway of the backlog: the failed site's clients have failed over, or are elsewhere.
class TakeoverWithSlowWorkers : public SlowWorkers, public testing::WithParamInterface<NodeId> {};

// The worker starts 1,000 sends a second. For 300 ms after the failover, three times as many arrive.
TEST_P(TakeoverWithSlowWorkers, BacklogOfAFailoverIsNotRefused) {
  const auto submit_add = [&] { return submit_transaction(GetParam(), {make_add(virginia_wallet_, 1)}); };
  get_node(kVirginia).crash_process();
  run_for(2s);
  ASSERT_EQ(await_answer(submit_add()), "committed");
  std::vector<SendHandle> backlog;
  for (int round = 0; round < 30; ++round) {
    for (int count = 0; count < 30; ++count) backlog.push_back(submit_add());
    run_for(10ms);
  }
  EXPECT_THAT(await_answers(backlog), Each("committed"));
}

// Oregon's own clients need 70% of its worker.
TEST_P(TakeoverWithSlowWorkers, BacklogForTheFailedSitesShardDoesNotDisplaceLocalClients) {
  get_node(kVirginia).crash_process();
  run_for(3s);
  std::vector<SendHandle> local;
  std::vector<SendHandle> backlog;
  for (int round = 0; round < 200; ++round) {
    for (int count = 0; count < 7; ++count)
      local.push_back(submit_transaction(kOregon, {make_add(oregon_wallet_, 1)}));
    for (int count = 0; count < 30; ++count)
      backlog.push_back(submit_transaction(GetParam(), {make_add(virginia_wallet_, 1)}));
    run_for(10ms);
  }
  EXPECT_THAT(await_answers(local), Each("committed"));
  std::set<std::string_view> causes;
  for (const SendHandle& send : backlog) causes.insert(await_cause(send));
  EXPECT_THAT(causes, testing::ElementsAre("none", "worker_queue"));
}

// Each of the two loads exceeds the worker by itself, so the commits show their shares.
TEST_P(TakeoverWithSlowWorkers, HomeShardGetsSevenEighthsOfASaturatedWorker) {
  get_node(kVirginia).crash_process();
  ASSERT_EQ(wait_for_new_leader(kVirginia, kVirginia), kOregon);
  run_for(3s);
  std::vector<SendHandle> local;
  std::vector<SendHandle> backlog;
  const auto run_load = [&](int millisecond_count) {
    for (; millisecond_count > 0; --millisecond_count) {
      for (int count = 0; count < 10; ++count) {
        local.push_back(submit_transaction(kOregon, {make_add(oregon_wallet_, 1)}));
        backlog.push_back(submit_transaction(GetParam(), {make_add(virginia_wallet_, 1)}));
      }
      run_for(1ms);
    }
  };
  const auto count_commits = [](const std::vector<SendHandle>& sends) {
    return static_cast<double>(std::ranges::count(sends, "committed", get_final_answer));
  };
  run_load(500);
  const double initial_local_count = count_commits(local);
  const double initial_backlog_count = count_commits(backlog);
  run_load(1000);
  EXPECT_NEAR((count_commits(local) - initial_local_count) / (count_commits(backlog) - initial_backlog_count),
              7, 1);
}

INSTANTIATE_TEST_SUITE_P(Gateways, TakeoverWithSlowWorkers, testing::Values(kOregon, kTokyo));

}  // namespace
}  // namespace tideline::sim
