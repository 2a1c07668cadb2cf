// A shard confirms while two of its copies reach each other, whatever the third does.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class ElectionProgress : public Scenario {
 protected:
  // A follower catches up from the log.
  void configure_cluster(ClusterSpec& spec) override { spec.disk.retained_epoch_count = 100'000; }

  // The values cannot be compressed.
  void write_values(int count, size_t size) {
    for (std::string value(size, 0); count > 0; --count) {
      for (char& byte : value) byte = static_cast<char>(environment_.random.draw_bits());
      ASSERT_EQ(execute_request(kVirginia, {make_put(make_key(kVirginia, "note"), value)}), "committed");
    }
  }

  void expect_followers_to_confirm_within(Duration timeout) {
    run_for(timeout);
    EXPECT_EQ(await_answer(submit_transaction(kOregon, {make_add(virginia_wallet_, 1)})), "committed");
  }
};

TEST_F(ElectionProgress, FormerLeaderThatOnlySendsBlocksNoElection) {
  add_link_fault({.receivers = {kVirginia}, .loss_rate = 1});
  const LinkFaultId cut = add_link_fault(
      {.senders = {kOregon}, .receivers = {kFrankfurt}, .is_bidirectional = true, .loss_rate = 1});
  run_for(5s);
  remove_link_fault(cut);
  expect_followers_to_confirm_within(5s);
}

TEST_F(ElectionProgress, LeaderWithoutATwoWayLinkStepsDown) {
  add_link_fault({.senders = {kVirginia}, .receivers = {kFrankfurt}, .loss_rate = 1});
  write_values(24, 1'000'000);
  add_link_fault({.senders = {kOregon}, .receivers = {kVirginia}, .loss_rate = 1});
  run_for(8s);
  EXPECT_NE(get_status(kVirginia, kVirginia).role, Role::kLeader);
  expect_followers_to_confirm_within(20s);
}

TEST_F(ElectionProgress, PauseOfAllNodesCausesNoSecondOutage) {
  for (const Duration phase : {0ms, 30ms, 60ms, 90ms}) {
    run_for(phase);
    for (SimulatedNode& node : cluster_->get_nodes()) node.set_paused(true);
    run_for(20s);
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.set_paused(false);
      run_for(phase / 10);
    }
    run_for(4s);
    for (ShardId shard = 0; shard < kSiteCount; ++shard) EXPECT_NE(cluster_->find_leader(shard), kNoNode);
    heal_and_settle();
  }
}

TEST_F(ElectionProgress, FollowerThatRestoresTheMajorityAppliesEpochsAsTheyArrive) {
  get_node(kFrankfurt).crash_process();
  write_values(100, 20'000);
  const EpochIndex durable_index = get_leader_status(kVirginia).applied_index;
  get_node(kOregon).crash_process();
  run_for(5s);
  add_link_fault({.receivers = {kFrankfurt}, .bytes_per_second = 1'000'000});
  get_node(kFrankfurt).start_process();
  wait_until([&] { return get_node(kFrankfurt).has_workers(); });
  uint64_t max_epoch_bytes = 0;
  wait_until([&] {
    const ReplicaStatus status = get_status(kFrankfurt, kVirginia);
    max_epoch_bytes = std::max(max_epoch_bytes, status.epoch_bytes);
    return status.applied_index >= durable_index;
  });
  EXPECT_LT(max_epoch_bytes, 500'000U);
}

}  // namespace
}  // namespace tideline::sim
