// The service Admin, Describe, reflection, metrics and access control.
#include <google/protobuf/unknown_field_set.h>
#include <grpcpp/impl/codegen/client_unary_call.h>

#include <set>

#include "server/test_client.h"
#include "support/http_request.h"

namespace tideline {
namespace {

using testing::HasSubstr;

grpc::Status move_leader(const std::shared_ptr<grpc::Channel>& channel, const std::string& request) {
  v1::MoveLeaderResponse response;
  return v1::Admin::NewStub(channel)->MoveLeader(make_context().get(),
                                                 parse_text<v1::MoveLeaderRequest>(request), &response);
}

grpc::Status request_digest(const std::shared_ptr<grpc::Channel>& channel, uint32_t shard) {
  v1::RequestDigestRequest request;
  request.set_shard(shard);
  v1::RequestDigestResponse response;
  return v1::Admin::NewStub(channel)->RequestDigest(make_context().get(), request, &response);
}

// Sends a ServerReflectionRequest with one string field, and returns the serialized response. Debian ships
// no header for these messages.
std::string call_reflection(const std::shared_ptr<grpc::Channel>& channel, int field_number,
                            const std::string& value) {
  v1::DescribeRequest request;
  request.GetReflection()->MutableUnknownFields(&request)->AddLengthDelimited(field_number, value);
  const grpc::internal::RpcMethod method("/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
                                         grpc::internal::RpcMethod::NORMAL_RPC);
  v1::DescribeRequest response;
  EXPECT_TRUE(
      (grpc::internal::BlockingUnaryCall(channel.get(), method, make_context().get(), request, &response)
           .ok()));
  return response.SerializeAsString();
}

TEST(AdminTest, StatusAndDescriptionShowTheCluster) {
  TestCluster cluster;
  cluster.start_all_nodes();
  const auto channel = cluster.connect_to_node(1);
  execute_transaction(channel, make_put("a/1", "value"));
  const v1::NodeStatus status = cluster.get_status(1);
  EXPECT_EQ(status.node_name(), "b-1");
  EXPECT_EQ(status.state(), v1::NodeStatus::SERVING);
  EXPECT_EQ(status.counters().at("commits"), 1);
  EXPECT_EQ(status.replicas_size(), TestCluster::kShardCount);
  EXPECT_EQ(std::ranges::count(status.replicas(), v1::ReplicaStatus::LEADER, &v1::ReplicaStatus::role), 2);
  EXPECT_EQ(std::ranges::count(status.links(), true, &v1::LinkStatus::is_connected), 2);
  EXPECT_THAT((std::array{status.resident_memory_bytes(), status.disk_used_bytes(),
                          status.disk_available_bytes(), status.cpu_time_us()}),
              testing::Each(testing::Gt(0)));

  v1::ClusterDescription description;
  ASSERT_TRUE(v1::Tideline::NewStub(channel)->Describe(make_context().get(), {}, &description).ok());
  EXPECT_EQ(description.node_name(), "b-1");
  EXPECT_THAT(description.sites(), testing::ElementsAre("a", "b", "c"));
  EXPECT_EQ(description.nodes(2).client_address(),
            cluster.get_config().nodes[2].client.advertised.to_string());
  EXPECT_THAT(description.shards(0).replicas(), testing::ElementsAre("a-1", "b-1", "c-1"));
}

TEST(AdminTest, MovesALeader) {
  TestCluster cluster;
  cluster.start_all_nodes();
  const auto channel = cluster.connect_to_node(1);
  EXPECT_EQ(move_leader(channel, "shard: 65536 node_name: 'c-1'").error_message(),
            "shard is 65536; it must be from 0 to 5");
  EXPECT_THAT(move_leader(channel, "node_name: 'x'").error_message(),
              HasSubstr("its replicas are on a-1, b-1, c-1"));
  EXPECT_TRUE(wait_until([&] {
    return move_leader(channel, "node_name: 'c-1'").ok() &&
           cluster.get_status(2).replicas(0).role() == v1::ReplicaStatus::LEADER;
  }));
}

TEST(AdminTest, ReplicasReportEqualDigests) {
  TestCluster cluster;
  cluster.start_all_nodes();
  const auto channel = cluster.connect_to_node(0);
  execute_transaction(channel, make_put("b/1", "value"));
  const ShardId shard = cluster.get_config().make_topology().find_shard("b/1");
  std::set<uint64_t> digests;
  ASSERT_TRUE(wait_until([&] {
    std::set<uint64_t> indexes;
    digests.clear();
    for (NodeId node = 0; node < TestCluster::kNodeCount; ++node) {
      const v1::ReplicaStatus replica = cluster.get_status(node).replicas(shard);
      indexes.insert(replica.digest_index());
      digests.insert(replica.digest());
    }
    if (indexes == std::set<uint64_t>{0}) {
      EXPECT_TRUE(request_digest(channel, shard).ok());
    }
    return indexes.size() == 1 && !indexes.contains(0);
  }));
  EXPECT_EQ(digests.size(), 1);
}

TEST(AdminTest, ReflectionDescribesEveryService) {
  constexpr int kFileContainingSymbol = 4;
  constexpr int kListServices = 7;
  TestCluster cluster;
  cluster.start_node(0);
  const auto channel = cluster.connect_to_node(0);
  EXPECT_THAT(call_reflection(channel, kListServices, ""),
              testing::AllOf(HasSubstr("tideline.v1.Tideline"), HasSubstr("tideline.v1.Admin"),
                             HasSubstr("grpc.health.v1.Health")));
  EXPECT_THAT(call_reflection(channel, kFileContainingSymbol, "tideline.v1.Tideline"),
              HasSubstr("ExecuteStream"));
  EXPECT_THAT(call_reflection(channel, kFileContainingSymbol, "grpc.health.v1.Health"),
              HasSubstr("NOT_SERVING"));
}

TEST(AdminTest, ServesPrometheusMetrics) {
  TestCluster cluster;
  cluster.start_node(0);
  const Address& address = cluster.get_config().nodes[0].metrics->listen;
  EXPECT_THAT(send_http_request(address, "GET /metrics HTTP/1.0"), HasSubstr("\ntideline_is_serving 0\n"));
  cluster.start_all_nodes();
  execute_transaction(cluster.connect_to_node(0), make_put("a/1", "value"));
  const std::string metrics = send_http_request(address, "GET /metrics HTTP/1.0");
  for (const char* line :
       {"tideline_is_serving 1\n", "# TYPE tideline_commits_total counter\n", "tideline_commits_total 1\n",
        "tideline_replica_is_leader{shard=\"0\"} 1\n", "tideline_replication_lag_seconds{shard=\"0\"} ",
        "tideline_peer_is_connected{peer=\"b-1\"} 1\n", "tideline_final_latency_seconds_bucket{le=\"+Inf\"} ",
        "tideline_clock_error_seconds ", "tideline_peer_send_errors_total{peer=\"b-1\"} 0\n",
        "tideline_peer_datagram_bytes{peer=\"b-1\"} ", "tideline_client_buffer_bytes "}) {
    EXPECT_THAT(metrics, HasSubstr(std::string("\n") + line));
  }
  EXPECT_THAT(metrics, testing::ContainsRegex("tideline_final_latency_seconds_count [1-9]"));
}

TEST(AccessControlTest, CertificateRoleDecidesWhatACallerMayDo) {
  TestCluster cluster({.use_tls = true});
  cluster.start_all_nodes();
  const auto admin = cluster.connect_to_node(0, CertificateRole::kAdmin);
  const auto client = cluster.connect_to_node(0, CertificateRole::kClient);
  const auto node = cluster.connect_to_node(0, CertificateRole::kNode);
  EXPECT_EQ(execute_transaction(client, make_put("b/1", "value")).outcome(), v1::COMMITTED);
  EXPECT_EQ(execute_transaction(admin, make_get("b/1")).results(0).bytes_value(), "value");
  EXPECT_TRUE(TestStream(client).finish_call().ok());
  EXPECT_TRUE(request_digest(admin, 0).ok());

  v1::NodeStatus status;
  v1::ClusterDescription description;
  for (const grpc::Status& denial :
       {request_digest(client, 0), move_leader(client, "node_name: 'b-1'"),
        v1::Admin::NewStub(client)->GetStatus(make_context().get(), {}, &status),
        try_execute(node, make_get("b/1")),
        v1::Tideline::NewStub(node)->Describe(make_context().get(), {}, &description),
        TestStream(node).finish_call()}) {
    EXPECT_EQ(denial.error_code(), grpc::StatusCode::PERMISSION_DENIED);
    EXPECT_THAT(denial.error_message(), HasSubstr("requires a certificate with the role"));
  }
}

TEST(AccessControlTest, RefusesConnectionsWithoutACertificateOfTheCluster) {
  TestCluster cluster({.use_tls = true});
  TestCluster other_cluster({.use_tls = true});
  cluster.start_node(0);
  const std::string authority = read_file(cluster.get_config().tls_directory / "ca.crt");
  const auto make_credentials = [&](TestCluster& issuer) {
    const TlsFiles files =
        get_tls_files(issuer.get_config().tls_directory, {CertificateRole::kAdmin, "test"});
    return grpc::SslCredentials({authority, read_file(files.private_key), read_file(files.certificate)});
  };
  const auto try_describe = [&](const std::shared_ptr<grpc::ChannelCredentials>& credentials) {
    v1::ClusterDescription description;
    const auto channel =
        grpc::CreateChannel(cluster.get_config().nodes[0].client.advertised.to_string(), credentials);
    return v1::Tideline::NewStub(channel)->Describe(make_context().get(), {}, &description).error_code();
  };
  EXPECT_EQ(try_describe(make_credentials(cluster)), grpc::StatusCode::OK);
  EXPECT_EQ(try_describe(make_credentials(other_cluster)), grpc::StatusCode::UNAVAILABLE);
  EXPECT_EQ(try_describe(grpc::SslCredentials({authority})), grpc::StatusCode::UNAVAILABLE);
  EXPECT_EQ(try_describe(grpc::InsecureChannelCredentials()), grpc::StatusCode::UNAVAILABLE);
}

}  // namespace
}  // namespace tideline
