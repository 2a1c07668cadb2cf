// The listeners of a node: limits, idle connections and HTTP errors.
#include <sys/resource.h>

#include <list>

#include "net/serial_numbers.h"
#include "net/tls_context.h"
#include "server/frontend/client_listener.h"
#include "server/frontend/eviction_order.h"
#include "server/tcp_listener.h"
#include "server/test_client.h"
#include "support/http_request.h"
#include "support/tcp_sockets.h"
#include "tideline/client.h"

namespace tideline {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;
using testing::StartsWith;

constexpr size_t kDescriptorLimit = 1024;

// Sets the soft limit on open files until destruction.
class ScopedDescriptorLimit {
 public:
  explicit ScopedDescriptorLimit(rlim_t descriptor_count) {
    getrlimit(RLIMIT_NOFILE, &original_);
    const rlimit limit{std::min(descriptor_count, original_.rlim_max), original_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  ~ScopedDescriptorLimit() { setrlimit(RLIMIT_NOFILE, &original_); }

 private:
  rlimit original_{};
};

class ConnectionTest : public testing::Test {
 protected:
  static tcp::endpoint make_endpoint(const Address& address) {
    return {boost::asio::ip::make_address(address.host), address.port};
  }
  void open_idle_connections(const Address& address, size_t connection_count) {
    for (size_t index = 0; index < connection_count; ++index)
      sockets_.emplace_back(context_).connect(make_endpoint(address));
  }

  boost::asio::io_context context_;
  std::list<tcp::socket> sockets_;
};

TEST(ConnectionLimitTest, LeavesDescriptorsToStorageAndPeers) {
  EXPECT_THAT(std::string(compute_connection_limit(256).status().message()),
              HasSubstr("(RLIMIT_NOFILE) is 256; a node needs at least 512"));
  EXPECT_EQ(*compute_connection_limit(512), 128);
  EXPECT_EQ(*compute_connection_limit(4096), 2048);
  EXPECT_EQ(*compute_connection_limit(1 << 20), 65'536);
}

TEST_F(ConnectionTest, ClosesConnectionsBeyondTheLimitAndThoseWithoutAHandshake) {
  TestCluster cluster({.use_tls = true});
  {
    const ScopedDescriptorLimit limit(kDescriptorLimit);
    cluster.start_node(0);
  }
  const ScopedDescriptorLimit limit(4 * kDescriptorLimit);
  cluster.start_all_nodes();
  const NodeConfig& node = cluster.get_config().nodes[0];
  const auto channel = cluster.connect_to_node(0);
  execute_transaction(channel, make_put("a/1", "value"));

  open_idle_connections(node.client.listen, kDescriptorLimit);
  EXPECT_TRUE(wait_until([&] { return fetch_metric(cluster, 0, "refused_connections_total") >= 512; }));
  EXPECT_EQ(fetch_metric(cluster, 0, "client_connection_limit"), 512);
  EXPECT_LE(fetch_metric(cluster, 0, "client_connections"), 512);
  EXPECT_EQ(execute_transaction(channel, make_get("a/1")).outcome(), v1::COMMITTED);

  // The test keeps its ends open.
  ASSERT_TRUE(wait_until([&] { return fetch_metric(cluster, 0, "client_connections") == 1; }));
  EXPECT_EQ(execute_transaction(cluster.connect_to_node(0), make_get("a/1")).outcome(), v1::COMMITTED);
}

TEST_F(ConnectionTest, CallerThatHasLostItsAccessCannotKeepEveryConnection) {
  TestCluster cluster({.use_tls = true});
  {
    const ScopedDescriptorLimit limit(kDescriptorLimit / 2);
    cluster.start_node(0);
  }
  const ScopedDescriptorLimit limit(4 * kDescriptorLimit);
  const auto can_describe = [](const std::shared_ptr<grpc::Channel>& channel) {
    v1::ClusterDescription description;
    return v1::Tideline::NewStub(channel)->Describe(make_context().get(), {}, &description).ok();
  };
  const auto admin_channel = cluster.connect_to_node(0);
  ASSERT_TRUE(can_describe(admin_channel));
  std::vector<std::shared_ptr<grpc::Channel>> channels = {admin_channel};
  while (channels.size() < *compute_connection_limit(kDescriptorLimit / 2)) {
    ASSERT_TRUE(wait_until([&] {
      const auto channel = cluster.connect_to_node(0, CertificateRole::kClient);
      return can_describe(channel) && channels.emplace_back(channel) != nullptr;
    }));
  }
  const auto chain =
      net::parse_pem_certificates(read_file(cluster.get_config().tls_directory / "client-test.crt"));
  const AccessRules rules{.revoked_serials = {net::format_serial_number(sk_X509_value(chain.get(), 0))}};
  ASSERT_TRUE(cluster.get_server(0).reload_access(rules).ok());
  EXPECT_TRUE(wait_until([&] { return can_describe(cluster.connect_to_node(0)); }));
  EXPECT_EQ(admin_channel->GetState(/*try_to_connect=*/false), GRPC_CHANNEL_READY);
}

// The parameters are whether the node uses TLS, and how many bytes of a TLS hello each idle connection sends.
class FullListenerTest : public ConnectionTest,
                         public testing::WithParamInterface<std::tuple<bool, size_t>> {};

TEST_P(FullListenerTest, NewClientReplacesAConnectionWithoutAHandshake) {
  const auto [use_tls, byte_count] = GetParam();
  TestCluster cluster({.use_tls = use_tls});
  {
    const ScopedDescriptorLimit limit(kDescriptorLimit / 2);
    cluster.start_node(0);
  }
  const ScopedDescriptorLimit limit(4 * kDescriptorLimit);
  cluster.start_all_nodes();
  std::string hello("\x16\x03\x01\x02\x00", 5);
  hello.resize(byte_count);
  for (int count = 0; count < 140; ++count) {
    open_idle_connections(cluster.get_config().nodes[0].client.listen, 1);
    boost::system::error_code ignored_error;
    sockets_.back().send(boost::asio::buffer(hello), 0, ignored_error);
  }
  ASSERT_TRUE(wait_until([&] { return fetch_metric(cluster, 0, "refused_connections_total") >= 12; }));
  // Each open channel takes a slot, also one that a closed connection of start_all_nodes has left.
  std::vector<std::shared_ptr<grpc::Channel>> channels;
  for (int count = 0; count < 12; ++count) {
    channels.push_back(cluster.connect_to_node(0));
    v1::ClusterDescription description;
    ASSERT_TRUE(
        v1::Tideline::NewStub(channels.back())->Describe(make_context().get(), {}, &description).ok());
  }
  EXPECT_LE(fetch_metric(cluster, 0, "client_connections"), 128);
}

INSTANTIATE_TEST_SUITE_P(Inputs, FullListenerTest,
                         testing::Values(std::tuple(false, 0), std::tuple(false, 1), std::tuple(true, 0),
                                         std::tuple(true, 100)));

TEST(EvictionOrderTest, PrefersTheLargestSourceThenSilenceThenAge) {
  const auto client = boost::asio::ip::make_address("192.0.2.1");
  const auto flood = boost::asio::ip::make_address("192.0.2.2");
  const std::vector<EvictionOrder::Entry> entries = {
      {client, 0, false}, {flood, 1, true}, {flood, 2, true}, {flood, 3, false}};
  EvictionOrder order;
  for (const EvictionOrder::Entry& entry : entries) order.add_entry(entry);
  for (const uint64_t expected_id : {3, 1, 0, 2}) {
    ASSERT_EQ(order.get_first_connection_id(), expected_id);
    order.erase_entry(entries[expected_id]);
  }
}

TEST_F(ConnectionTest, ListenerRecoversAfterTheProcessHadNoDescriptor) {
  TestCluster cluster;
  const Address& address = cluster.get_config().nodes[0].client.listen;
  std::atomic<int> accepted_count = 0;
  TcpListener listener("test", [&](TcpListener::Socket /*socket*/) { ++accepted_count; });
  ASSERT_TRUE(listener.start_listening(address.host, address.port).ok());
  tcp::socket socket(context_, tcp::v4());
  {
    const ScopedDescriptorLimit limit(0);
    socket.connect(make_endpoint(address));
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    EXPECT_EQ(accepted_count, 0);
  }
  EXPECT_TRUE(wait_until([&] { return accepted_count == 1; }));
}

TEST_F(ConnectionTest, ListensOnAHostNameAndOnEitherWildcard) {
  TestCluster cluster({.use_tls = true});
  for (const char* host : {"localhost", "0.0.0.0", "::"}) {
    cluster.get_config().nodes[0].client.listen.host = host;
    cluster.start_node(0);
    EXPECT_EQ(cluster.get_status(0).node_name(), "a-1") << host;
    cluster.stop_node(0);
  }
}

class Ipv6ConnectionTest : public ConnectionTest {
 protected:
  void SetUp() override {
    boost::system::error_code error;
    tcp::acceptor probe(context_);
    probe.open(tcp::v6(), error);
    if (!error) probe.bind({boost::asio::ip::address_v6::loopback(), 0}, error);
    if (error) GTEST_SKIP() << "cannot bind ::1: " << error.message();
  }
};

TEST_F(Ipv6ConnectionTest, LibraryConnectsToAnAddressInLongForm) {
  TestCluster cluster({.use_tls = true});
  Address& address = cluster.get_config().nodes[0].client.listen;
  address.host = "::";
  cluster.start_all_nodes();
  const TlsFiles files =
      get_tls_files(cluster.get_config().tls_directory, {CertificateRole::kClient, "test"});
  client::Client library(
      {.endpoints = {"[0:0:0:0:0:0:0:0001]:" + std::to_string(address.port)},
       .tls = client::TlsOptions{files.ca_certificate, files.certificate, files.private_key},
       .timeout = kTestTimeout});
  EXPECT_TRUE(library.execute(client::Transaction().put("a/1", "item", "value")).is_committed());
}

TEST_F(Ipv6ConnectionTest, OnlyTheIpv6WildcardAcceptsIpv6) {
  TestCluster cluster({.use_tls = true});
  Address& address = cluster.get_config().nodes[0].client.listen;
  for (const std::string host : {"0.0.0.0", "::"}) {
    address.host = host;
    cluster.start_node(0);
    boost::system::error_code error;
    tcp::socket(context_).connect(make_endpoint({"::1", address.port}), error);
    EXPECT_EQ(!error, host == "::") << host;
    cluster.stop_node(0);
  }
}

TEST_F(ConnectionTest, ScrapeReplacesTheOldestIdleConnection) {
  TestCluster cluster;
  cluster.start_node(0);
  open_idle_connections(cluster.get_config().nodes[0].metrics->listen, 100);
  EXPECT_EQ(fetch_metric(cluster, 0, "is_serving"), 0);
  boost::system::error_code error;
  char byte = 0;
  sockets_.front().read_some(boost::asio::buffer(&byte, 1), error);
  EXPECT_EQ(error, boost::asio::error::eof);
}

TEST_F(ConnectionTest, MetricsEndpointRefusesOtherRequests) {
  TestCluster cluster;
  cluster.start_node(0);
  const Address& address = cluster.get_config().nodes[0].metrics->listen;
  EXPECT_THAT(send_http_request(address, "GET /other HTTP/1.1"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(send_http_request(address, "POST /metrics HTTP/1.1"), StartsWith("HTTP/1.1 405"));
  EXPECT_EQ(send_http_request(address, "not HTTP"), "");
  EXPECT_EQ(send_http_request(address, "GET /" + std::string(100'000, 'x') + " HTTP/1.1"), "");
  EXPECT_THAT(send_http_request(address, "GET /metrics?x=1 HTTP/1.1"), StartsWith("HTTP/1.1 200"));
}

TEST(CongestionControlTest, AcceptedConnectionsDoNotUseBbr) {
  if (!is_bbr_default()) GTEST_SKIP() << "net.ipv4.tcp_congestion_control is not bbr";
  TestCluster cluster;
  cluster.start_node(0);
  const auto channel = cluster.connect_to_node(0);
  ASSERT_TRUE(channel->WaitForConnected(std::chrono::system_clock::now() + kTestTimeout));
  // The listening socket and the accepted one.
  EXPECT_THAT(list_congestion_controls(SocketEnd::kLocal, cluster.get_config().nodes[0].client.listen.port),
              testing::AllOf(testing::SizeIs(2), testing::Each(testing::AnyOf("cubic", "reno"))));
}

}  // namespace
}  // namespace tideline
