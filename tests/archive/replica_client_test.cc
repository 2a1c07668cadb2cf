#include "archive/log/replica_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/stored_config.h"

namespace tideline::archive {
namespace {

TEST(ReplicaClientTest, ListsTheNodesThatAShardIsLeavingAfterItsNewOnes) {
  ClusterConfig config{.cluster_id = "cluster", .sites = make_default_sites(), .shard_count = 1};
  for (int number = 1; number <= 2; ++number) {
    for (SiteId site = 0; site < config.sites.size(); ++site)
      config.nodes.push_back({.name = config.sites[site].name + "-" + std::to_string(number), .site = site});
  }
  Topology topology = config.make_topology();
  const ReplicaNodes old_nodes = topology.shards[0].replicas;
  ReplicaNodes new_nodes = old_nodes;
  for (NodeId& node : new_nodes) node = (node + config.sites.size()) % config.nodes.size();
  topology.set_replicas(0, new_nodes);
  topology.version = topology.get_next_version();

  const std::vector<NodeId> nodes = ReplicaClient(apply_topology(config, topology)).list_replicas(0);
  ASSERT_EQ(nodes.size(), 2 * kReplicaCount);
  EXPECT_THAT(std::vector(nodes.begin() + kReplicaCount, nodes.end()),
              testing::UnorderedElementsAreArray(old_nodes));
}

}  // namespace
}  // namespace tideline::archive
