// A replica that has lost its store has epochs that the only intact copy lacks.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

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

INSTANTIATE_TEST_SUITE_P(Reboots, TailTransferScenario, ::testing::Bool());

}  // namespace
}  // namespace tideline::sim
