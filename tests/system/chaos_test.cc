// Short runs of `tideline chaos`, and proof that its checks can fail.
#include "checker/retention_workload.h"
#include "system/system_fixture.h"

namespace tideline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

using ChaosTest = SystemTest;

TEST_F(ChaosTest, RandomFaultsLeaveValidHistory) {
  // The run sets a retention, under which the fixture's load continues.
  start_cluster({.shard_count = 10, .repair_delay = std::chrono::seconds(5)},
                checker::kUnexpiringRequestTime);
  const chaos::ChaosResult result = chaos::run_with_faults(
      *cluster_, {.load = {.seed = 1},
                  .duration = std::chrono::seconds(20),
                  .log = [](std::string_view line) { std::cout << line << std::endl; }});
  EXPECT_GT(result.statistics.committed_count, 0U);
  EXPECT_THAT(result.fault_counts, testing::Not(testing::IsEmpty()));
  EXPECT_GT(result.expired_send_count, 0U);
  // Moved leaders return to their preferred nodes.
  const Topology& topology = cluster_->get_topology();
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    admin_->move_leader(shard, topology.nodes[topology.shards[shard].replicas.front()].name, kTimeout);
  }
}

TEST_F(ChaosTest, ExistingClusterIsCheckedOverTls) {
  start_cluster({.use_tls = true});
  const chaos::ChaosResult result =
      chaos::run_without_faults(cluster_->get_config(), {.duration = std::chrono::seconds(2)});
  EXPECT_GT(result.statistics.committed_count, 0U);
}

TEST_F(ChaosTest, UnexpectedExitIsFailure) {
  start_cluster();
  chaos::FaultInjector injector(*cluster_, 1, kTimeout, [](std::string_view) {});
  cluster_->kill_node(kTokyo);
  EXPECT_THAT([&] { injector.check_processes(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("exited unexpectedly")));
  heal_cluster();
}

// Restoring every disk from a backup is outside the fault model: it loses confirmed data.
TEST_F(ChaosTest, LossOfConfirmedDataIsDetected) {
  start_cluster();
  const LocalCluster::NodeSet all = cluster_->find_nodes("all");
  cluster_->kill_nodes(all);
  for (const NodeId node : all) cluster_->save_disk(node);
  heal_cluster();
  wait_for_confirmations(300);
  cluster_->kill_nodes(all, InFlightData::kDrop);
  for (const NodeId node : all) cluster_->restore_disk(node);
  heal_cluster();
  // Either a stored request id or the data is found missing first.
  EXPECT_THAT([&] { load_->finish_and_check(kTimeout); },
              ThrowsMessage<std::runtime_error>(
                  testing::ContainsRegex("executed twice|missed an outcome|dependency cycle")));
  load_.reset();
}

}  // namespace
}  // namespace tideline
