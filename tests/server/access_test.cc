// Grants, revocation and reloads on running nodes.
#include "admin/admin_credentials.h"
#include "admin/topology_client.h"
#include "base/check.h"
#include "net/serial_numbers.h"
#include "net/tls_context.h"
#include "server/provisioning.h"
#include "server/test_client.h"
#include "storage/topology_file.h"
#include "tideline/v1/replica.grpc.pb.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::string read_serial_number(const fs::path& file) {
  const auto chain = net::parse_pem_certificates(read_file(file));
  return net::format_serial_number(sk_X509_value(chain.get(), 0));
}

// The admin certificate "test" may do everything. The client certificate "shop" gets the grant of each test.
class AccessTest : public testing::Test {
 protected:
  AccessTest() {
    TIDELINE_CHECK(create_certificates(directory_, {{{kShop}}}).ok());
    cluster_.start_all_nodes();
  }

  std::shared_ptr<grpc::Channel> connect_shop() {
    const TlsFiles files = get_tls_files(directory_, kShop);
    return open_channel(cluster_.get_config().nodes[0].client.advertised,
                        grpc::SslCredentials({read_file(files.ca_certificate), read_file(files.private_key),
                                              read_file(files.certificate)}));
  }

  absl::Status reload_node(const AccessRules& rules = {}, NodeId node = 0) {
    return cluster_.get_server(node).reload_access(rules);
  }

  grpc::Status describe_as_shop() {
    v1::ClusterDescription description;
    return v1::Tideline::NewStub(connect_shop())->Describe(make_context().get(), {}, &description);
  }

  Topology read_topology(NodeId node) {
    const ClusterConfig& config = cluster_.get_config();
    return read_topology_file(config.nodes[node].data_directory, config.cluster_id, {})
        .value()
        .value()
        .topology;
  }

  void grant_shop(std::vector<std::string> read_prefixes, std::vector<std::string> write_prefixes) {
    ASSERT_TRUE(
        reload_node({.grants = {kAdminGrant, {"shop", std::move(read_prefixes), std::move(write_prefixes)}}})
            .ok());
  }

  void renew_certificate(const CertificateIdentity& identity, int validity_days) {
    const TlsFiles files = get_tls_files(directory_, identity);
    fs::remove(files.certificate);
    fs::remove(files.private_key);
    ASSERT_TRUE(create_certificates(directory_, {{{identity, {"127.0.0.1"}}}}, validity_days).ok());
  }

  CertificateIdentity get_node_identity(NodeId node) {
    return {CertificateRole::kNode, cluster_.get_config().nodes[node].name};
  }

  static inline const CertificateIdentity kShop{CertificateRole::kClient, "shop"};
  static inline const Grant kAdminGrant{"test", {""}, {""}};
  TestCluster cluster_{{.use_tls = true}};
  const fs::path directory_ = cluster_.get_config().tls_directory;
};

TEST_F(AccessTest, DeniedSendHasNoEffectAndLeavesItsIdFree) {
  grant_shop({""}, {"shop/"});
  const auto shop = connect_shop();
  const v1::Transaction put = make_put("bank/a", "stolen");
  EXPECT_THAT(
      execute_transaction(shop, put),
      EqualsText(R"(outcome: DENIED error_message: 'operation 0: "shop" has no grant to write "bank/a"')"));
  EXPECT_FALSE(execute_transaction(shop, make_get("bank/a")).results(0).has_bytes_value());
  EXPECT_EQ(fetch_metric(cluster_, 0, "denied_requests_total"), 1);
  grant_shop({}, {"bank/"});
  const v1::Answer answer = execute_transaction(shop, put);
  EXPECT_EQ(answer.outcome(), v1::COMMITTED);
  EXPECT_FALSE(answer.duplicate());
}

