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

  // Virginia's backup lacks one start, but no log write.
  SimulatedNode& virginia = cluster.get_node(kVirginia);
  virginia.crash_process();
  faults.take_backup(kVirginia);
  const LogSequence log_sequence = virginia.get_disk().log_sequence;
  virginia.start_process();
  while (!virginia.has_workers()) cluster.run_for(100us);
  virginia.crash_process();
  cluster.run_for(1s);
  ASSERT_EQ(virginia.get_disk().log_sequence, log_sequence);
  ASSERT_TRUE(faults.restore_backup(kVirginia));

  cluster.get_network().add_fault({.senders = {kOregon}, .is_bidirectional = true, .loss_rate = 1});
  virginia.start_process();
  cluster.run_for(3s);
  ASSERT_FALSE(virginia.is_recovered());
  ASSERT_FALSE(faults.restore_backup(kOregon));
  ASSERT_FALSE(faults.restore_log(kOregon));

  cluster.heal_faults();
  ASSERT_TRUE(cluster.run_until([&] { return virginia.is_recovered(); }, 10s, /*interval=*/1ms));
  ASSERT_TRUE(faults.restore_backup(kOregon));
  cluster.heal_faults();
  wait_until_settled(cluster);
}

}  // namespace
}  // namespace tideline::sim
