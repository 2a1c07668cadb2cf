// Repairs, drains and cancellations.
#include <gmock/gmock.h>

#include "controller/model_cluster.h"
#include "model/placement_change.h"
#include "model/shard_split.h"
#include "model/topology_change.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr int kVirginia = 0;
constexpr int kOregon = 1;
constexpr int kFrankfurt = 2;
constexpr int kTokyo = 3;
constexpr int kSingapore = 4;

TEST(Repair, ReplacesTheCopiesOfASiteAfterTheDelayAndNotBefore) {
  ModelCluster cluster;
  cluster.absent_nodes = {kVirginia};
  cluster.run_for(9min + 50s);
  EXPECT_THAT(cluster.changes, testing::IsEmpty());
  EXPECT_THAT(cluster.get_status().delays, ElementsAre(HasSubstr("virginia-1 will be replaced in 11s")));
  cluster.run_for(1min);
  EXPECT_EQ(cluster.topology.count_replicas(kVirginia), 0);
  EXPECT_EQ(cluster.count_moving_shards(), 0);
  EXPECT_EQ(cluster.count_changes("(repair)"), 12);
  EXPECT_EQ(cluster.max_incoming_count, 2);
  // The former follower leads, and the new copy is the nearest to it.
  EXPECT_THAT(cluster.topology.shards[0].replicas, ElementsAre(kOregon, kFrankfurt, kTokyo));
  EXPECT_THAT(cluster.topology.shards[2].replicas, ElementsAre(kFrankfurt, kSingapore, kOregon));
}

TEST(Repair, PrefersAnotherNodeOfTheSameSite) {
  ModelCluster cluster(20, {.is_balancing_enabled = false});
  const NodeId spare = cluster.add_node("virginia");
  cluster.absent_nodes = {kVirginia};
  cluster.run_for(11min);
  EXPECT_EQ(cluster.topology.count_replicas(spare), 12);
  EXPECT_EQ(cluster.count_leaders(spare), 4);
}

TEST(Repair, ReturnsTheCopiesAfterTheProbationOfTheSite) {
  ModelCluster cluster;
  const Topology original = cluster.topology;
  cluster.absent_nodes = {kVirginia};
  cluster.run_for(11min);
  cluster.absent_nodes.clear();
  cluster.run_for(4min + 50s);
  EXPECT_EQ(cluster.topology.count_replicas(kVirginia), 0);
  cluster.run_for(1min);
  for (ShardId shard = 0; shard < original.shards.size(); ++shard)
    EXPECT_EQ(cluster.topology.shards[shard].replicas, original.shards[shard].replicas);
}

TEST(Repair, SumsTheAbsencesOfAFlappingNodeOverAnHour) {
  for (const Duration present_time : {Duration(30s), Duration(30min)}) {
    ModelCluster cluster(5);
    for (int cycle = 0; cycle < 4; ++cycle) {
      cluster.absent_nodes = {kTokyo};
      cluster.run_for(3min);
      cluster.absent_nodes.clear();
      cluster.run_for(present_time);
    }
    EXPECT_EQ(cluster.count_changes("(repair)"), present_time == 30s ? 3 : 0);
  }
}

TEST(Repair, ReplacesANodeInACrashLoopButNotOneWithAFewRestarts) {
  for (const Duration present_time : {Duration(20s), Duration(5min)}) {
    ModelCluster cluster(5);
    for (int cycle = 0; cycle < 32; ++cycle) {
      cluster.absent_nodes = {kTokyo};
      cluster.run_for(1s);
      cluster.absent_nodes.clear();
      cluster.run_for(present_time);
    }
    EXPECT_EQ(cluster.topology.count_replicas(kTokyo), present_time == 20s ? 0 : 3);
    cluster.run_for(6min);
    EXPECT_EQ(cluster.topology.count_replicas(kTokyo), 3);
  }
}

