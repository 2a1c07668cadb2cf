// A replica that has lost its store has epochs that the only intact copy lacks.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

std::string make_random_text(size_t byte_count) {
  std::mt19937_64 random(1);
  std::string bytes(byte_count, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

// The parameter is true if the machines reboot.
class TailTransferScenario : public Scenario, public ::testing::WithParamInterface<bool> {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.disk.truncation_rate = 0; }

  // Empties Frankfurt's disk, and damages Virginia's store of its own shard.
  void damage_two_copies() {
    for (const NodeId node : {kVirginia, kOregon, kFrankfurt})
      GetParam() ? get_node(node).cut_power() : get_node(node).crash_process();
    run_for(1s);
    get_node(kFrankfurt).replace_disk({});
    Disk disk = get_node(kVirginia).get_disk();
    disk.shards.at(kVirginia).discard_store();
    get_node(kVirginia).replace_disk(disk);
    heal_and_settle();
  }
};

TEST_P(TailTransferScenario, IntactCopyGetsTheConfirmedEpochsThatItMissed) {
  get_node(kOregon).crash_process();
  std::mt19937_64 random(1);
  for (int count = 0; count < 8; ++count) {
    std::string bytes(300 << 10, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1),
                                          make_put(make_key(kVirginia, "document"), bytes)}),
              "committed");
  }
  damage_two_copies();
  EXPECT_EQ(read_values({virginia_wallet_}), "108");
}

TEST_P(TailTransferScenario, IntactCopyReplacesItsUnconfirmedEpochs) {
  move_leader(kVirginia, kOregon);
  run_for(1s);
  const LinkFaultId fault = isolate_node(kOregon);
  run_sends(5, 5ms, [&](int) { return submit_transaction(kOregon, {make_add(virginia_wallet_, 1000)}); });
  get_node(kOregon).crash_process();
  remove_link_fault(fault);
  ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), "committed");
  damage_two_copies();
  EXPECT_EQ(read_values({virginia_wallet_}), "101");
}

// The copy that missed the last write has more than one reply of epochs that it does not know to be durable.
TEST_P(TailTransferScenario, FormerLeaderFindsTheDivergenceBehindALargeCommonPrefix) {
  move_leader(kVirginia, kOregon);
  run_for(1s);
  for (const NodeId node : {kVirginia, kFrankfurt}) block_link(node, kOregon);
  submit_transaction(kOregon, {make_put(make_key(kVirginia, "document"), make_random_text(1 << 20))});
  run_for(200ms);
  isolate_node(kOregon);
  run_sends(5, 5ms, [&](int) { return submit_transaction(kOregon, {make_add(virginia_wallet_, 1000)}); });
  get_node(kOregon).crash_process();
  cluster_->get_network().remove_all_faults();
  ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), "committed");
  damage_two_copies();
  EXPECT_EQ(read_values({virginia_wallet_}), "101");
}

class InterruptedRebuild : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.disk.truncation_rate = 0;
    spec.options.arbiter_delay = 1h;
  }
};

TEST_F(InterruptedRebuild, DamagedCopyStillPassesOnItsFormerLog) {
  for (int count = 0; count < 30; ++count) {
    ASSERT_EQ(
        execute_request(kVirginia, {make_put(make_key(kVirginia, "document"), make_random_text(500 << 10))}),
        "committed");
  }
  get_node(kVirginia).crash_process();
  ASSERT_EQ(execute_request(kFrankfurt, {make_add(virginia_wallet_, 1)}), "committed");
  move_leader(kVirginia, kFrankfurt);
  run_for(1s);
  get_node(kOregon).crash_process();
  Disk disk = get_node(kOregon).get_disk();
  disk.shards.at(kVirginia).discard_store();
  get_node(kOregon).replace_disk(disk);
  get_node(kOregon).start_process();
  wait_until([&] { return get_node(kOregon).get_disk().shards.at(kVirginia).log_end != LogEnd(); });
  get_node(kFrankfurt).crash_process();
  run_for(1s);
  ASSERT_LT(get_status(kOregon, kVirginia).last_index,
            get_node(kVirginia).get_disk().shards.at(kVirginia).log_end.index);
  get_node(kVirginia).start_process();
  wait_until([&] { return cluster_->find_leader(kVirginia) == kVirginia; });
  EXPECT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), "committed");
  EXPECT_EQ(read_values({virginia_wallet_}), "102");
}

INSTANTIATE_TEST_SUITE_P(Reboots, TailTransferScenario, ::testing::Bool());

}  // namespace
}  // namespace tideline::sim