TEST_F(AccessTest, StoredResultsOfAnotherRequestNeedAGrantForAllPartitions) {
  const auto admin = cluster_.connect_to_node(0);
  execute_transaction(admin, make_put("bank/a", "secret"));
  auto payment = parse_text<v1::Transaction>(R"(request_id: "order"
      operations {kind: PUT partition: "shop/a" integer_value: 1} operations {kind: GET partition: "bank/a" item: "item"})");
  ASSERT_THAT(execute_transaction(admin, payment).DebugString(), HasSubstr("secret"));
  const auto look_up =
      parse_text<v1::Transaction>(R"(operations {kind: LOOK_UP partition: "shop/a" item: "order"})");
  const auto conflict = parse_text<v1::Transaction>(R"(request_id: "order" id_partition: "shop/b"
      operations {kind: PUT partition: "shop/a" integer_value: 2})");
  const auto shop = connect_shop();

  grant_shop({"shop/"}, {"shop/"});
  EXPECT_EQ(execute_transaction(shop, payment).outcome(), v1::DENIED);
  // The second conflict finds what the first has stored in its id_partition.
  for (const v1::Transaction& transaction : {look_up, conflict, conflict}) {
    const v1::Answer answer = execute_transaction(shop, transaction);
    const v1::Answer& stored = answer.has_stored_answer() ? answer.stored_answer() : answer;
    EXPECT_EQ(stored.outcome(), v1::COMMITTED);
    EXPECT_TRUE(stored.results_expired());
    EXPECT_THAT(answer.DebugString(), testing::Not(HasSubstr("secret")));
  }
  grant_shop({"shop/", "bank/"}, {"shop/"});
  EXPECT_THAT(execute_transaction(shop, payment).DebugString(), HasSubstr("secret"));
  grant_shop({""}, {"shop/"});
  for (const v1::Transaction& transaction : {look_up, conflict})
    EXPECT_THAT(execute_transaction(shop, transaction).DebugString(), HasSubstr("secret"));
}

TEST_F(AccessTest, ReloadAppliesToOpenStreamsAndConnections) {
  const auto shop = connect_shop();
  TestStream restricted_stream(shop);
  TestStream unlisted_stream(shop);
  restricted_stream.wait_until_accepted();
  unlisted_stream.wait_until_accepted();
  grant_shop({"shop/"}, {});
  restricted_stream.write_batch(make_batch(1, [](uint64_t /*tag*/) { return make_get("bank/a", 7); }));
  EXPECT_TRUE(restricted_stream.finish_call().ok());
  EXPECT_EQ(restricted_stream.answers.at(7).at(0).outcome(), v1::DENIED);

  ASSERT_TRUE(reload_node({.grants = {kAdminGrant}}).ok());
  EXPECT_EQ(unlisted_stream.read_until_end().error_code(), grpc::UNAVAILABLE);
  const grpc::Status status = try_execute(shop, make_get("shop/a"));
  EXPECT_EQ(status.error_code(), grpc::PERMISSION_DENIED);
  EXPECT_THAT(status.error_message(), HasSubstr("none with the name \"shop\""));
}

TEST_F(AccessTest, DeletingTheLastGrantAllowsNothingUntilTheClusterFileAllowsAll) {
  ASSERT_TRUE(reload_node({.grants = {{"shop", {"shop/"}}}}).ok());
  ASSERT_TRUE(reload_node({}).ok());
  EXPECT_EQ(try_execute(connect_shop(), make_put("bank/a", "stolen")).error_code(), grpc::PERMISSION_DENIED);
  ASSERT_TRUE(wait_until([&] { return read_topology(0).requires_grants; }));
  cluster_.stop_node(0);
  cluster_.start_node(0);
  EXPECT_THAT(describe_as_shop().error_message(), HasSubstr("set allow_all_without_grants = true"));

  ASSERT_TRUE(reload_node({.allows_all_without_grants = true}).ok());
  EXPECT_TRUE(describe_as_shop().ok());
  ASSERT_TRUE(reload_node({.grants = {kAdminGrant}, .allows_all_without_grants = true}).ok());
  EXPECT_EQ(describe_as_shop().error_code(), grpc::PERMISSION_DENIED);
}

TEST_F(AccessTest, FirstGrantsOfAnotherNodeApplyOnlyFromTheNextLoad) {
  ASSERT_TRUE(reload_node({.grants = {kAdminGrant}}, 1).ok());
  ASSERT_TRUE(wait_until([&] { return read_topology(0).requires_grants; }));
  EXPECT_TRUE(describe_as_shop().ok());
  ASSERT_TRUE(reload_node({}).ok());
  EXPECT_EQ(describe_as_shop().error_code(), grpc::PERMISSION_DENIED);
}