TEST(Repair, DoesNotWaitForAnotherMoveOfTheShard) {
  ModelCluster cluster(1, {.repair_delay = 30s});
  cluster.absent_nodes = {kFrankfurt};
  cluster.blocked_nodes = {kTokyo};
  ASSERT_TRUE(move_replica(cluster.topology, {0, "oregon", "tokyo"}).ok());
  cluster.run_for(35s);
  EXPECT_THAT(cluster.topology.shards[0].replicas, ElementsAre(kVirginia, kTokyo, kSingapore));
}

TEST(Repair, KeepsToThePermittedSitesAndSaysWhyItWaits) {
  ModelCluster cluster(5);
  cluster.topology.shards[0].permitted_sites = {kVirginia, kOregon, kFrankfurt};
  cluster.topology.shards[1].permitted_sites = {kVirginia, kOregon, kTokyo, kSingapore};
  cluster.absent_nodes = {kVirginia};
  cluster.run_for(11min);
  EXPECT_EQ(cluster.topology.shards[0].replicas[0], kVirginia);
  EXPECT_THAT(cluster.topology.shards[1].replicas, ElementsAre(kOregon, kTokyo, kSingapore));
  EXPECT_THAT(cluster.get_status().delays, ElementsAre(HasSubstr("1 copies cannot leave node virginia-1")));
  const NodeId added = cluster.add_node("virginia");
  cluster.run_for(10s);
  EXPECT_EQ(cluster.topology.shards[0].replicas[0], added);
}

TEST(Repair, SkipsANodeWithoutSpace) {
  ModelCluster cluster(5);
  cluster.stored_bytes[0] = 1000;
  cluster.disk_bytes[kTokyo] = 1500;
  cluster.absent_nodes = {kVirginia};
  cluster.run_for(11min);
  EXPECT_THAT(cluster.topology.shards[0].replicas, ElementsAre(kOregon, kFrankfurt, kSingapore));
}

TEST(Repair, RestoresThreeCopiesFromOneCopyAndAnArbiter) {
  ModelCluster cluster(5);
  cluster.arbiters[0] = kTokyo;
  cluster.absent_nodes = {kVirginia, kOregon};
  cluster.run_for(11min);
  EXPECT_THAT(cluster.topology.shards[0].replicas,
              testing::UnorderedElementsAre(kFrankfurt, kTokyo, kSingapore));
}

TEST(Cancellation, ReturnsToTheSourceIfTheTargetFailsOrFills) {
  for (const bool is_absent : {true, false}) {
    ModelCluster cluster(5);
    ASSERT_TRUE(move_replica(cluster.topology, {0, "virginia-1", "tokyo-1"}).ok());
    if (is_absent) cluster.absent_nodes = {kTokyo};
    if (!is_absent) cluster.disk_bytes[kTokyo] = 0;
    cluster.run_for(30s);
    EXPECT_EQ(cluster.count_changes(is_absent ? "which is absent" : "which is short of disk space"), 1);
    EXPECT_THAT(cluster.topology.shards[0].replicas, ElementsAre(kVirginia, kOregon, kFrankfurt));
    EXPECT_EQ(cluster.count_moving_shards(), 0);
    // A cancelled request is not resumed when its target recovers.
    cluster.absent_nodes.clear();
    cluster.disk_bytes.clear();
    cluster.run_for(2min);
    EXPECT_THAT(cluster.topology.shards[0].replicas, ElementsAre(kVirginia, kOregon, kFrankfurt));
  }
}

TEST(Cancellation, RetargetsAStalledRepair) {
  ModelCluster cluster(5);
  cluster.stalled_nodes = {kTokyo};
  cluster.absent_nodes = {kVirginia};
  cluster.run_for(11min);
  EXPECT_EQ(cluster.count_changes("cancelled"), 0);
  cluster.run_for(2min);
  EXPECT_EQ(cluster.count_changes("to tokyo-1, which makes no progress"), 1);
  EXPECT_THAT(cluster.topology.shards[0].replicas, ElementsAre(kOregon, kFrankfurt, kSingapore));
}

