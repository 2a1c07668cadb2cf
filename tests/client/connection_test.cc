#include "client/stream.h"
#include "client/test_support.h"
#include "support/tcp_sockets.h"

namespace tideline::client {
namespace {

// Returns the congestion control of each connection to `node`.
std::vector<std::string> list_client_sockets(const FakeNode& node) {
  const std::string address = node.get_address();
  return list_congestion_controls(SocketEnd::kRemote, std::stoi(address.substr(address.rfind(':') + 1)));
}

TEST(SocketOptionsTest, ConnectionsOfSuccessiveClientsDoNotUseBbr) {
  if (!is_bbr_default()) GTEST_SKIP() << "net.ipv4.tcp_congestion_control is not bbr";
  for (int client_index = 0; client_index < 3; ++client_index) {
    FakeNode node;
    Client client({.endpoints = {node.get_address()}, .failover_timeout = std::chrono::hours(1)});
    ASSERT_TRUE(client.execute(make_write()).is_committed());
    EXPECT_THAT(list_client_sockets(node), testing::ElementsAre(testing::AnyOf("cubic", "reno")));
  }
}

TEST(ChannelSocketTest, ShutdownEndsTheConnectionOfItsChannel) {
  FakeNode node;
  const auto socket = std::make_shared<ChannelSocket>();
  ChannelSettings settings = make_channel_settings({});
  v1::Tideline::Stub stub(open_channel({node.get_address()}, settings, socket));
  grpc::ClientContext context;
  const auto stream = stub.ExecuteStream(&context);
  ASSERT_TRUE(wait_until([&] { return node.get_stream_count() == 1; }));
  socket->shut_down();
  EXPECT_EQ(stream->Finish().error_code(), grpc::UNAVAILABLE);
}

TEST(ChannelSocketTest, ShutdownSparesALaterSocketWithTheSameDescriptor) {
  std::array<int, 2> first_pair{};
  std::array<int, 2> second_pair{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, first_pair.data()), 0);
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, second_pair.data()), 0);
  ChannelSocket socket;
  socket.assign_descriptor(first_pair[0]);
  ASSERT_EQ(dup2(second_pair[0], first_pair[0]), first_pair[0]);
  socket.shut_down();
  EXPECT_EQ(send(second_pair[0], "x", 1, MSG_NOSIGNAL), 1);
  for (const int descriptor : {first_pair[0], first_pair[1], second_pair[0], second_pair[1]})
    close(descriptor);
}

TEST(ConnectionsPerNodeTest, EachRequestIsSentOnceOnOneOfTheConnections) {
  constexpr size_t kConnectionCount = 5;
  constexpr size_t kBurstSize = 20;
  FakeNode node;
  const std::string address = node.get_address();
  std::atomic<size_t> commit_count = 0;
  Client client({.endpoints = {address},
                 .failover_timeout = std::chrono::hours(1),
                 .connections_per_node = kConnectionCount});
  for (size_t burst_count = 1; burst_count <= 2 * kConnectionCount; ++burst_count) {
    // The requests of one task form one batch.
    client.schedule_task({}, [&] {
      for (size_t index = 0; index < kBurstSize; ++index)
        client.submit(make_write(), {.on_final = [&](const Result& result) {
                        commit_count += result.is_committed() ? 1 : 0;
                      }});
    });
    ASSERT_TRUE(wait_until([&] { return commit_count == burst_count * kBurstSize; }));
  }
  EXPECT_EQ(node.get_sends().size(), commit_count);
  EXPECT_TRUE(wait_until([&] { return list_client_sockets(node).size() == kConnectionCount; }));
  EXPECT_THROW(Client({.endpoints = {address}, .connections_per_node = 0}), std::invalid_argument);
}

}  // namespace
}  // namespace tideline::client
