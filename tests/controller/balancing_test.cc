#include <gmock/gmock.h>

#include <cmath>

#include "base/random.h"
#include "controller/model_cluster.h"
#include "controller/rate_meter.h"
#include "model/placement_change.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMebibyte = 1 << 20;

void add_node_to_each_site(ModelCluster& cluster) {
  for (const Topology::Site& site : std::vector(cluster.topology.sites)) cluster.add_node(site.name);
}

// Returns the highest ratio between the loads of two nodes of a site.
double measure_imbalance(const ModelCluster& cluster,
                         const std::function<double(ShardId, int index)>& measure_copy) {
  const Topology& topology = cluster.topology;
  std::vector<double> loads(topology.nodes.size());
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    for (int index = 0; index < kReplicaCount; ++index)
      loads[topology.shards[shard].replicas[index]] += measure_copy(shard, index);
  }
  double ratio = 1;
  for (NodeId node = 0; node < loads.size(); ++node) {
    for (NodeId other = 0; other < loads.size(); ++other) {
      if (topology.nodes[node].site == topology.nodes[other].site)
        ratio = std::max(ratio, loads[node] / loads[other]);
    }
  }
  return ratio;
}

double measure_work_imbalance(ModelCluster& cluster) {
  return measure_imbalance(cluster, [&](ShardId shard, int index) {
    return static_cast<double>(cluster.log_rates[shard]) * (index == 0 ? 3 : 1);
  });
}

TEST(Balancing, GivesAddedNodesTheirShareOfAnIdleClusterAndThenRests) {
  ModelCluster cluster(64);
  const Topology original = cluster.topology;
  add_node_to_each_site(cluster);
  cluster.run_for(1min);
  EXPECT_LE(measure_imbalance(cluster, [](ShardId, int) { return 1; }), 1.15);
  EXPECT_LE(measure_imbalance(cluster, [](ShardId, int index) { return index == 0 ? 1 : 0; }), 7.0 / 6);
  EXPECT_LE(cluster.count_changes("(balance)"), 64 * 3 / 2);
  EXPECT_EQ(cluster.max_incoming_count, 2);
  for (ShardId shard = 0; shard < 64; ++shard) {
    for (int index = 0; index < kReplicaCount; ++index) {
      EXPECT_EQ(cluster.topology.nodes[cluster.topology.shards[shard].replicas[index]].site,
                original.nodes[original.shards[shard].replicas[index]].site);
    }
  }
  cluster.changes.clear();
  cluster.run_for(1min);
  EXPECT_THAT(cluster.changes, testing::IsEmpty());
}

TEST(Balancing, GivesAddedNodesTheirShareOfLeadersAndCopiesUnderLoad) {
  ModelCluster cluster(64);
  Random random(1);
  for (ShardId shard = 0; shard < 64; ++shard)
    cluster.log_rates[shard] = random.draw_integer(90, 110) * kMebibyte / 100;
  add_node_to_each_site(cluster);
  cluster.run_for(2min);
  EXPECT_LE(measure_work_imbalance(cluster), 1.2);
  EXPECT_LE(measure_imbalance(cluster, [](ShardId, int) { return 1; }), 1.25);
  EXPECT_LE(measure_imbalance(cluster, [](ShardId, int index) { return index == 0 ? 1 : 0; }), 1.4);
}

TEST(Balancing, RestsWhileTheBusyShardsChangeEveryFewMinutes) {
  ModelCluster cluster(64);
  add_node_to_each_site(cluster);
  Random random(1);
  for (int period = 0; period < 40; ++period) {
    if (period == 20) cluster.changes.clear();
    for (ShardId shard = 0; shard < 64; ++shard)
      cluster.log_rates[shard] = (random.draw_chance(10) ? 3 : 1) * kMebibyte;
    cluster.run_for(3min);
  }
  EXPECT_LE(cluster.count_changes("(balance)"), 10);
}

TEST(Balancing, EvensUnevenWorkAndIgnoresItsNoise) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Random random(seed);
    ModelCluster cluster(64);
    for (ShardId shard = 0; shard < 64; ++shard)
      cluster.log_rates[shard] =
          random.draw_integer(50, random.draw_chance(10) ? 600 : 150) * kMebibyte / 200;
    add_node_to_each_site(cluster);
    cluster.run_for(2min);
    EXPECT_LE(measure_work_imbalance(cluster), 1.2) << "seed " << seed;
    cluster.changes.clear();
    const std::map<ShardId, uint64_t> mean_rates = cluster.log_rates;
    for (int second = 0; second < 600; ++second) {
      for (const auto& [shard, rate] : mean_rates)
        cluster.log_rates[shard] = rate * random.draw_integer(95, 105) / 100;
      cluster.run_for(1s);
    }
    // Noise triggers the moves that were just below the threshold, but no copy oscillates.
    for (const std::string& change : cluster.changes) {
      if (!change.starts_with("moving")) continue;
      EXPECT_EQ(cluster.count_changes(change), 1) << change << ", seed " << seed;
    }
    EXPECT_LE(measure_work_imbalance(cluster), 1.25) << "seed " << seed;
  }
}