TEST(Cancellation, CopyThatHasCaughtUpMakesNoProgress) {
  ModelCluster cluster(1);
  cluster.blocked_nodes = {kTokyo};
  ASSERT_TRUE(move_replica(cluster.topology, {0, "oregon", "tokyo"}).ok());
  cluster.run_for(110s);
  EXPECT_EQ(cluster.count_changes("cancelled"), 0);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.count_changes("to tokyo-1, which makes no progress"), 1);
}

TEST(Cancellation, MoveThatAChildInheritsHasNotStalledAtItsFirstSample) {
  Topology topology = ModelCluster(1).topology;
  ASSERT_TRUE(move_replica(topology, {0, "oregon", "tokyo"}).ok());
  ASSERT_TRUE(split_shard(topology, 0).ok());
  const LoadReport report{
      .replicas = {{.shard = 1, .term = 2, .is_leader = true, .copies = {kVirginia, kOregon, kFrankfurt}}}};
  std::vector<NodeLoad> nodes(topology.nodes.size());
  nodes[kVirginia].report = &report;
  MoveTracker tracker;
  tracker.record_sample(topology, ClusterLoad(topology, nodes), Time(24h));
  EXPECT_EQ(tracker.get_stall_time(1), 0s);
}

TEST(Drain, WithoutSpaceOnAnyTargetIsAnObstacleInTheStatus) {
  ModelCluster cluster(1);
  cluster.disk_bytes = {{kTokyo, 0}, {kSingapore, 0}};
  ASSERT_TRUE(drain_node(cluster.topology, "oregon-1").ok());
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status().planning_obstacle,
            "no node can take the copy of shard 0 that has to leave node oregon-1");
}

TEST(Drain, EndsOnlyOnceNoMembershipNamesTheNode) {
  ModelCluster cluster;
  cluster.arbiters[3] = kVirginia;
  ASSERT_TRUE(drain_node(cluster.topology, "virginia-1").ok());
  cluster.run_for(2s);
  cluster.restart_controller();
  cluster.run_for(1min);
  EXPECT_EQ(cluster.topology.count_replicas(kVirginia), 0);
  Topology attempt = cluster.topology;
  EXPECT_THAT(std::string(advance_removal(attempt, "virginia-1", NodeMembership::kLeaving).message()),
              HasSubstr("not drained"));
  cluster.arbiters.clear();
  // Shards without a leader may still name it.
  cluster.absent_nodes = {kTokyo, kSingapore};
  cluster.restart_controller();
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.topology.nodes[kVirginia].is_drained);
  cluster.absent_nodes.clear();
  cluster.run_for(2s);
  EXPECT_TRUE(advance_removal(cluster.topology, "virginia-1", NodeMembership::kLeaving).ok());
}

TEST(Drain, OfAnAbsentNodeDoesNotWaitForTheRepairDelay) {
  ModelCluster cluster;
  cluster.absent_nodes = {kOregon};
  ASSERT_TRUE(drain_node(cluster.topology, "oregon-1").ok());
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.topology.nodes[kOregon].is_drained);
}

TEST(Drain, EstimatesTheTimeLeft) {
  ModelCluster cluster(100);
  for (ShardId shard = 0; shard < 100; ++shard) cluster.stored_bytes[shard] = uint64_t{1} << 30;
  cluster.add_node("virginia");
  ASSERT_TRUE(drain_node(cluster.topology, "virginia-1").ok());
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().queued_moves.size(), 58);
  EXPECT_EQ(cluster.get_status().remaining_bytes, uint64_t{60} << 30);
  EXPECT_FALSE(cluster.get_status().remaining_time);
  cluster.run_for(20s);
  const std::chrono::duration<double> estimate = cluster.get_status().remaining_time.value_or(0s);
  int seconds = 0;
  for (; cluster.count_moving_shards() > 0; ++seconds) cluster.run_for(1s);
  EXPECT_NEAR(estimate.count(), seconds, 0.15 * seconds);
}

}  // namespace
}  // namespace tideline
