#include <gtest/gtest.h>

#include "controller/model_cluster.h"
#include "model/shard_split.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kGibibyte = 1 << 30;
constexpr int kShardCount = 5;

// Gives each split's child `child_percent` of its parent's write rate.
void run_with_divided_rates(ModelCluster& cluster, Duration duration, int child_percent) {
  for (Duration elapsed(0); elapsed < duration; elapsed += 1s) {
    const size_t split_count = cluster.topology.splits.get_count();
    cluster.run_for(1s);
    for (const ShardSplit& split : cluster.topology.splits.list_splits().subspan(split_count)) {
      cluster.log_rates[split.child] = cluster.log_rates[split.parent] * child_percent / 100;
      cluster.log_rates[split.parent] -= cluster.log_rates[split.child];
    }
  }
}

TEST(Splitting, HalvesABusyShardUntilEachPartIsBelowTheLimit) {
  ModelCluster cluster(kShardCount);
  cluster.log_rates[2] = 60 * kMebibyte;
  cluster.log_rates[3] = 15 * kMebibyte;
  run_with_divided_rates(cluster, 9min, 50);
  EXPECT_EQ(cluster.topology.shards.size(), kShardCount);
  run_with_divided_rates(cluster, 40min, 50);
  EXPECT_EQ(cluster.topology.shards.size(), kShardCount + 3);
  EXPECT_EQ(cluster.count_changes("splitting shard 2, which writes 61440 KiB/s"), 1);
}

TEST(Splitting, NewControllersNeitherPostponeNorHastenASplit) {
  ModelCluster cluster(kShardCount);
  cluster.topology.cluster_version = kVersion6;
  cluster.log_rates[2] = 60 * kMebibyte;
  for (int minute = 1; minute <= 19; ++minute) {
    cluster.restart_controller();
    run_with_divided_rates(cluster, 1min, 50);
    if (minute != 10) {
      EXPECT_EQ(cluster.topology.splits.get_count(), minute < 10 ? 0 : 1) << "after minute " << minute;
    }
  }
}

TEST(Splitting, StopsAtAShardThatOnePartitionDominates) {
  ModelCluster cluster(kShardCount);
  cluster.log_rates[2] = 60 * kMebibyte;
  run_with_divided_rates(cluster, 40min, 5);
  EXPECT_EQ(cluster.topology.shards.size(), kShardCount + 1);
}

TEST(Splitting, SkipsAShardWhoseCopiesReportADominantPartition) {
  ModelCluster cluster(kShardCount);
  cluster.log_rates[2] = 60 * kMebibyte;
  cluster.dominated_shards = {2};
  cluster.run_for(15min);
  EXPECT_EQ(cluster.topology.shards.size(), kShardCount);

  const LoadReport report{.dominated_shards = {2}};
  LoadReport decoded;
  ASSERT_TRUE(decode(encode(report), decoded));
  EXPECT_EQ(decoded.dominated_shards, report.dominated_shards);
  // Without the list, the encoding is that of cluster version 5.
  EXPECT_EQ(encode(LoadReport()), encode(uint64_t{0}, uint32_t{1}, uint64_t{0}, false, false,
                                         report.round_trips_ms, report.replicas));
}

TEST(Splitting, WaitsUntilTheFilesOfTheLastSplitAreRewritten) {
  ModelCluster cluster(kShardCount);
  cluster.stored_bytes[1] = cluster.stored_bytes[kShardCount] = 100 * kGibibyte;
  cluster.run_for(70min);
  EXPECT_EQ(cluster.count_changes("splitting shard 1, which stores 102400 MiB"), 1);
  cluster.restart_controller();
  cluster.run_for(40min);
  EXPECT_EQ(cluster.topology.shards.size(), kShardCount + 1);
}

TEST(Splitting, WaitsForAbsentNodesAndForDiskSpace) {
  ModelCluster cluster(kShardCount, {.repair_delay = 24h, .is_balancing_enabled = false});
  const NodeId home = cluster.topology.shards[0].replicas[0];
  cluster.log_rates[0] = 20 * kMebibyte;
  cluster.stored_bytes[0] = 10 * kGibibyte;
  cluster.disk_bytes[home] = 15 * kGibibyte;
  cluster.run_for(15min);
  EXPECT_EQ(cluster.get_status().nodes_without_split_space.at(0), home);
  cluster.disk_bytes.clear();
  cluster.absent_nodes.insert(cluster.get_node("singapore-1"));
  cluster.log_rates[0] = 0;
  cluster.run_for(10s);
  cluster.log_rates[0] = 20 * kMebibyte;
  cluster.run_for(1min);
  EXPECT_EQ(cluster.topology.shards.size(), kShardCount);
  cluster.absent_nodes.clear();
  cluster.run_for(1min);
  EXPECT_EQ(cluster.topology.shards.size(), kShardCount + 1);
}

TEST(Splitting, ChildOfAPinnedShardIsPinned) {
  Topology topology = ModelCluster(kShardCount).topology;
  topology.shards[2].is_pinned = true;
  ASSERT_TRUE(split_shard(topology, 2).ok() && split_shard(topology, 3).ok());
  EXPECT_TRUE(topology.shards[kShardCount].is_pinned);
  EXPECT_FALSE(topology.shards[kShardCount + 1].is_pinned);
}

TEST(Splitting, RequestIsRepeatedUntilItIsAcknowledged) {
  Topology topology = ModelCluster(kShardCount).topology;
  topology.cluster_version = kVersion6;
  ASSERT_TRUE(split_shard_once(topology, 2, kShardCount).ok());
  ASSERT_EQ(decode_topology(encode(topology)), topology);
  ASSERT_TRUE(split_shard_once(topology, 2, kShardCount + 1).ok());
  EXPECT_EQ(topology.shards.size(), kShardCount + 1);
  ASSERT_TRUE(acknowledge_splits(topology, std::vector<uint32_t>{kShardCount}).ok());
  ASSERT_TRUE(split_shard_once(topology, 2, kShardCount + 1).ok());
  EXPECT_EQ(topology.shards.size(), kShardCount + 2);
}

TEST(Splitting, RequestIsRefusedBeforeTheUpgradeIsFinalized) {
  Topology topology = ModelCluster(kShardCount).topology;
  topology.cluster_version = kVersion5;
  EXPECT_TRUE(absl::IsFailedPrecondition(split_shard_once(topology, 2, kShardCount)));
  EXPECT_EQ(topology.shards.size(), kShardCount);
  // The controller's splits and those of one partition need no mark.
  EXPECT_TRUE(split_shard(topology, 2).ok() && split_partition(topology, "shop").ok());
  EXPECT_EQ(decode_topology(encode(topology)), topology);
}

TEST(Splitting, CanBeSwitchedOff) {
  ModelCluster cluster(kShardCount, {.is_splitting_enabled = false});
  cluster.log_rates[2] = 60 * kMebibyte;
  cluster.run_for(15min);
  EXPECT_EQ(cluster.topology.shards.size(), kShardCount);
}

}  // namespace
}  // namespace tideline