TEST_F(AccessTest, RebuiltNodeAllowsNothingAfterTheLastGrantIsDeleted) {
  ASSERT_TRUE(reload_node({.grants = {kAdminGrant}}, 1).ok());
  ASSERT_TRUE(reload_node({}, 1).ok());
  ASSERT_TRUE(wait_until([&] { return read_topology(1).requires_grants; }));
  for (const bool does_peer_answer : {true, false}) {
    cluster_.stop_node(0);
    fs::remove_all(cluster_.get_config().nodes[0].data_directory);
    const auto fetch_topology = [&] {
      return does_peer_answer ? std::optional(read_topology(1)) : std::nullopt;
    };
    ASSERT_TRUE(declare_data_lost(cluster_.get_config(), 0, fetch_topology).ok());
    cluster_.start_node(0);
    if (does_peer_answer) {
      EXPECT_EQ(describe_as_shop().error_code(), grpc::PERMISSION_DENIED);
    } else {
      EXPECT_TRUE(wait_until([&] { return describe_as_shop().error_code() == grpc::PERMISSION_DENIED; }));
    }
  }
}

// The last grant of node 0 has been deleted while the cluster version is 5.
class UnfinalizedAccessTest : public AccessTest {
 protected:
  UnfinalizedAccessTest() {
    cluster_.initialize_nodes({.newest = kVersion5});
    cluster_.start_all_nodes();
    EXPECT_TRUE(reload_node({.grants = {kAdminGrant}}).ok());
    EXPECT_TRUE(reload_node({}).ok());
  }
};

TEST_F(UnfinalizedAccessTest, RestartedNodeAllowsNothing) {
  cluster_.stop_all_nodes();
  cluster_.start_node(0);
  EXPECT_EQ(describe_as_shop().error_code(), grpc::PERMISSION_DENIED);
}

TEST_F(UnfinalizedAccessTest, RebuiltNodeLearnsTheGrantRequirementFromAnyPeer) {
  const ClusterConfig& config = cluster_.get_config();
  const auto rebuild_node = [&](NodeId node) {
    cluster_.stop_node(node);
    fs::remove_all(config.nodes[node].data_directory);
    TopologyClient client(config, make_node_credentials(directory_, config.nodes[node].name, {}));
    ASSERT_TRUE(declare_data_lost(config, node, [&] { return client.fetch_topology_for_node(); }).ok());
    cluster_.start_node(node);
  };
  rebuild_node(2);
  rebuild_node(0);
  EXPECT_EQ(describe_as_shop().error_code(), grpc::PERMISSION_DENIED);
}

// A fix makes the call fail with PERMISSION_DENIED.
TEST_F(UnfinalizedAccessTest, ExpectedFailureIfANodeIsRebuiltWithoutPeers) {
  cluster_.stop_node(0);
  fs::remove_all(cluster_.get_config().nodes[0].data_directory);
  ASSERT_TRUE(declare_data_lost(cluster_.get_config(), 0, /*fetch_topology=*/{}).ok());
  cluster_.start_node(0);
  EXPECT_TRUE(wait_until([&] { return describe_as_shop().ok(); }));
}

TEST_F(UnfinalizedAccessTest, GrantRequirementIsStoredOnlyOnceTheUpgradeIsFinalized) {
  const ClusterConfig& config = cluster_.get_config();
  EXPECT_EQ(describe_as_shop().error_code(), grpc::PERMISSION_DENIED);
  EXPECT_EQ(read_topology(0).version, 1);

  ASSERT_TRUE(reload_node({.allows_all_without_grants = true}).ok());
  TopologyClient(config, make_admin_credentials(directory_, "test")).finalize_upgrade(kTestTimeout);
  EXPECT_TRUE(wait_until([&] { return read_topology(2).requires_grants; }));
}

TEST_F(AccessTest, AnnouncedFeedAddressHasTheSizeOfAHostAndAPort) {
  const auto announce_feed = [&](size_t host_bytes) {
    v1::AnnounceFeedRequest request;
    request.set_cluster_id(cluster_.get_config().cluster_id);
    request.set_address(std::string(host_bytes, 'h') + ":1");
    v1::AnnounceFeedResponse response;
    return v1::Replica::NewStub(cluster_.connect_to_node(0))
        ->AnnounceFeed(make_context().get(), request, &response);
  };
  EXPECT_TRUE(announce_feed(253).ok());
  EXPECT_THAT(announce_feed(1000).error_message(), HasSubstr("at most 260 bytes"));
}

