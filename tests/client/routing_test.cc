// Requests go to the listed node of the client's site that is the home of their shard.
#include "base/hash.h"
#include "client/test_support.h"

namespace tideline::client {
namespace {

class RoutingTest : public testing::Test {
 protected:
  // Nodes 0 and 1 are at one site, and node 2 at another. Each is the home of the shard with its index.
  RoutingTest() {
    v1::ClusterDescription& description = description_;
    description.set_node_name("0");
    auto& hashed_route = *description.add_routes();
    for (uint32_t index = 0; index < nodes_.size(); ++index) {
      auto& node = *description.add_nodes();
      node.set_name(std::to_string(index));
      node.set_site(index < 2 ? "near" : "far");
      node.set_client_address(nodes_[index].get_address());
      description.add_shards()->add_replicas(node.name());
      auto& route = *description.add_routes();
      route.set_prefix(node.name() + "/");
      route.add_shards(index);
      if (index < 2) hashed_route.add_shards(index);
    }
    publish_description();
  }

  // Returns the node that got the last send of `transaction`, or -1 if it has not committed.
  int find_receiver(Client& client, const Transaction& transaction) {
    const Result result = client.execute(transaction);
    for (int index = 0; result.is_committed() && index < std::ssize(nodes_); ++index) {
      const std::vector<v1::Transaction> sends = nodes_[index].get_sends();
      if (!sends.empty() && sends.back().request_id() == result.request_id) return index;
    }
    return -1;
  }
  bool wait_for_receiver(Client& client, const Transaction& transaction, int index) {
    return wait_until([&] { return find_receiver(client, transaction) == index; });
  }
  static Transaction make_add(const std::string& partition) {
    return Transaction().add(partition, "balance", 1);
  }
  // No node is left for being slow.
  ClientOptions make_listing_options(std::initializer_list<int> indexes) const {
    ClientOptions options{.timeout = 60s, .failover_timeout = 10min};
    for (const int index : indexes) options.endpoints.push_back(nodes_[index].get_address());
    return options;
  }

  void publish_description() {
    for (FakeNode& node : nodes_) node.set_description(description_);
  }

  std::array<FakeNode, 3> nodes_;
  v1::ClusterDescription description_;
};

TEST_F(RoutingTest, SendsToTheHomeOfTheFirstPartitionAtTheClientsSite) {
  Client client(make_listing_options({0, 1, 2}));
  ASSERT_TRUE(wait_for_receiver(client, make_add("1/alice"), 1));
  EXPECT_TRUE(wait_for_receiver(client, make_add("2/carol").add("1/alice", "balance", 1), 1));
  EXPECT_EQ(find_receiver(client, make_add("0/bob").add("1/alice", "balance", 1)), 0);
  EXPECT_EQ(find_receiver(client, make_add("2/carol")), 0);
  for (int number = 0; number < 16; ++number) {
    const std::string partition = "account-" + std::to_string(number);
    EXPECT_TRUE(wait_for_receiver(client, make_add(partition), static_cast<int>(hash_bytes(partition) % 2)));
  }
  EXPECT_EQ(nodes_[2].get_stream_count(), 0);
}

TEST_F(RoutingTest, FollowsAMoveOfTheHome) {
  Client client(make_listing_options({0, 1}));
  ASSERT_TRUE(wait_for_receiver(client, make_add("1/alice"), 1));
  description_.mutable_shards(1)->set_replicas(0, "0");
  publish_description();
  // Only a client with much traffic asks for descriptions.
  for (int count = 0; count < 400; ++count) ASSERT_TRUE(client.execute(make_add("0/bob")).is_committed());
  EXPECT_TRUE(wait_for_receiver(client, make_add("1/alice"), 0));
}

TEST_F(RoutingTest, SendsToTheCopiesAtTheNextSiteWhileItsOwnIsLost) {
  description_.set_node_name("2");
  description_.mutable_shards(2)->add_replicas("1");
  publish_description();
  Client client(make_listing_options({2, 0, 1}));
  EXPECT_EQ(find_receiver(client, make_add("2/carol")), 2);
  nodes_[2].stop_server();
  EXPECT_TRUE(wait_for_receiver(client, make_add("2/carol"), 1));
  EXPECT_TRUE(wait_for_receiver(client, make_add("2/carol").add("0/bob", "balance", 1), 0));
}

TEST_F(RoutingTest, UsesNoNodeThatIsNotAnEndpoint) {
  Client client(make_listing_options({0, 2}));
  for (int count = 0; count < 50; ++count) ASSERT_EQ(find_receiver(client, make_add("1/alice")), 0);
  EXPECT_EQ(nodes_[1].get_stream_count(), 0);
}

TEST_F(RoutingTest, LeavesASilentHomeAndReturns) {
  Client client(make_options({nodes_[0].get_address(), nodes_[1].get_address()}));
  ASSERT_TRUE(wait_for_receiver(client, make_add("1/alice"), 1));
  nodes_[1].set_mode(FakeNode::Mode::kSilent);
  EXPECT_EQ(find_receiver(client, make_add("1/alice")), 0);
  nodes_[1].set_mode(FakeNode::Mode::kServing);
  EXPECT_TRUE(wait_for_receiver(client, make_add("1/alice"), 1));
}

}  // namespace
}  // namespace tideline::client
