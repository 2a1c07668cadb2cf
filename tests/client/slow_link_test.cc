// Transfers that take longer than the failover timeout. Without a second connection they never complete.
#include "client/test_support.h"

namespace tideline::client {
namespace {

Transaction make_upload() { return Transaction().put("alice", "document", std::string(1 << 20, 'x')); }

TEST(SlowLinkTest, UploadAndDownloadCompleteWithSeveralEndpoints) {
  for (const Transaction& transaction : {make_upload(), Transaction().get("alice", "document")}) {
    FakeNode nodes[2];
    for (FakeNode& node : nodes) node.set_transfer_delay(1500ms);
    Client client(make_options({nodes[0].get_address(), nodes[1].get_address()}));
    EXPECT_EQ(client.execute(transaction).to_string(), "committed");
  }
}

TEST(SlowLinkTest, UploadCompletesIfConnectionsOpenSlowly) {
  FakeNode distant_node;
  distant_node.set_transfer_delay(3s);
  distant_node.set_setup_delay(500ms);
  FakeNode other_node({Answers{make_answer(v1::UNKNOWN)}});
  Client client(make_options({distant_node.get_address(), other_node.get_address()}));
  EXPECT_EQ(client.execute(make_upload()).to_string(), "committed");
}

TEST(SlowLinkTest, ConnectionsOfProbesAreClosed) {
  FakeNode nodes[2];
  nodes[0].set_mode(FakeNode::Mode::kSilent);
  Client client(make_options({nodes[0].get_address(), nodes[1].get_address()}));
  ASSERT_EQ(client.execute(make_write()).to_string(), "committed");
  nodes[0].set_mode(FakeNode::Mode::kServing);
  EXPECT_TRUE(wait_until([&] { return nodes[1].get_stream_count() == 0; }));
}

TEST(SlowLinkTest, TransferOutlastsLimitOnSilence) {
  FakeNode node;
  node.set_transfer_delay(4s);
  EXPECT_EQ(Client(make_options({node.get_address()})).execute(make_upload()).to_string(), "committed");
}

TEST(SlowLinkTest, UploadOnDeadConnectionDoesNotBlockFailover) {
  FakeNode nodes[2];
  nodes[0].set_mode(FakeNode::Mode::kDroppingAfterSend);
  nodes[1].set_mode(FakeNode::Mode::kSilent);
  Client client(make_options({nodes[0].get_address(), nodes[1].get_address()}));
  client.submit(make_upload(), {}, {.timeout = 1h});
  ASSERT_TRUE(wait_until([&] { return nodes[0].get_mode() == FakeNode::Mode::kServing; }));
  nodes[1].set_mode(FakeNode::Mode::kServing);
  EXPECT_EQ(client.execute(make_write()).to_string(), "committed");
}

TEST(SlowLinkTest, UploadOnDeadConnectionDoesNotBlockTheOnlyEndpoint) {
  FakeNode node;
  node.set_mode(FakeNode::Mode::kDroppingAfterSend);
  Client client(make_options({node.get_address()}));
  client.submit(make_upload(), {}, {.timeout = 1h});
  ASSERT_TRUE(wait_until([&] { return node.get_mode() == FakeNode::Mode::kServing; }));
  EXPECT_EQ(client.execute(make_write()).to_string(), "committed");
  EXPECT_EQ(client.execute(make_upload()).to_string(), "committed");
}

TEST(SlowLinkTest, UploadLeavesSilentNode) {
  FakeNode nodes[2];
  nodes[0].set_mode(FakeNode::Mode::kSilent);
  Client client(make_options({nodes[0].get_address(), nodes[1].get_address()}));
  EXPECT_EQ(client.execute(make_upload()).to_string(), "committed");
}

}  // namespace
}  // namespace tideline::client
