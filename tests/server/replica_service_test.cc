#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "admin/admin_credentials.h"
#include "admin/topology_client.h"
#include "protocol/replication/applier.h"
#include "server/test_cluster.h"
#include "storage/table/manifest.h"
#include "support/wait_until.h"
#include "tideline/v1/replica.grpc.pb.h"
#include "tideline/v1/topology.grpc.pb.h"

namespace tideline {
namespace {

class ReplicaServiceTest : public testing::Test {
 protected:
  ReplicaServiceTest() {
    cluster.start_all_nodes();
    request.mutable_replica()->set_cluster_id(cluster.get_config().cluster_id);
    request.mutable_replica()->set_newest_cluster_version(kNewestClusterVersion);
    EXPECT_TRUE(wait_until([&] { return read_epochs(0) == grpc::OK; }));
    LogState state;
    const TermHistory terms =
        decode_checkpoint({response.applied_index(), response.metadata()}, state).value();
    request.mutable_after()->set_term(terms.cuts.back().term);
    request.mutable_after()->set_term_id(terms.term_ids.back());
    request.mutable_after()->set_index(response.applied_index());
  }

  grpc::StatusCode read_epochs(NodeId node, CertificateRole role = CertificateRole::kAdmin) {
    return v1::Replica::NewStub(cluster.connect_to_node(node, role))
        ->ReadEpochs(make_context().get(), request, &response)
        .error_code();
  }

