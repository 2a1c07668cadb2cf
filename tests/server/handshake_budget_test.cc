// The cost of TLS handshakes on the client port. The budget's clock advances only when a test says so.
#include "server/frontend/handshake_budget.h"

#include <boost/asio/ip/tcp.hpp>
#include <future>
#include <list>

#include "server/frontend/client_listener.h"
#include "server/frontend/handshake_queue.h"
#include "server/test_client.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

// A gRPC server with the certificate and the client address of node 0. It answers each call with
// UNIMPLEMENTED.
class HandshakeBudgetTest : public testing::Test {
 protected:
  void SetUp() override {
    const ClusterConfig& config = cluster_.get_config();
    const TlsFiles files =
        get_tls_files(config.tls_directory, {CertificateRole::kNode, config.nodes[0].name});
    grpc::SslServerCredentialsOptions options(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
    options.pem_root_certs = read_file(files.ca_certificate);
    options.pem_key_cert_pairs.push_back({read_file(files.private_key), read_file(files.certificate)});
    grpc::ServerBuilder builder;
    auto acceptor = builder.experimental().AddExternalConnectionAcceptor(
        grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
        grpc::SslServerCredentials(options));
    server_ = builder.RegisterService(&service_).BuildAndStart();
    listener_ = start_client_listener({.address = config.nodes[0].client.listen,
                                       .max_connection_count = 100,
                                       .handshake_budget = budget_},
                                      std::move(acceptor), statistics_)
                    .value();
  }

  grpc::StatusCode call_on_new_connection() const {
    v1::ClusterDescription description;
    return v1::Tideline::NewStub(cluster_.connect_to_node(0, CertificateRole::kClient))
        ->Describe(make_context().get(), {}, &description)
        .error_code();
  }

  void open_channels(size_t channel_count) {
    while (channels_.size() < channel_count) {
      channels_.push_back(cluster_.connect_to_node(0, CertificateRole::kClient));
      v1::ClusterDescription description;
      const auto context = make_context();
      context->set_wait_for_ready(true);
      ASSERT_EQ(
          v1::Tideline::NewStub(channels_.back())->Describe(context.get(), {}, &description).error_code(),
          grpc::StatusCode::UNIMPLEMENTED);
    }
  }

  // Connects from 127.1.0.1 plus `source_index`. The hello is incomplete.
  void open_socket(uint32_t source_index, bool sends_hello) {
    using boost::asio::ip::tcp;
    const Address& address = cluster_.get_config().nodes[0].client.listen;
    tcp::socket& socket = sockets_.emplace_back(
        context_, tcp::endpoint(boost::asio::ip::address_v4(0x7f010001 + source_index), 0));
    socket.connect({boost::asio::ip::make_address(address.host), address.port});
    boost::system::error_code ignored_error;
    const std::string hello = std::string("\x16\x03\x01\x02\x00", 5) + std::string(95, '\0');
    if (sends_hello) socket.send(boost::asio::buffer(hello), 0, ignored_error);
  }

  // The client's chain becomes that of another authority, with many certificates.
  void replace_client_certificate() {
    const CertificateIdentity identity{CertificateRole::kClient, "test"};
    const std::filesystem::path& directory = cluster_.get_config().tls_directory;
    ASSERT_TRUE(create_certificates(directory / "other", std::vector<CertificateRequest>{{identity}}).ok());
    const TlsFiles other_files = get_tls_files(directory / "other", identity);
    std::string chain = read_file(other_files.certificate);
    for (int count = 0; count < 20; ++count) chain += read_file(other_files.ca_certificate);
    replace_file(get_tls_files(directory, identity).certificate, chain);
    replace_file(get_tls_files(directory, identity).private_key, read_file(other_files.private_key));
  }

  TestCluster cluster_{{.use_tls = true}};
  const std::shared_ptr<std::atomic<Time>> now_ = std::make_shared<std::atomic<Time>>(Time(1000s));
  const std::shared_ptr<HandshakeBudget> budget_ =
      std::make_shared<HandshakeBudget>([now = now_] { return now->load(); });
  ConnectionStatistics statistics_;
  v1::Tideline::Service service_;
  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<ClientListener> listener_;
  std::vector<std::shared_ptr<grpc::Channel>> channels_;
  boost::asio::io_context context_;
  std::list<boost::asio::ip::tcp::socket> sockets_;
};

TEST_F(HandshakeBudgetTest, AuthenticatedHandshakeCostsNothing) {
  EXPECT_EQ(call_on_new_connection(), grpc::StatusCode::UNIMPLEMENTED);
  EXPECT_EQ(budget_->get_balance(), HandshakeBudget::kMaxBalance);
}

TEST_F(HandshakeBudgetTest, FailedHandshakeCostsItsCpuTime) {
  replace_client_certificate();
  EXPECT_EQ(call_on_new_connection(), grpc::StatusCode::UNAVAILABLE);
  const Duration cost = HandshakeBudget::kMaxBalance - budget_->get_balance();
  EXPECT_GT(cost, HandshakeBudget::kFixedCost);
}

TEST_F(HandshakeBudgetTest, ConnectionWaitsUntilTheBudgetHasRefilled) {
  budget_->add_cost(HandshakeBudget::kMaxBalance + 100ms);
  std::future<grpc::StatusCode> result =
      std::async(std::launch::async, [&] { return call_on_new_connection(); });
  ASSERT_TRUE(wait_until([&] { return statistics_.open_count > 0; }));
  EXPECT_EQ(result.wait_for(300ms), std::future_status::timeout);
  *now_ = now_->load() + 101ms * HandshakeBudget::kRefillDivisor;
  EXPECT_EQ(result.get(), grpc::StatusCode::UNIMPLEMENTED);
}

TEST_F(HandshakeBudgetTest, AuthenticatedConnectionsAreNotEvicted) {
  open_channels(statistics_.max_count);
  EXPECT_EQ(call_on_new_connection(), grpc::StatusCode::UNAVAILABLE);
}

TEST_F(HandshakeBudgetTest, SilentConnectionIsEvictedIfTheFirstCandidateIsInItsHandshake) {
  open_channels(statistics_.max_count - 3);
  for (int count = 0; count < 2; ++count) open_socket(/*source_index=*/0, /*sends_hello=*/true);
  open_socket(/*source_index=*/1, /*sends_hello=*/false);
  ASSERT_TRUE(wait_until([&] {
    return budget_->get_balance() <= HandshakeBudget::kMaxBalance - 2 * HandshakeBudget::kFixedCost;
  }));
  EXPECT_EQ(call_on_new_connection(), grpc::StatusCode::UNIMPLEMENTED);
}

TEST_F(HandshakeBudgetTest, AddressThatHasAuthenticatedGetsThroughAFloodFromManyAddresses) {
  ASSERT_EQ(call_on_new_connection(), grpc::StatusCode::UNIMPLEMENTED);
  ASSERT_TRUE(wait_until([&] { return statistics_.open_count == 0; }));
  budget_->add_cost(HandshakeBudget::kMaxBalance);
  std::future<grpc::StatusCode> result =
      std::async(std::launch::async, [&] { return call_on_new_connection(); });
  ASSERT_TRUE(wait_until([&] { return statistics_.open_count > 0; }));
  for (uint32_t index = 0; index < 300; ++index) open_socket(index, /*sends_hello=*/true);
  ASSERT_TRUE(wait_until([&] { return statistics_.refused_count >= 200; }));
  EXPECT_EQ(result.wait_for(300ms), std::future_status::timeout);
  // The budget then covers two handshakes.
  *now_ = now_->load() + 2 * HandshakeBudget::kFixedCost * HandshakeBudget::kRefillDivisor;
  EXPECT_EQ(result.get(), grpc::StatusCode::UNIMPLEMENTED);
}

TEST(HandshakeQueueTest, SourcesTakeTurnsAndOldConnectionsExpire) {
  HandshakeQueue<int> queue;
  for (int index = 0; index < 100; ++index)
    queue.push_connection(boost::asio::ip::make_address("192.0.2.1"), index, Time(index * 1ms));
  queue.push_connection(boost::asio::ip::make_address("192.0.2.2"), -1, Time(100ms));
  EXPECT_EQ(queue.pop_connection(), 0);
  EXPECT_EQ(queue.pop_connection(), -1);
  EXPECT_EQ(queue.erase_connections_before(Time(99ms)), 98);
  EXPECT_EQ(queue.pop_connection(), 99);
  EXPECT_EQ(queue.get_size(), 0);
}

}  // namespace
}  // namespace tideline
