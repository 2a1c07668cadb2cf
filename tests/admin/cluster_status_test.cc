#include "admin/cluster_status.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

TEST(ClusterStatus, NamesTheCausesOfAWaitForDisks) {
  std::vector<NodeReport> nodes;
  for (const std::string name : {"a", "b", "c"}) {
    v1::NodeStatus status;
    status.set_state(v1::NodeStatus::SERVING);
    status.add_shards();
    v1::ReplicaStatus& replica = *status.add_replicas();
    replica.set_is_recovering(name != "c");
    replica.set_is_unverified(name == "c");
    if (name == "c") status.add_conflicting_sites("oregon");
    nodes.push_back({.name = name, .status = status});
  }
  const std::vector<std::string> problems = merge_node_reports(nodes, nullptr).list_problems();
  EXPECT_THAT(problems, Contains(HasSubstr("shard 0 has no leader, because several of its copies are")));
  EXPECT_THAT(problems, Contains("node c must compare its disk with both other copies of shards 0"));
  EXPECT_THAT(problems, Contains(HasSubstr("node c stays out of the cluster")));
}

}  // namespace
}  // namespace tideline
