#include "sim/driver/disk_faults.h"

#include <gtest/gtest.h>

#include "sim/cluster/settling.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

TEST(DiskFaults, SecondRestoreWaitsUntilTheFirstSiteHasReachedBothOtherCopies) {
  Environment environment{1};
  SimulatedCluster cluster(environment, make_cluster_spec(3, 1, 3));
  DiskFaults faults(cluster);
  wait_until_settled(cluster);
  faults.take_backup(kOregon);
  cluster.run_for(2s);

  SimulatedNode& virginia = cluster.get_node(kVirginia);
  faults.take_backup(kVirginia);
  const LogSequence log_sequence = virginia.get_disk().log_sequence;
  while (virginia.get_disk().log_sequence == log_sequence) cluster.run_for(1ms);
  ASSERT_TRUE(faults.restore_backup(kVirginia));

  cluster.get_network().add_fault({.senders = {kOregon}, .is_bidirectional = true, .loss_rate = 1});
  virginia.start_process();
  cluster.run_for(3s);
  ASSERT_FALSE(virginia.is_recovered());
  ASSERT_FALSE(faults.restore_backup(kOregon));
  ASSERT_FALSE(faults.damage_log_end(kOregon));
  ASSERT_FALSE(faults.replace_machine(kOregon, ReplacedProcess::kFrozen));

  cluster.heal_faults();
  ASSERT_TRUE(cluster.run_until([&] { return virginia.is_recovered(); }, 10s, /*interval=*/1ms));
  ASSERT_TRUE(faults.restore_backup(kOregon));
  cluster.heal_faults();
  wait_until_settled(cluster);
}

}  // namespace
}  // namespace tideline::sim