TEST(Balancing, KeepsTheLeaderCountsOfASiteWithinOneUnderUnevenWork) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Random random(seed);
    ModelCluster cluster(80);
    for (ShardId shard = 0; shard < 80; ++shard)
      cluster.log_rates[shard] = (random.draw_chance(12) ? 6 : 1) * kMebibyte;
    for (uint64_t count = 0; count <= seed % 3; ++count) add_node_to_each_site(cluster);
    cluster.run_for(3min);
    const auto& nodes = cluster.topology.nodes;
    for (NodeId node = 0; node < nodes.size(); ++node) {
      for (NodeId other = 0; other < nodes.size(); ++other) {
        if (nodes[node].site != nodes[other].site) continue;
        EXPECT_LE(cluster.count_leaders(node), cluster.count_leaders(other) + 1) << "seed " << seed;
      }
    }
    cluster.changes.clear();
    cluster.run_for(1min);
    EXPECT_THAT(cluster.changes, testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(Balancing, RestsThroughSmallDriftsButFollowsALargeShift) {
  ModelCluster cluster(80);
  for (int count = 0; count < 3; ++count) add_node_to_each_site(cluster);
  for (ShardId shard = 0; shard < 80; ++shard) cluster.log_rates[shard] = kMebibyte;
  cluster.run_for(2min);
  cluster.changes.clear();
  Random random(1);
  for (ShardId shard = 0; shard < 80; ++shard)
    cluster.log_rates[shard] = random.draw_integer(80, 120) * kMebibyte / 100;
  cluster.run_for(20min);
  EXPECT_THAT(cluster.changes, testing::IsEmpty());
  cluster.log_rates[7] = 5 * kMebibyte;
  cluster.run_for(20min);
  EXPECT_GT(cluster.count_changes("(balance)"), 0);
}

TEST(Balancing, LeavesTheDefaultPlacementAlone) {
  ModelCluster cluster(64);
  cluster.log_rates[7] = 100 * kMebibyte;
  cluster.run_for(1min);
  EXPECT_THAT(cluster.changes, testing::IsEmpty());
}

TEST(Balancing, FillsDisksOfDifferentSizesAlike) {
  ModelCluster cluster(64);
  for (ShardId shard = 0; shard < 64; ++shard) cluster.stored_bytes[shard] = 1024 * kMebibyte;
  const NodeId large = cluster.add_node("tokyo");
  const NodeId small = cluster.get_node("tokyo-1");
  cluster.disk_bytes[small] = 20 * 1024 * kMebibyte;
  cluster.disk_bytes[large] = 100 * 1024 * kMebibyte;
  cluster.run_for(5min);
  EXPECT_LE(cluster.topology.count_replicas(small), 14);
  cluster.changes.clear();
  cluster.run_for(1min);
  EXPECT_THAT(cluster.changes, testing::IsEmpty());
}

TEST(Balancing, WaitsWhileANodeIsAbsentOrOnProbation) {
  ModelCluster cluster;
  const NodeId added = cluster.add_node("tokyo");
  cluster.absent_nodes = {cluster.get_node("virginia-1"), added};
  cluster.run_for(1min);
  cluster.absent_nodes.erase(added);
  cluster.run_for(2min);
  EXPECT_THAT(cluster.changes, testing::IsEmpty());
  cluster.absent_nodes = {added};
  cluster.run_for(10s);
  cluster.absent_nodes.clear();
  cluster.run_for(1min);
  EXPECT_THAT(cluster.changes, testing::IsEmpty());
  cluster.run_for(1min);
  EXPECT_EQ(cluster.topology.count_replicas(added), 6);
}

TEST(Balancing, WaitsWhileANodeOfAnotherSiteCatchesUp) {
  ModelCluster cluster;
  const NodeId added = cluster.add_node("tokyo");
  cluster.catching_up_nodes = {cluster.get_node("virginia-1")};
  cluster.run_for(1min);
  EXPECT_THAT(cluster.changes, testing::IsEmpty());
  cluster.catching_up_nodes.clear();
  cluster.run_for(1min);
  EXPECT_EQ(cluster.topology.count_replicas(added), 6);
}

TEST(Balancing, MovesOneCopyAtATimeToAnOverloadedNode) {
  ModelCluster cluster;
  const NodeId added = cluster.add_node("tokyo");
  cluster.overloaded_nodes = {added};
  cluster.run_for(1min);
  EXPECT_EQ(cluster.max_incoming_count, 1);
  EXPECT_EQ(cluster.topology.count_replicas(added), 6);
}

TEST(Balancing, SkipsPinnedShardsDedicatedNodesAndDisabledClusters) {
  for (const int variant : {0, 1, 2}) {
    ModelCluster cluster(20, {.is_balancing_enabled = variant != 0});
    cluster.topology.nodes[cluster.add_node("tokyo")].is_dedicated = variant == 1;
    for (Topology::Shard& shard : cluster.topology.shards) shard.is_pinned = variant == 2;
    cluster.run_for(1min);
    EXPECT_THAT(cluster.changes, testing::IsEmpty()) << "variant " << variant;
  }
}

TEST(Balancing, StatusAnnouncesTheMovesToAnAddedNodeFromItsRegistrationOn) {
  ModelCluster cluster;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().planning_obstacle, "");
  const NodeId node = cluster.add_node("tokyo");
  cluster.topology.nodes[node].membership = NodeMembership::kJoining;
  cluster.absent_nodes = {node};
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status().planning_obstacle, "node tokyo-2 has not joined");
  cluster.topology.nodes[node].membership = NodeMembership::kActive;
  EXPECT_EQ(cluster.get_status().planning_obstacle, "node tokyo-2 has not reported its load");

  // The node is on probation for as long as it was absent.
  cluster.absent_nodes.clear();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.count_moving_shards(), 0);
  EXPECT_THAT(cluster.get_status().queued_moves, testing::Not(testing::IsEmpty()));

  cluster.catching_up_nodes = {cluster.get_node("oregon-1")};
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().planning_obstacle, "a copy is catching up");

  cluster.catching_up_nodes.clear();
  cluster.run_for(1min);
  EXPECT_GT(cluster.topology.count_replicas(node), 0);
  EXPECT_THAT(cluster.get_status().queued_moves, testing::IsEmpty());
  EXPECT_EQ(cluster.get_status().planning_obstacle, "");
}