  TestCluster cluster{{.use_tls = true}};
  v1::ReadEpochsRequest request;
  v1::ReadEpochsResponse response;
};

// The first node answers from its cache, and the others from their disks.
TEST_F(ReplicaServiceTest, ServesTheSameAppliedEpochsFromEveryReplica) {
  std::vector<std::string> logs;
  for (NodeId node = 0; node < TestCluster::kNodeCount; ++node) {
    ASSERT_TRUE(wait_until([&] { return read_epochs(node) == grpc::OK && response.epochs_size() >= 2; }));
    EXPECT_LE(request.after().index() + response.epochs_size(), response.applied_index());
    logs.push_back(response.epochs(0).SerializeAsString() + response.epochs(1).SerializeAsString());
  }
  EXPECT_THAT(logs, testing::Each(logs[0]));
}

TEST_F(ReplicaServiceTest, RefusesOtherRolesHistoriesShardsAndClusters) {
  EXPECT_EQ(read_epochs(0, CertificateRole::kClient), grpc::PERMISSION_DENIED);
  request.mutable_after()->set_term_id(request.after().term_id() + 1);
  EXPECT_EQ(read_epochs(0), grpc::FAILED_PRECONDITION);
  request.mutable_after()->set_term(1'000'000);
  request.mutable_after()->set_index(UINT64_MAX);
  EXPECT_EQ(read_epochs(0), grpc::UNAVAILABLE);
  request.mutable_replica()->set_shard(1 << 16);
  EXPECT_EQ(read_epochs(0), grpc::INVALID_ARGUMENT);
  request.mutable_replica()->set_shard(0);
  request.mutable_replica()->set_cluster_id("other");
  EXPECT_EQ(read_epochs(0), grpc::INVALID_ARGUMENT);
}

TEST_F(ReplicaServiceTest, APollAnswersOnlyTheValidRequestsWhoseEpochsAreInMemory) {
  const auto stub = v1::Replica::NewStub(cluster.connect_to_node(0));
  v1::PollEpochsRequest poll;
  v1::PollEpochsResponse answers;
  EXPECT_EQ(stub->PollEpochs(make_context().get(), poll, &answers).error_code(), grpc::INVALID_ARGUMENT);
  ASSERT_TRUE(wait_until([&] {
    if (read_epochs(0) != grpc::OK) return false;
    // Only the last seconds are in memory.
    if (response.epochs_size() > 1)
      request.mutable_after()->set_index(request.after().index() + response.epochs_size() - 1);
    poll.Clear();
    for (int index = 0; index < 3; ++index) *poll.add_requests() = request;
    poll.mutable_requests(0)->mutable_after()->set_term_id(request.after().term_id() + 1);
    poll.mutable_requests(1)->mutable_replica()->set_shard(1 << 16);
    return stub->PollEpochs(make_context().get(), poll, &answers).ok() &&
           answers.responses(2).epochs_size() > 0;
  }));
  EXPECT_EQ(answers.responses(0).ByteSizeLong() + answers.responses(1).ByteSizeLong(), 0);
  ASSERT_EQ(read_epochs(0), grpc::OK);
  EXPECT_EQ(answers.responses(2).epochs(0).payload(), response.epochs(0).payload());
}

TEST_F(ReplicaServiceTest, AnOutdatedReaderPreventsTheSwitchAndIsRefusedAfterIt) {
  constexpr ClusterVersion kNextVersion = kNewestClusterVersion + 1;
  for (NodeId node = 0; node < TestCluster::kNodeCount; ++node) {
    cluster.stop_node(node);
    cluster.start_node(node, {kNewestClusterVersion, kNewestClusterVersion, kNextVersion});
  }
  TopologyClient client(cluster.get_config(),
                        make_admin_credentials(cluster.get_config().tls_directory, "test"));
  const auto finalize_upgrade = [&](Duration timeout) -> std::string {
    try {
      client.finalize_upgrade(timeout);
      return "";
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  };
  ASSERT_TRUE(wait_until([&] {
    return read_epochs(1) == grpc::OK && finalize_upgrade(Duration(0)).ends_with("upgrade it first");
  }));
  EXPECT_EQ(client.fetch_topology().cluster_version, kNewestClusterVersion);

  ASSERT_TRUE(wait_until([&] { return finalize_upgrade(std::chrono::seconds(60)).empty(); }));
  EXPECT_TRUE(wait_until([&] { return read_epochs(1) == grpc::UNIMPLEMENTED; }));
  request.mutable_replica()->set_newest_cluster_version(kNextVersion);
  EXPECT_TRUE(wait_until([&] { return read_epochs(1) == grpc::OK; }));
}

// An archiver of release 0.3.0 makes no other call while its spool is full.
TEST_F(ReplicaServiceTest, ACallerOfGetTopologyWithoutAVersionIsAnOutdatedReader) {
  const std::shared_ptr<grpc::Channel> channel = cluster.connect_to_node(0);
  absl::StatusOr<TopologyReport> report;
  const auto fetch_report = [&] {
    report = fetch_topology_report(channel, /*min_version=*/0, std::chrono::seconds(5));
    return report.ok();
  };
  ASSERT_TRUE(wait_until(fetch_report));
  EXPECT_EQ(report->outdated_reader_address, "");
  EXPECT_TRUE(wait_until([&] {
    v1::TopologyResponse topology;
    return v1::TopologyAdmin::NewStub(channel)->GetTopology(make_context().get(), {}, &topology).ok() &&
           fetch_report() && !report->outdated_reader_address.empty();
  }));
}

TEST_F(ReplicaServiceTest, WritesACheckpointOnDemand) {
  const auto stub = v1::Replica::NewStub(cluster.connect_to_node(0));
  v1::OpenCheckpointRequest open_request;
  *open_request.mutable_replica() = request.replica();
  open_request.set_min_index(request.after().index());
  v1::OpenCheckpointResponse checkpoint;
  ASSERT_TRUE(wait_until([&] {
    return stub->OpenCheckpoint(make_context().get(), open_request, &checkpoint).ok() &&
           !checkpoint.manifest().empty();
  }));
  Manifest manifest;
  ASSERT_TRUE(decode_manifest(checkpoint.manifest(), manifest));
  EXPECT_GE(manifest.index, open_request.min_index());

  v1::ReadTableRequest table_request;
  *table_request.mutable_replica() = request.replica();
  v1::ReadTableResponse table;
  EXPECT_EQ(stub->ReadTable(make_context().get(), table_request, &table).error_code(), grpc::NOT_FOUND);
}

}  // namespace
}  // namespace tideline
