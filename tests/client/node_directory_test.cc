#include "client/node_directory.h"

#include <gmock/gmock.h>

namespace tideline::client {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

// The first letter of each name is its site, and the first node answers.
v1::ClusterDescription describe_nodes(const std::vector<std::string>& names,
                                      const char* cluster_id = "payments") {
  v1::ClusterDescription description;
  description.set_cluster_id(cluster_id);
  description.set_node_name(names.at(0));
  for (const std::string& name : names) {
    auto& node = *description.add_nodes();
    node.set_name(name);
    node.set_site(name.substr(0, 1));
    node.set_client_address(name + ":1");
  }
  return description;
}

std::vector<std::string> take_targets(NodeDirectory& directory) {
  std::vector<std::string> targets;
  for (const NodeAddress& address : directory.take_changed_addresses().value_or(std::vector<NodeAddress>()))
    targets.push_back(address.target);
  return targets;
}

TEST(NodeDirectoryTest, AppendsTwoNodesOfEachSiteWithTheNearestSiteFirst) {
  NodeDirectory directory({.endpoints = {"proxy:1"}});
  ASSERT_TRUE(directory.accept_description(describe_nodes({"t1", "t2", "t3", "a1"})).ok());
  EXPECT_THAT(take_targets(directory), ElementsAre("proxy:1", StartsWith("t"), StartsWith("t"), "a1:1"));
  EXPECT_FALSE(directory.take_changed_addresses());
}

TEST(NodeDirectoryTest, LaterDescriptionReplacesTheNodesUnlessItIsForeign) {
  NodeDirectory directory({.endpoints = {"a1:1"}});
  ASSERT_TRUE(directory.accept_description(describe_nodes({"a1", "b1"})).ok());
  ASSERT_TRUE(directory.accept_description(describe_nodes({"a1", "b2"})).ok());
  EXPECT_FALSE(directory.accept_description(describe_nodes({"c1"}, "staging")).ok());
  EXPECT_THAT(take_targets(directory), ElementsAre("a1:1", "b2:1"));
}

TEST(NodeDirectoryTest, DiscoveryCanBeDisabled) {
  NodeDirectory directory({.endpoints = {"a1:1"}, .discover_nodes = false});
  ASSERT_TRUE(directory.accept_description(describe_nodes({"a1", "b1"})).ok());
  EXPECT_THAT(take_targets(directory), ElementsAre("a1:1"));
}

}  // namespace
}  // namespace tideline::client
