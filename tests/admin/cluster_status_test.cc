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
    replica.set_has_history_conflict(name == "b");
    nodes.push_back({.name = name, .status = status});
  }
  const std::vector<std::string> problems = merge_node_reports(nodes, nullptr).list_problems();
  EXPECT_THAT(problems, Contains(HasSubstr("shard 0 has no leader, because several of its copies are")));
  EXPECT_THAT(problems, Contains("node c waits for both other copies to admit it to shards 0"));
  EXPECT_THAT(problems, Contains(HasSubstr("node b has another history")));
}

TEST(ClusterStatus, NamesAHungDiskAsTheCauseOfALostVote) {
  v1::NodeStatus status;
  status.set_state(v1::NodeStatus::SERVING);
  status.add_shards();
  v1::ReplicaStatus& replica = *status.add_replicas();
  replica.set_is_unverified(true);
  replica.set_impairment(v1::ReplicaStatus::LOG_STALLED);
  const auto problems = merge_node_reports({{.name = "a", .status = status}}, nullptr).list_problems();
  EXPECT_THAT(problems, Contains(HasSubstr("node a has a disk that completes no write")));
  EXPECT_THAT(problems, testing::Not(Contains(HasSubstr("waits for both other copies"))));
}

TEST(ClusterStatus, NamesTheUnreachableVotersOfTheLatestMembership) {
  std::vector<NodeReport> nodes{{.name = "b"}, {.name = "d"}, {.name = "e"}};
  for (const std::string name : {"c", "a"}) {
    v1::NodeStatus status;
    status.set_state(v1::NodeStatus::SERVING);
    status.add_shards();
    v1::ReplicaStatus& replica = *status.add_replicas();
    replica.set_last_index(name == "a" ? 9 : 5);
    for (const char* voter : {"a", "b", name == "a" ? "d" : "c"}) replica.add_voters(voter);
    nodes.push_back({.name = name, .status = status});
  }
  EXPECT_THAT(merge_node_reports(nodes, nullptr).list_problems(),
              Contains("shard 0 has no leader (unreachable voters: b, d)"));
}

TEST(ClusterStatus, CopyAtAForbiddenSiteIsAProblem) {
  ClusterStatus status{.nodes = {{.name = "a-1", .status = v1::NodeStatus()}}};
  status.topology = Topology{.sites = {{"a"}, {"b"}, {"c"}, {"d"}},
                             .nodes = {{"a-1", 0}, {"b-1", 1}, {"c-1", 2}},
                             .shards = {{.replicas = {0, 1, 2}, .permitted_sites = {0, 1, 3}}}};
  EXPECT_THAT(status.list_problems(), Contains(HasSubstr("shard 0 has a replica at site c")));
}

}  // namespace
}  // namespace tideline
