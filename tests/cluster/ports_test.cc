#include "cluster/ports.h"

#include <gtest/gtest.h>

#include <set>

namespace tideline {
namespace {

// Random choices alone would repeat about 15 of these 400 blocks.
TEST(PortsTest, ClustersThatHaveNotStartedGetDifferentPorts) {
  std::set<uint16_t> ports;
  for (int index = 0; index < 80; ++index) {
    ClusterConfig config;
    config.nodes.resize(5);
    assign_free_ports(config);
    for (const NodeConfig& node : config.nodes) ports.insert(node.client.listen.port);
  }
  EXPECT_EQ(ports.size(), 400U);
}

}  // namespace
}  // namespace tideline
