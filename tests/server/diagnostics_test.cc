// Who may see which part of a node's load.
#include <thread>

#include "server/test_client.h"
#include "tideline/v1/diagnostics.grpc.pb.h"

namespace tideline {
namespace {

class DiagnosticsTest : public testing::Test {
 protected:
  DiagnosticsTest() { cluster_.start_all_nodes(); }

  grpc::StatusCode fetch_load(CertificateRole role, uint32_t duration_ms) {
    v1::GetLoadRequest request;
    request.set_duration_ms(duration_ms);
    return v1::Diagnostics::NewStub(cluster_.connect_to_node(0, role))
        ->GetLoad(make_context().get(), request, &report_)
        .error_code();
  }

  TestCluster cluster_{{.use_tls = true}};
  v1::LoadReport report_;
};

TEST_F(DiagnosticsTest, RefusesAClientAndAnInvalidDuration) {
  EXPECT_EQ(fetch_load(CertificateRole::kClient, 1), grpc::PERMISSION_DENIED);
  EXPECT_EQ(fetch_load(CertificateRole::kAdmin, 0), grpc::INVALID_ARGUMENT);
  EXPECT_EQ(fetch_load(CertificateRole::kAdmin, 60'001), grpc::INVALID_ARGUMENT);
  EXPECT_EQ(fetch_load(CertificateRole::kAdmin, 1), grpc::OK);
}

TEST_F(DiagnosticsTest, OmitsPartitionsThatTheCallerMayNotRead) {
  ASSERT_TRUE(cluster_.get_server(0).reload_access({.grants = {{"test", {"shop/"}, {""}}}}).ok());
  const auto channel = cluster_.connect_to_node(0);
  v1::Transaction transaction = make_put("bank/a", "value");
  *transaction.add_operations() = make_get("shop/a").operations(0);
  const std::jthread sender([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) execute_transaction(channel, transaction);
  });
  while (report_.total().transaction_count() == 0)
    ASSERT_EQ(fetch_load(CertificateRole::kAdmin, 100), grpc::OK);
  ASSERT_EQ(report_.partitions_size(), 1);
  EXPECT_EQ(report_.partitions(0).name(), "shop/a");
}

}  // namespace
}  // namespace tideline
