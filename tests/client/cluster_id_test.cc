// A client sends only to the nodes of one cluster.
#include "client/test_support.h"

namespace tideline::client {
namespace {

class ClusterIdTest : public testing::Test {
 protected:
  void SetUp() override { foreign_node_.set_cluster_id("staging"); }
  // The count includes probes.
  void TearDown() override { EXPECT_EQ(foreign_node_.get_batch_count(), 0); }

  FakeNode own_node_;
  FakeNode foreign_node_;
};

TEST_F(ClusterIdTest, FailoverSkipsNodeOfOtherCluster) {
  FakeNode last_node;
  ClientOptions options =
      make_options({own_node_.get_address(), foreign_node_.get_address(), last_node.get_address()});
  options.failover_timeout = 60s;
  Client client(options);
  ASSERT_TRUE(client.execute(make_write()).is_committed());
  own_node_.stop_server();
  EXPECT_TRUE(client.execute(make_write()).is_committed());
  EXPECT_EQ(last_node.get_sends().size(), 1);
}

TEST_F(ClusterIdTest, OptionAppliesToFirstSend) {
  ClientOptions options = make_options({foreign_node_.get_address(), own_node_.get_address()});
  options.cluster_id = "payments";
  EXPECT_TRUE(Client(options).execute(make_write()).is_committed());
}

TEST_F(ClusterIdTest, ResultNamesBothClusters) {
  ClientOptions options = make_options({foreign_node_.get_address()});
  options.cluster_id = "payments";
  Client client(options);
  EXPECT_TRUE(wait_until([&] {
    const Result result = client.execute(make_write(), {.timeout = 100ms});
    EXPECT_EQ(result.outcome, Outcome::kAborted);
    return result.message.ends_with("the node belongs to cluster staging, not payments)");
  }));
}

}  // namespace
}  // namespace tideline::client