TEST(Balancing, SettlesAfterRandomFaultsAndDrains) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    ModelCluster cluster(20, {.repair_delay = 30s});
    const Topology original = cluster.topology;
    for (int step = 0; step < 30; ++step) {
      const auto node = static_cast<NodeId>(random.draw_index(cluster.topology.nodes.size()));
      const Topology::Node entry = cluster.topology.nodes[node];
      Topology next = cluster.topology;
      const int choice = random.draw_integer(0, 4);
      if (choice == 0 && drain_node(next, entry.name).ok()) cluster.topology = next;
      if (choice == 1) cluster.add_node(original.sites[entry.site].name);
      if (choice == 2) cluster.absent_nodes = {node};
      if (choice == 3) cluster.absent_nodes.clear();
      if (choice == 4) cluster.restart_controller();
      cluster.run_for(std::chrono::seconds(random.draw_integer(1, 20)));
    }
    cluster.absent_nodes.clear();
    for (const Topology::Node& node : cluster.topology.nodes)
      ASSERT_TRUE(cancel_drain(cluster.topology, node.name).ok());
    cluster.run_for(3min);
    EXPECT_EQ(cluster.count_moving_shards(), 0);
    EXPECT_THAT(cluster.get_status().queued_moves, testing::IsEmpty());
    for (ShardId shard = 0; shard < original.shards.size(); ++shard) {
      for (int index = 0; index < kReplicaCount; ++index)
        EXPECT_EQ(cluster.topology.nodes[cluster.topology.shards[shard].replicas[index]].site,
                  original.shards[shard].replicas[index] + 0);
    }
  }
}

TEST(RateMeter, FollowsAChangeAndSkipsAReset) {
  RateMeter meter;
  uint64_t count = 1'000'000;
  Time now;
  const auto run_for = [&](int seconds, uint64_t rate) {
    for (int second = 0; second < seconds; ++second) meter.record_sample(count += rate, now += 1s);
  };
  run_for(2, 100);
  EXPECT_EQ(meter.get_rate(), 100);
  count = 0;
  run_for(600, 500);
  EXPECT_NEAR(meter.get_rate(), 500, 1);
  run_for(5, 0);
  EXPECT_NEAR(meter.get_rate(), 480, 5);
}

}  // namespace
}  // namespace tideline
