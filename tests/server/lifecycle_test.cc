// Starting and stopping a node, and what its health service reports meanwhile.
#include <thread>

#include "grpc/health/v1/health.grpc.pb.h"
#include "server/provisioning.h"
#include "server/test_client.h"

namespace tideline {
namespace {

using grpc::health::v1::Health;
using grpc::health::v1::HealthCheckResponse;
using testing::HasSubstr;

std::string get_start_error(const ClusterConfig& config, ServerOptions options = {}) {
  return std::string(start_server(config, std::move(options)).status().message());
}

TEST(LifecycleTest, NodeRefusesTransactionsUntilItsPeersAnswer) {
  TestCluster cluster({.limits = {.max_start_delay = std::chrono::hours(1)}});
  cluster.start_node(0);
  const auto channel = cluster.connect_to_node(0);
  const grpc::Status status = try_execute(channel, make_get("a/1"));
  EXPECT_EQ(status.error_code(), grpc::StatusCode::UNAVAILABLE);
  EXPECT_EQ(status.error_message(), "node a-1 is starting");
  EXPECT_EQ(TestStream(channel).read_until_end().error_code(), grpc::StatusCode::UNAVAILABLE);
  EXPECT_EQ(cluster.get_status(0).state(), v1::NodeStatus::STARTING);

  cluster.start_all_nodes();
  EXPECT_EQ(execute_transaction(channel, make_get("a/1")).outcome(), v1::COMMITTED);
}

TEST(LifecycleTest, HealthFollowsTheStateOfTheNode) {
  TestCluster cluster({.limits = {.max_start_delay = std::chrono::hours(1)}});
  cluster.start_node(0);
  const auto health = Health::NewStub(cluster.connect_to_node(0));
  HealthCheckResponse response;
  const auto check_service = [&](const std::string& name) {
    grpc::health::v1::HealthCheckRequest request;
    request.set_service(name);
    return health->Check(make_context().get(), request, &response).error_code();
  };
  EXPECT_EQ(check_service("other"), grpc::StatusCode::NOT_FOUND);
  EXPECT_EQ(check_service("tideline.v1.Tideline"), grpc::StatusCode::OK);
  EXPECT_EQ(response.status(), HealthCheckResponse::NOT_SERVING);

  const auto context = make_context();
  const auto watch = health->Watch(context.get(), {});
  const auto read_status = [&] {
    return watch->Read(&response) ? response.status() : HealthCheckResponse::UNKNOWN;
  };
  EXPECT_EQ(read_status(), HealthCheckResponse::NOT_SERVING);
  cluster.start_all_nodes();
  EXPECT_EQ(read_status(), HealthCheckResponse::SERVING);
  EXPECT_EQ(check_service(""), grpc::StatusCode::OK);
  EXPECT_EQ(response.status(), HealthCheckResponse::SERVING);
  cluster.stop_node(0);
  EXPECT_EQ(read_status(), HealthCheckResponse::NOT_SERVING);
  EXPECT_EQ(watch->Finish().error_code(), grpc::StatusCode::UNAVAILABLE);
}

TEST(LifecycleTest, PlannedStopHandsOverLeadershipAndEndsStreams) {
  TestCluster cluster({.limits = {.drain_timeout = std::chrono::seconds(5)}});
  cluster.start_all_nodes();
  TestStream stream(cluster.connect_to_node(0));
  stream.wait_until_accepted();
  const uint64_t election_count =
      cluster.get_status(1).counters().at("elections") + cluster.get_status(2).counters().at("elections");
  execute_transaction(cluster.connect_to_node(0), make_put("a/1", "value"));
  std::jthread stopper([&] { cluster.stop_node(0); });
  const grpc::Status status = stream.read_until_end();
  EXPECT_EQ(status.error_code(), grpc::StatusCode::UNAVAILABLE);
  EXPECT_EQ(status.error_message(), "node a-1 is stopping");
  stopper.join();
  EXPECT_EQ(execute_transaction(cluster.connect_to_node(1), make_get("a/1")).results(0).bytes_value(),
            "value");
  EXPECT_EQ(
      cluster.get_status(1).counters().at("elections") + cluster.get_status(2).counters().at("elections"),
      election_count);
}

TEST(LifecycleTest, NodeWithoutAQuorumAnswersItsSendsAndStops) {
  TestCluster cluster({.election_timeout = ProtocolOptions().election_timeout});
  cluster.start_all_nodes();
  TestStream stream(cluster.connect_to_node(0));
  cluster.stop_node(1);
  cluster.stop_node(2);
  v1::ExecuteBatch batch;
  *batch.add_transactions() = make_put("a/1", "value");
  stream.write_batch(batch);
  ASSERT_TRUE(wait_until([&] { return cluster.get_status(0).counters().at("sends") == 1; }));
  std::jthread stopper([&] { cluster.stop_node(0); });
  EXPECT_EQ(stream.read_until_end().error_code(), grpc::StatusCode::UNAVAILABLE);
  EXPECT_THAT(stream.answers.at(0).back().outcome(), testing::AnyOf(v1::UNKNOWN, v1::ABORTED));
}

TEST(LifecycleTest, DelayOfAStopEndsAtItsLimitOrWhenCancelled) {
  constexpr Duration kMaxDelay = std::chrono::seconds(3);
  TestCluster cluster({.limits = {.max_stop_delay = kMaxDelay}});
  cluster.start_all_nodes();
  cluster.stop_node(1);
  const auto count_polls = [&](bool is_cancelled) {
    int poll_count = 0;
    cluster.get_server(0).delay_stop([&](Duration /*timeout*/) {
      if (!is_cancelled) std::this_thread::sleep_for(kMaxDelay);
      return ++poll_count > 1 || is_cancelled;
    });
    return poll_count;
  };
  for (const bool is_cancelled : {true, false}) {
    int poll_count = 0;
    // There is no delay until node 0 has noticed the stop of node 1.
    ASSERT_TRUE(wait_until([&] { return (poll_count = count_polls(is_cancelled)) > 0; }));
    EXPECT_EQ(poll_count, 1);
  }
}

TEST(LifecycleTest, DataSurvivesARestartOfAllNodes) {
  TestCluster cluster;
  cluster.start_all_nodes();
  execute_transaction(cluster.connect_to_node(0), make_put("b/1", "value"));
  const uint64_t start_count = cluster.get_status(0).start_count();
  cluster.stop_all_nodes();
  // The number of workers is not part of the stored state.
  for (NodeConfig& node : cluster.get_config().nodes) node.resources.worker_threads = 3;
  cluster.start_all_nodes();
  EXPECT_GT(cluster.get_status(0).start_count(), start_count);
  EXPECT_EQ(execute_transaction(cluster.connect_to_node(2), make_get("b/1")).results(0).bytes_value(),
            "value");
}

TEST(LifecycleTest, RefusesToInitializeADirectoryTwice) {
  TestCluster cluster;
  EXPECT_THAT(std::string(initialize_data_directory(cluster.get_config(), 0).message()),
              HasSubstr("not empty"));
}

TEST(LifecycleTest, RefusesAddressesThatAreInUse) {
  TestCluster cluster;
  cluster.start_node(1);
  ClusterConfig config = cluster.get_config();
  config.nodes[0].client = config.nodes[1].client;
  EXPECT_THAT(get_start_error(config), HasSubstr("cannot listen on the client address"));
  config = cluster.get_config();
  config.nodes[0].metrics = config.nodes[1].metrics;
  EXPECT_THAT(get_start_error(config), HasSubstr("cannot listen on the metrics address"));
  EXPECT_EQ(get_start_error(cluster.get_config()), "");
}

TEST(LifecycleTest, RefusesANonLoopbackAddressWithoutTls) {
  TestCluster cluster;
  ClusterConfig config = cluster.get_config();
  config.nodes[0].client.listen.host = "0.0.0.0";
  EXPECT_THAT(get_start_error(config), HasSubstr("insecure"));
}

}  // namespace
}  // namespace tideline
