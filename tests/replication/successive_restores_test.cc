// Two of three sites are restored, the second after the first has recovered.
#include "scenarios/scenario.h"
#include "sim/driver/disk_faults.h"

namespace tideline::sim {
namespace {

class SuccessiveRestores : public ::testing::Test {
 protected:
  // Oregon is cut off when Virginia starts.
  void SetUp() override {
    wait_until_settled(cluster_);
    for (const NodeId node : {kVirginia, kOregon}) faults_.take_backup(node);
    cluster_.run_for(3s);
    cluster_.get_network().add_fault({.senders = {kOregon}, .is_bidirectional = true, .loss_rate = 1});
    restore_and_heal(kVirginia);
  }

  void restore_and_heal(NodeId node) {
    ASSERT_TRUE(faults_.restore_backup(node));
    cluster_.get_node(node).start_process();
    cluster_.run_for(3s);
    cluster_.heal_faults();
  }

  void restore_oregon_without_link_to_frankfurt() {
    cluster_.get_network().add_fault(
        {.senders = {kOregon}, .receivers = {kFrankfurt}, .is_bidirectional = true, .loss_rate = 1});
    cluster_.run_for(10s);
    ASSERT_TRUE(cluster_.get_node(kVirginia).is_recovered());
    restore_and_heal(kOregon);
  }

  Environment environment_{1};
  SimulatedCluster cluster_{environment_, make_cluster_spec(3, 1, 3)};
  DiskFaults faults_{cluster_};
};

TEST_F(SuccessiveRestores, RecoverIfAllLinksWereUpBetweenThem) {
  cluster_.run_for(1s);
  restore_oregon_without_link_to_frankfurt();
  wait_until_settled(cluster_);
}

TEST_F(SuccessiveRestores, RecoverIfALinkIsDownFromTheFirstToTheSecond) {
  restore_oregon_without_link_to_frankfurt();
  wait_until_settled(cluster_);
  check_replica_digests(cluster_);
}

}  // namespace
}  // namespace tideline::sim
