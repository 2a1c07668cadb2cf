#include "config/stored_config.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "config/sample_config.h"
#include "model/limits.h"
#include "model/topology_change.h"

namespace tideline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Each node is named by its site and a digit, such as "a1". `header` has top-level keys.
ClusterConfig make_config(std::string_view sites, const std::vector<std::string>& nodes,
                          const std::string& header = "shard_count = 6") {
  std::string text = "cluster_id = 'test'\n" + header + "\n";
  for (const char site : sites) text += fmt::format("[[sites]]\nname = '{}'\n", site);
  for (const std::string& node : nodes) {
    text += fmt::format(
        "[[nodes]]\nname = '{0}'\nsite = '{1}'\npeer_address = '{0}:1'\nclient_address = '{0}:2'\n"
        "data_directory = '/{0}'\n",
        node, node[0]);
  }
  return parse_cluster_config(text, "cluster.toml");
}

std::string get_message(const absl::Status& status) { return std::string(status.message()); }

class StoredTopologyTest : public testing::Test {
 protected:
  StoredTopologyTest() {
    topology_.version = 2;
    topology_.original_fingerprint = first_topology_.compute_fingerprint();
  }
  absl::Status add_node(const std::string& name) {
    return register_node(topology_, {name, name.substr(0, 1), name + ":1", name + ":2"});
  }

  const Topology first_topology_ = make_config("abcd", {"a1", "b1", "c1", "d1"}).make_topology();
  Topology topology_ = first_topology_;
};

TEST_F(StoredTopologyTest, NewNodesAndSitesMoveNoPartitionAndKeepTheFingerprint) {
  ASSERT_TRUE(add_node("e1").ok() && add_node("a2").ok());
  EXPECT_TRUE(topology_.is_successor_of(first_topology_));
  EXPECT_FALSE(first_topology_.is_successor_of(topology_));
  EXPECT_EQ(topology_.shards, first_topology_.shards);
  EXPECT_EQ(topology_.routes, first_topology_.routes);
  EXPECT_EQ(topology_.find_site("e"), SiteId{4});
  EXPECT_EQ(decode_topology(encode(topology_)), topology_);
}

TEST_F(StoredTopologyTest, VersionsThatGiveOneIdToTwoNodesAreNoSuccessors) {
  Topology other = topology_;
  ASSERT_TRUE(add_node("a2").ok() && register_node(other, {"a3", "a", "a3:1", "a3:2"}).ok());
  ++other.version;
  EXPECT_FALSE(other.is_successor_of(topology_));
}

TEST_F(StoredTopologyTest, DecodingRefusesIdsOutOfRangeAndTruncatedBytes) {
  const std::string bytes = encode(topology_);
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode_topology(bytes.substr(0, size)));
  const std::vector<std::function<void(Topology&)>> defects = {
      [](Topology& topology) { topology.nodes[0].site = 4; },
      [](Topology& topology) { topology.nodes[0].membership = NodeMembership::kRemoved; },
      [](Topology& topology) { topology.shards[0].replicas[2] = 4; },
      [](Topology& topology) { topology.routes[0].shards = {6}; },
      [](Topology& topology) { topology.routes[0].shards.clear(); }};
  for (const auto& add_defect : defects) {
    Topology topology = topology_;
    add_defect(topology);
    EXPECT_FALSE(decode_topology(encode(topology)));
  }
}

TEST_F(StoredTopologyTest, SystemPartitionIsOnShardZeroWhateverItsPrefix) {
  EXPECT_NE(topology_.find_shard("b/" + std::string(kMaxPartitionBytes - 2, 'x')), 0);
  EXPECT_EQ(topology_.find_shard("b/" + std::string(kMaxPartitionBytes - 1, 'x')), 0);
}

TEST_F(StoredTopologyTest, RefusalsNameTheirCause) {
  EXPECT_EQ(get_message(add_node("a1")), "node a1 is already a member of the cluster");
  ASSERT_TRUE(add_node("a2").ok() && add_node("a2").ok());
  EXPECT_EQ(topology_.nodes.size(), 5);
  Topology copy = topology_;
  EXPECT_EQ(get_message(register_node(copy, {"a2", "b", "a2:1", "a2:2"})),
            "node a2 was added at site a, not b");
  EXPECT_EQ(get_message(register_node(copy, {"a3", "a", "b1:1", "a3:2"})), "address b1:1 belongs to node b1");
  EXPECT_THAT(get_message(advance_membership(copy, "d1", NodeMembership::kLeaving)),
              HasSubstr("node d1 has 4 replicas, whose shards would be left without 3 sites: 1, 2, 3, 5"));
  EXPECT_EQ(get_message(advance_membership(copy, "z", NodeMembership::kRemoved)),
            "the cluster has no node \"z\"");

  ASSERT_TRUE(advance_membership(topology_, "a2", NodeMembership::kRemoved).ok());
  ASSERT_TRUE(advance_membership(topology_, "a2", NodeMembership::kActive).ok());
  EXPECT_FALSE(topology_.has_node(4));
  EXPECT_THAT(get_message(add_node("a2")), HasSubstr("a name cannot be used again"));
  EXPECT_TRUE(register_node(topology_, {"a3", "a", "a2:1", "a2:2"}).ok());
  while (topology_.nodes.size() < kMaxNodeCount)
    ASSERT_TRUE(add_node(fmt::format("b-{}", topology_.nodes.size())).ok());
  EXPECT_THAT(get_message(add_node("c2")), HasSubstr("which is the limit"));
}

