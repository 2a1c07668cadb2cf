// Nodes that support different cluster versions. The next version is artificial: it has the newest one's
// fields.
#include <atomic>
#include <thread>

#include "server/test_client.h"

namespace tideline {
namespace {

constexpr ClusterVersion kCurrentVersion = kNewestClusterVersion;
constexpr ClusterVersion kNextVersion = kCurrentVersion + 1;
constexpr ClusterVersions kCurrentRelease{kCurrentVersion, kCurrentVersion, kCurrentVersion};
constexpr ClusterVersions kNextRelease{kCurrentVersion, kCurrentVersion, kNextVersion};
constexpr ClusterVersions kFinalizedNextRelease{kCurrentVersion, kNextVersion, kNextVersion};

class ClusterVersionTest : public testing::Test {
 protected:
  void restart_node(NodeId node, ClusterVersions versions) {
    EXPECT_EQ(cluster_.get_status(node).counters().at("malformed_messages"), 0);
    cluster_.stop_node(node);
    cluster_.start_node(node, versions);
  }

  // Adds 1 to a counter at each site, and resends to one node after another until that is confirmed.
  void increment_counters() {
    auto transaction = parse_text<v1::Transaction>(R"(
        operations { kind: ADD partition: "a/1" item: "item" amount: 1 }
        operations { kind: ADD partition: "b/1" item: "item" amount: 1 }
        operations { kind: ADD partition: "c/1" item: "item" amount: 1 })");
    transaction.set_request_id("increment-" + std::to_string(commit_count_));
    EXPECT_TRUE(wait_until([&] {
      const auto channel = cluster_.connect_to_node(++send_count_ % TestCluster::kNodeCount);
      v1::Answer answer;
      return v1::Tideline::NewStub(channel)->Execute(make_context().get(), transaction, &answer).ok() &&
             answer.outcome() == v1::COMMITTED;
    }));
    ++commit_count_;
  }

  TestCluster cluster_;
  std::atomic<int> commit_count_ = 0;
  size_t send_count_ = 0;
};

TEST_F(ClusterVersionTest, UpgradeDowngradeAndSwitchConfirmEachRequestOnce) {
  cluster_.start_all_nodes();
  std::jthread client([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) increment_counters();
  });
  const std::vector<std::pair<NodeId, ClusterVersions>> steps = {
      {0, kNextRelease}, {1, kNextRelease}, {0, kCurrentRelease},
      {0, kNextRelease}, {2, kNextRelease}, {1, kFinalizedNextRelease}};
  for (const auto& [node, versions] : steps) {
    restart_node(node, versions);
    cluster_.start_all_nodes();
    const int expected_count = commit_count_ + 10;
    ASSERT_TRUE(wait_until([&] { return commit_count_ >= expected_count; }));
  }
  client = {};
  for (NodeId node = 0; node < TestCluster::kNodeCount; ++node) {
    const std::string partition = cluster_.get_config().sites[node].name + "/1";
    EXPECT_EQ(
        execute_transaction(cluster_.connect_to_node(node), make_get(partition)).results(0).integer_value(),
        commit_count_);
    EXPECT_EQ(cluster_.get_status(node).counters().at("malformed_messages"), 0);
  }
  // Node 2 has learned of the next version only from the messages of node 1, and may have stored epochs of
  // it.
  cluster_.stop_node(2);
  EXPECT_THAT([&] { cluster_.start_node(2, kCurrentRelease); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("cannot be undone")));
}

TEST_F(ClusterVersionTest, StatusNamesTheVersionsOfARefusedPeer) {
  cluster_.start_node(0, kFinalizedNextRelease);
  cluster_.start_node(1, kCurrentRelease);
  v1::NodeStatus status;
  ASSERT_TRUE(wait_until([&] {
    status = cluster_.get_status(0);
    return !status.links(0).refusal_cause().empty();
  }));
  EXPECT_THAT(status.links(0).refusal_cause(),
              testing::StartsWith("b-1 uses cluster version " + std::to_string(kCurrentVersion)));
  EXPECT_EQ(status.oldest_cluster_version(), kCurrentVersion);
  EXPECT_EQ(status.cluster_version(), kNextVersion);
  EXPECT_EQ(status.newest_cluster_version(), kNextVersion);
}

}  // namespace
}  // namespace tideline
