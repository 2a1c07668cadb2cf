#include "model/shard_workers.h"

#include <gmock/gmock.h>

#include "model/shard_split.h"

namespace tideline {
namespace {

using testing::Each;

// Each node is a site, and shards are dealt to the nodes by id.
Topology make_topology(NodeId node_count, ShardId shard_count) {
  Topology topology{.version = 1};
  topology.nodes.resize(node_count);
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    const auto get_node = [&](int offset) { return static_cast<NodeId>((shard + offset) % node_count); };
    topology.shards.push_back({.replicas = {get_node(0), get_node(1), get_node(2)},
                               .home_site = static_cast<SiteId>(shard % node_count)});
  }
  return topology;
}

// Returns for each worker the number of its shards whose home is the node `home`.
std::vector<int> count_shards(const Topology& topology, const ShardWorkers& workers, size_t worker_count,
                              NodeId home) {
  std::vector<int> shard_counts(worker_count);
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard)
    shard_counts[workers[shard]] += topology.shards[shard].replicas[0] == home ? 1 : 0;
  return shard_counts;
}

TEST(ShardWorkersTest, HalvingAllShardsSpreadsTheLeadersEvenly) {
  constexpr int kWorkerCount = 8;
  for (NodeId node = 0; node < 20; ++node) {
    Topology topology = make_topology(20, 80);
    ShardWorkers workers(topology.assign_workers(node, kWorkerCount));
    for (ShardId parent = 0; parent < 80; ++parent) {
      ASSERT_TRUE(split_shard(topology, parent).ok());
      workers.assign_children(topology, node, kWorkerCount, topology.shards.size() - 1);
    }
    EXPECT_THAT(count_shards(topology, workers, kWorkerCount, node), Each(1));
  }
}

TEST(ShardWorkersTest, ChildSharesNoWorkerWithItsParentUnlessItsReplicaExistedAtTheStart) {
  Topology topology = make_topology(3, 6);
  ShardWorkers workers(topology.assign_workers(0, 2));
  const ShardWorkers copy = workers;
  ASSERT_EQ(workers[6], workers[0]);
  ASSERT_TRUE(split_shard(topology, 0).ok());
  workers.assign_children(topology, 0, 2, 6, std::vector<ShardId>{0, 6});
  EXPECT_EQ(copy[6], copy[0]);
  workers.assign_children(topology, 0, 2, 6);
  EXPECT_NE(copy[6], copy[0]);
}

TEST(ShardWorkersTest, NewNodeSpreadsTheShardsOfEachHome) {
  constexpr int kWorkerCount = 5;
  Topology topology = make_topology(5, 50);
  topology.nodes.emplace_back();
  const ShardWorkers workers(topology.assign_workers(5, kWorkerCount));
  for (NodeId home = 0; home < 5; ++home)
    EXPECT_THAT(count_shards(topology, workers, kWorkerCount, home), Each(2));
}

}  // namespace
}  // namespace tideline