TEST_F(StoredTopologyTest, ClusterVersionRisesOnlyIfEveryRemainingNodeSupportsIt) {
  ASSERT_TRUE(add_node("a2").ok());
  EXPECT_THAT(get_message(raise_cluster_version(topology_, 6, {6, 6, 5, 6, 6})),
              HasSubstr("node c1 supports"));
  EXPECT_THAT(get_message(raise_cluster_version(topology_, 6, {6, 6, 6, 6})),
              HasSubstr("node a2 is not connected"));
  EXPECT_EQ(topology_.cluster_version, kOldestClusterVersion);
  ASSERT_TRUE(advance_membership(topology_, "a2", NodeMembership::kRemoved).ok());
  EXPECT_TRUE(raise_cluster_version(topology_, 6, {6, 6, 6, 6, 0}).ok());
  EXPECT_TRUE(raise_cluster_version(topology_, 5, {}).ok());
  EXPECT_EQ(topology_.cluster_version, 6);
}

TEST_F(StoredTopologyTest, FileWithoutPermittedSitesKeepsEachShardAtItsSites) {
  EXPECT_THAT(topology_.shards[3].permitted_sites, ElementsAre(0, 1, 3));
  const ClusterConfig sample = parse_cluster_config(format_sample_config("test"), "cluster.toml");
  EXPECT_TRUE(sample.make_topology().shards[3].may_use_site(99));

  ASSERT_TRUE(permit_sites(topology_, {{"a", {"*"}}, {"b", {"d", "c", "b", "b"}}}).ok());
  EXPECT_TRUE(check_permitted_sites(topology_).ok());
  EXPECT_TRUE(topology_.shards[4].may_use_site(3));
  EXPECT_THAT(topology_.shards[1].permitted_sites, ElementsAre(1, 2, 3));
  EXPECT_THAT(get_message(permit_sites(topology_, {{"b", {"a", "b", "e"}}})), HasSubstr("no site \"e\""));
  ASSERT_TRUE(permit_sites(topology_, {{"b", {"a", "b", "c"}}}).ok());
  EXPECT_THAT(get_message(check_permitted_sites(topology_)), HasSubstr("shard 1 has a replica at site d"));
  for (const char* list : {"[]", "['a', 'b', 'a']", "['a', 'b', 'x']", "['*', 'a', 'b']"})
    EXPECT_THROW(make_config("abc", {"a1", "b1", "c1"}, fmt::format("permitted_sites = {}", list)),
                 ConfigError);
}

TEST_F(StoredTopologyTest, FileMayListTheNodesInAnyOrderAndLackSome) {
  ASSERT_TRUE(add_node("e1").ok() && add_node("a2").ok());
  ClusterConfig file = make_config("fdcba", {"f1", "a2", "d1", "c1", "b1", "a1"});
  file.nodes[2].client.advertised.host = "moved";
  file.nodes[1].peer_overrides[3] = {"private", 9};
  EXPECT_EQ(find_topology_conflict(file, topology_), "");
  const ClusterConfig config = apply_topology(file, topology_);
  EXPECT_THAT(config.get_node_names(), ElementsAre("a1", "b1", "c1", "d1", "e1", "a2", "f1"));
  for (const NodeConfig& node : config.nodes) EXPECT_EQ(config.sites[node.site].name, node.name.substr(0, 1));
  EXPECT_EQ(config.make_topology(), topology_);
  EXPECT_EQ(config.get_home_site(5), 1);
  EXPECT_EQ(find_client_address(config, topology_.nodes[3]), "moved:2");
  EXPECT_EQ(find_peer_address(config, 5, topology_.nodes[2]), "private:9");
  topology_.nodes[4].peer_address = "changed:1";
  EXPECT_EQ(find_peer_address(config, 5, topology_.nodes[4]), "changed:1");
}

TEST_F(StoredTopologyTest, FileMayNotChangeWhatIsFixed) {
  const std::vector<std::string> nodes = {"a1", "b1", "c1", "d1"};
  EXPECT_EQ(find_topology_conflict(make_config("abcd", nodes, "shard_count = 7"), topology_),
            "shard_count is 6, not 7");
  ClusterConfig file = make_config("abcd", nodes);
  file.sites[1].prefixes.emplace_back("eu/");
  EXPECT_EQ(find_topology_conflict(file, topology_), R"(site b has the prefixes ["b/"])");
  file = make_config("abcd", nodes);
  std::swap(file.nodes[0].site, file.nodes[1].site);
  EXPECT_EQ(find_topology_conflict(file, topology_), "node a1 is at site a, not b");
  EXPECT_THAT(find_topology_conflict(make_config("abcd", nodes, "shard_count = 6\nleader_site = 'a'"),
                                     first_topology_),
              HasSubstr("placement"));
  // A node is listed before add-node has run.
  EXPECT_EQ(find_topology_conflict(make_config("abcd", {"a1", "a2", "b1", "c1", "d1"}), first_topology_), "");
}

}  // namespace
}  // namespace tideline