TEST_F(AccessTest, RevocationEndsTheAccessOfOneCertificate) {
  const auto leaked = connect_shop();
  EXPECT_TRUE(try_execute(leaked, make_get("shop/a")).ok());
  const auto leaked_before_handshake = connect_shop();
  const std::string serial = read_serial_number(get_tls_files(directory_, kShop).certificate);
  renew_certificate(kShop, 10);
  ASSERT_TRUE(reload_node({.revoked_serials = {serial}}).ok());
  for (const auto& channel : {leaked, leaked_before_handshake}) {
    const grpc::Status status = try_execute(channel, make_get("shop/a"));
    EXPECT_EQ(status.error_code(), grpc::UNAUTHENTICATED);
    EXPECT_THAT(status.error_message(), HasSubstr("revoked"));
  }
  EXPECT_TRUE(try_execute(connect_shop(), make_get("shop/a")).ok());
}

TEST_F(AccessTest, RevokedNodeIsDisconnectedUntilItReloadsANewCertificate) {
  const AccessRules rules{
      .revoked_serials = {read_serial_number(get_tls_files(directory_, get_node_identity(1)).certificate)}};
  const auto get_link = [&] { return cluster_.get_status(0).links(0); };
  ASSERT_TRUE(reload_node(rules).ok());
  ASSERT_TRUE(wait_until([&] { return !get_link().refusal_cause().empty(); }));
  EXPECT_THAT(get_link().refusal_cause(), HasSubstr("revoked"));
  EXPECT_FALSE(get_link().is_connected());
  EXPECT_TRUE(cluster_.get_status(0).links(1).is_connected());
  EXPECT_THAT(std::string(reload_node(rules, 1).message()), HasSubstr("revoked"));

  renew_certificate(get_node_identity(1), 10);
  ASSERT_TRUE(reload_node(rules, 1).ok());
  ASSERT_TRUE(wait_until([&] { return get_link().is_connected(); }));
  EXPECT_NEAR(cluster_.get_status(1).certificate_remaining_seconds(), 10 * 86'400, 3600);
}

TEST_F(AccessTest, InvalidCertificateFilesChangeNothing) {
  const TlsFiles files = get_tls_files(directory_, get_node_identity(0));
  const TlsFiles other_files = get_tls_files(directory_, get_node_identity(1));
  const AccessRules rules{.grants = {kAdminGrant}};
  replace_file(files.certificate, read_file(other_files.certificate));
  EXPECT_THAT(std::string(reload_node(rules).message()), HasSubstr(files.private_key.string()));
  replace_file(files.private_key, read_file(other_files.private_key));
  EXPECT_THAT(std::string(reload_node(rules).message()), HasSubstr(files.certificate.string()));
  EXPECT_TRUE(try_execute(connect_shop(), make_get("shop/a")).ok());
}

TEST(AccessWithoutTlsTest, GrantsAreRefusedButSitePrefixesCanBeRequired) {
  TestCluster cluster;
  cluster.start_all_nodes();
  Server& server = cluster.get_server(0);
  EXPECT_THAT(std::string(server.reload_access({.grants = {{"shop"}}}).message()),
              HasSubstr("tls_directory"));
  ASSERT_TRUE(server.reload_access({.requires_site_prefix = true}).ok());
  const auto channel = cluster.connect_to_node(0);
  v1::Transaction put = make_put(cluster.get_config().sites[1].prefixes[0] + "a", "1");
  EXPECT_EQ(execute_transaction(channel, put).outcome(), v1::COMMITTED);
  put.set_id_partition("virgina/a");
  for (const v1::Transaction& transaction : {put, make_get("virgina/a")}) {
    const v1::Answer answer = execute_transaction(channel, transaction);
    EXPECT_EQ(answer.outcome(), v1::DENIED);
    EXPECT_THAT(answer.error_message(), HasSubstr("\"virgina/a\" does not start with the prefix of a site"));
  }
}

}  // namespace
}  // namespace tideline
