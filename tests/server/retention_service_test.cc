#include "model/retention_settings.h"
#include "server/test_client.h"
#include "tideline/v1/retention.grpc.pb.h"

namespace tideline {
namespace {

TEST(RetentionServiceTest, EveryNodeRefusesARetentionOfIdsAfterAnUntimedWriteAndARestartOfItsLeader) {
  TestCluster cluster;
  cluster.start_all_nodes();
  v1::Transaction put = make_put("p", "value");
  put.set_request_id("order-1");
  const auto window_end_time = std::chrono::steady_clock::now() + kUntimedWriteWindow / 2;
  ASSERT_EQ(execute_transaction(cluster.connect_to_node(0), put).outcome(), v1::COMMITTED);

  const auto is_window_over = [&] { return std::chrono::steady_clock::now() >= window_end_time; };
  const auto wait_for_report = [&](NodeId node) {
    const auto stub = v1::Retention::NewStub(cluster.connect_to_node(node));
    v1::GetRetentionRequest request;
    request.set_cluster_id(cluster.get_config().cluster_id);
    return wait_until([&] {
      v1::NodeRetention response;
      return stub->GetRetention(make_context().get(), request, &response).ok() &&
             std::ranges::count_if(response.replicas(),
                                   &v1::NodeRetention::Replica::has_untimed_write_age_us) ==
                 TestCluster::kShardCount / TestCluster::kNodeCount;
    });
  };
  for (NodeId node = 0; node < TestCluster::kNodeCount; ++node) ASSERT_TRUE(wait_for_report(node));
  for (NodeId node = 0; node < TestCluster::kNodeCount; ++node) {
    cluster.stop_node(node);
    cluster.start_node(node);
    const auto start_time = std::chrono::steady_clock::now();
    const bool has_report = wait_for_report(node);
    if (start_time >= window_end_time || (has_report && is_window_over()))
      GTEST_SKIP() << "the machine is too slow for kUntimedWriteWindow";
    ASSERT_TRUE(has_report);
    v1::UpdateRetentionRequest request;
    request.set_cluster_id(cluster.get_config().cluster_id);
    request.set_settings(encode(RetentionSettings{{.version = 1, .request_id_duration_us = 1'000'000'000}}));
    v1::UpdateRetentionResponse response;
    const grpc::Status status = v1::Retention::NewStub(cluster.connect_to_node(node))
                                    ->UpdateRetention(make_context().get(), request, &response);
    // The node may have lost its shards again.
    if (status.error_code() == grpc::UNAVAILABLE) continue;
    EXPECT_THAT(status.error_message(), testing::HasSubstr("a write without a request time arrived"));
  }
}

TEST(RetentionServiceTest, RefusesClocksFromTheFuture) {
  TestCluster cluster;
  cluster.start_all_nodes();
  const auto stub = v1::Retention::NewStub(cluster.connect_to_node(0));
  for (const RetentionSettings& settings :
       {RetentionSettings{.purge_clock = UINT64_MAX}, RetentionSettings{.erasure_clock = UINT64_MAX}}) {
    v1::UpdateRetentionRequest request;
    request.set_cluster_id(cluster.get_config().cluster_id);
    request.set_settings(encode(settings));
    grpc::Status status;
    ASSERT_TRUE(wait_until([&] {
      v1::UpdateRetentionResponse response;
      status = stub->UpdateRetention(make_context().get(), request, &response);
      return status.error_code() != grpc::UNAVAILABLE;
    }));
    EXPECT_THAT(status.error_message(), testing::HasSubstr("_clock is 18446744073709551615"));
  }
}

}  // namespace
}  // namespace tideline
