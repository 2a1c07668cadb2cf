#include "admin/admin_client.h"

#include <gmock/gmock.h>
#include <grpcpp/grpcpp.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "admin/cluster_certificates.h"
#include "admin/status_format.h"
#include "config/files.h"
#include "support/temporary_directory.h"
#include "tideline/v1/topology.grpc.pb.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Return;
using testing::ThrowsMessage;

class FakeApi : public v1::Tideline::Service {
 public:
  MOCK_METHOD(grpc::Status, Describe,
              (grpc::ServerContext*, const v1::DescribeRequest*, v1::ClusterDescription*), (override));
};

// Answers with the status that a test gives it.
class FakeNode : public v1::Admin::Service {
 public:
  FakeNode() {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_);
    server_ =
        builder.RegisterService(this).RegisterService(&api_).RegisterService(&topology_).BuildAndStart();
  }

  uint16_t get_port() const { return port_; }
  FakeApi& get_api() { return api_; }
  void stop() { server_->Shutdown(); }
  void edit_status(const std::function<void(v1::NodeStatus&)>& edit) {
    const std::lock_guard lock(mutex_);
    edit(status_);
  }
  // The status requests in the range, counted from 0, fail as if their deadline had passed.
  void fail_status_requests(int begin_index, int end_index) {
    const std::lock_guard lock(mutex_);
    failing_range_ = {begin_index, end_index};
  }

  grpc::Status GetStatus(grpc::ServerContext*, const v1::GetStatusRequest*,
                         v1::NodeStatus* response) override {
    const std::lock_guard lock(mutex_);
    const int index = status_request_count_++;
    if (index >= failing_range_.first && index < failing_range_.second)
      return {grpc::DEADLINE_EXCEEDED, "no answer"};
    *response = status_;
    return grpc::Status::OK;
  }
  MOCK_METHOD(grpc::Status, RequestDigest,
              (grpc::ServerContext*, const v1::RequestDigestRequest*, v1::RequestDigestResponse*),
              (override));
  MOCK_METHOD(grpc::Status, MoveLeader,
              (grpc::ServerContext*, const v1::MoveLeaderRequest*, v1::MoveLeaderResponse*), (override));

 private:
  FakeApi api_;
  std::mutex mutex_;
  v1::NodeStatus status_;
  int status_request_count_ = 0;
  std::pair<int, int> failing_range_;
  int port_ = 0;
  // It answers UNIMPLEMENTED. ThreadSanitizer cannot see how gRPC synchronizes calls of unknown services.
  v1::TopologyAdmin::Service topology_;
  std::unique_ptr<grpc::Server> server_;
};

// One shard on the nodes a, b and c. Node a leads it in term 1.
class AdminClientTest : public testing::Test {
 protected:
  AdminClientTest() {
    for (SiteId site = 0; site < kReplicaCount; ++site) {
      const std::string name(1, static_cast<char>('a' + site));
      config_.sites.push_back({.name = name, .followers = {1, 2}});
      config_.nodes.push_back(
          {.name = name, .site = site, .client = {.advertised = {.port = nodes_[site].get_port()}}});
      nodes_[site].edit_status([&](v1::NodeStatus& status) {
        status.set_cluster_id(config_.cluster_id);
        status.set_node_name(name);
        status.set_state(v1::NodeStatus::SERVING);
        (*status.mutable_counters())["rollbacks"] = 7;
        status.add_replicas();
        status.add_shards();
      });
      set_leader(int{site}, "a", 1);
    }
  }

  void set_leader(NodeId node, const std::string& leader, Term term) {
    nodes_[node].edit_status([&](v1::NodeStatus& status) {
      status.mutable_replicas(0)->set_role(status.node_name() == leader ? v1::ReplicaStatus::LEADER
                                                                        : v1::ReplicaStatus::FOLLOWER);
      status.mutable_replicas(0)->set_term(term);
      status.mutable_shards(0)->set_leader(leader);
      status.mutable_shards(0)->set_term(term);
    });
  }

  void set_digests(EpochIndex index, const std::array<uint64_t, kReplicaCount>& digests) {
    for (int node = 0; node < kReplicaCount; ++node) {
      nodes_[node].edit_status([&](v1::NodeStatus& status) {
        status.mutable_replicas(0)->set_digest_index(index);
        status.mutable_replicas(0)->set_digest(digests[node]);
      });
    }
  }

  // Every log has the epochs that node a has applied.
  void set_applied_indexes(const std::array<EpochIndex, kReplicaCount>& indexes) {
    for (int node = 0; node < kReplicaCount; ++node) {
      nodes_[node].edit_status([&](v1::NodeStatus& status) {
        status.mutable_replicas(0)->set_last_index(indexes[0]);
        status.mutable_replicas(0)->set_applied_index(indexes[node]);
      });
    }
  }

  void fail_status_requests(int begin_index, int end_index) {
    for (FakeNode& node : nodes_) node.fail_status_requests(begin_index, end_index);
  }

  ClusterStatus collect_status() const { return AdminClient(config_).collect_status(60s); }

  std::array<FakeNode, kReplicaCount> nodes_;
  ClusterConfig config_{.cluster_id = "test", .shard_count = 1};
};

TEST_F(AdminClientTest, ReportsAHealthyCluster) {
  const ClusterStatus status = collect_status();
  EXPECT_THAT(status.list_problems(), IsEmpty());
  EXPECT_EQ(status.nodes.at(0).get_counter("rollbacks"), 7);
  EXPECT_THAT(format_status_table(status, false), HasSubstr("healthy: 1 of 1 shards have a leader"));
  EXPECT_EQ(nlohmann::json::parse(format_status_json(status))["shards"][0]["leader"], "a");
}

TEST_F(AdminClientTest, DoesNotTrustWhatFollowersRememberOfAnUnreachableLeader) {
  nodes_[0].stop();
  EXPECT_THAT(collect_status().list_problems(),
              ElementsAre(HasSubstr("node a is unreachable"), "shard 0 has no leader"));
}

TEST_F(AdminClientTest, PrefersTheLeaderOfTheHighestTerm) {
  set_leader(1, "b", 2);
  set_leader(2, "b", 2);
  EXPECT_EQ(collect_status().shards[0].leader, "b");
  EXPECT_THAT([&] { AdminClient(config_).wait_until_healthy(0s); },
              ThrowsMessage<std::runtime_error>(HasSubstr("shard 0 is led by b, not a")));
}

TEST_F(AdminClientTest, NamesTheShardThatDelaysOthers) {
  nodes_[2].edit_status([](v1::NodeStatus& status) {
    status.mutable_shards(0)->set_stalled_for_us(2'000'000);
    status.mutable_shards(0)->set_waiter_count(12);
  });
  EXPECT_THAT(format_status_table(collect_status(), false),
              HasSubstr("shard 0 (leader a) lags by 2000 ms; 12 sends and writes wait for it"));
}

TEST_F(AdminClientTest, NamesTheCauseOfAnOutageAndOfAnImpairment) {
  nodes_[1].edit_status(
      [](v1::NodeStatus& status) { status.set_outage(v1::NodeStatus::NO_SHARD_AVAILABLE); });
  nodes_[2].edit_status([](v1::NodeStatus& status) {
    status.mutable_replicas(0)->set_impairment(v1::ReplicaStatus::READS_STALLED);
  });
  const ClusterStatus status = collect_status();
  EXPECT_THAT(status.list_problems(),
              ElementsAre("node b is not serving: it reaches no shard that can confirm",
                          "node c is impaired (reads stalled) on shards 0"));
  const auto json = nlohmann::json::parse(format_status_json(status));
  EXPECT_EQ(json["nodes"][1]["outage"], "no_shard_available");
  EXPECT_EQ(json["shards"][0]["replicas"][2]["impairment"], "reads_stalled");
}

TEST_F(AdminClientTest, WarnsBeforeACertificateExpires) {
  const auto set_remaining_time = [&](NodeId node, std::chrono::seconds time) {
    nodes_[node].edit_status(
        [&](v1::NodeStatus& status) { status.set_certificate_remaining_seconds(time.count()); });
  };
  set_remaining_time(0, 31 * 24h);
  set_remaining_time(1, 12 * 24h - 1h);
  EXPECT_THAT(
      format_status_table(collect_status(), false),
      testing::EndsWith("healthy: 1 of 1 shards have a leader\n"
                        "  warning: the certificate of node b or of its authority expires within 12 days\n"));
  set_remaining_time(1, -1s);
  EXPECT_THAT(collect_status().list_problems(),
              ElementsAre("node b has an expired certificate or authority"));
}

TEST_F(AdminClientTest, ReportsReplicasThatAreRecoveringOrFarBehind) {
  nodes_[0].edit_status([](v1::NodeStatus& status) {
    status.mutable_replicas(0)->set_last_index(50'000);
    status.mutable_shards(0)->set_durable_index(49'900);
  });
  nodes_[1].edit_status([](v1::NodeStatus& status) { status.mutable_replicas(0)->set_is_recovering(true); });
  EXPECT_THAT(collect_status().list_problems(),
              ElementsAre("node b is recovering shards 0", "node c is behind on shards 0"));
}

TEST_F(AdminClientTest, IsUnhealthyWhileAReplicaLacksOneEpoch) {
  set_applied_indexes({7, 7, 6});
  EXPECT_THAT(AdminClient(config_).assess_health().list_problems(),
              ElementsAre("node c is behind on shards 0"));
  EXPECT_THAT([&] { AdminClient(config_).wait_until_healthy(0s); },
              ThrowsMessage<std::runtime_error>(HasSubstr("node c is behind on shards 0")));
}

TEST_F(AdminClientTest, AReplicaMayLackEpochsThatFollowTheFirstSample) {
  set_applied_indexes({7, 7, 6});
  const ClusterStatus first_status = collect_status();
  set_applied_indexes({90, 90, 7});
  ClusterStatus status = collect_status();
  status.require_epochs_of(first_status);
  EXPECT_THAT(status.list_problems(), IsEmpty());
}

TEST_F(AdminClientTest, ReportsAMissingReplica) {
  nodes_[2].edit_status([](v1::NodeStatus& status) { status.clear_replicas(); });
  EXPECT_THAT(collect_status().list_problems(), ElementsAre("shard 0 has 2 of 3 replicas"));
}

TEST_F(AdminClientTest, FullDiskIsAProblemIfTheNodeHasReplicas) {
  nodes_[1].edit_status([](v1::NodeStatus& status) { status.set_is_disk_space_low(true); });
  EXPECT_THAT(collect_status().list_problems(), ElementsAre(HasSubstr("node b is short of disk space")));
  nodes_[1].edit_status([](v1::NodeStatus& status) { status.clear_replicas(); });
  EXPECT_THAT(collect_status().list_warnings(), ElementsAre(HasSubstr("node b is short of disk space")));
}

TEST_F(AdminClientTest, RefusesAnAuthorityFileWithoutCertificate) {
  const TemporaryDirectory directory;
  config_.tls_directory = directory.get_path();
  create_cluster_certificates(config_, config_.tls_directory);
  EXPECT_NO_THROW(AdminClient{config_});
  replace_file(config_.tls_directory / "ca.crt", "");
  EXPECT_THAT([&] { AdminClient{config_}; }, ThrowsMessage<std::runtime_error>(HasSubstr("ca.crt")));
}

TEST_F(AdminClientTest, ReportsAWrongClock) {
  nodes_[1].edit_status([](v1::NodeStatus& status) {
    status.set_clock_error_us(-2'500'000);
    status.set_is_clock_wrong(true);
  });
  EXPECT_THAT(collect_status().list_problems(),
              ElementsAre("node b has a clock that is 2.5 s behind the median of the sites"));
}

TEST_F(AdminClientTest, ReportsAnUnknownTime) {
  nodes_[1].edit_status([](v1::NodeStatus& status) { status.set_is_time_unknown(true); });
  EXPECT_THAT(collect_status().list_problems(), ElementsAre(HasSubstr("node b does not know the time")));
}

TEST_F(AdminClientTest, RefusesANodeOfAnotherCluster) {
  nodes_[1].edit_status([](v1::NodeStatus& status) { status.set_cluster_id("other"); });
  EXPECT_THAT(collect_status().list_problems(),
              ElementsAre(ContainsRegex("node b is unreachable.*cluster other")));
}

TEST_F(AdminClientTest, CountsANodeOnceThatTwoEndpointsReach) {
  nodes_[2].edit_status([](v1::NodeStatus& status) { status.set_node_name("b"); });
  std::vector<std::string> endpoints;
  for (const NodeConfig& node : config_.nodes) endpoints.push_back(node.client.advertised.to_string());
  const AdminClient client(endpoints, {});
  const ClusterStatus status = client.collect_status(60s);
  EXPECT_THAT(status.nodes,
              ElementsAre(testing::Field(&NodeReport::name, "a"), testing::Field(&NodeReport::name, "b")));
  EXPECT_EQ(status.shards.at(0).replicas.size(), 2);
  EXPECT_CALL(nodes_[0], RequestDigest).Times(0);
  EXPECT_THROW(client.compare_replicas({}, 200ms), std::runtime_error);
}

TEST_F(AdminClientTest, IgnoresOldDigestsAndRepeatsALostRequest) {
  set_digests(5, {1, 1, 1});
  EXPECT_CALL(nodes_[0], RequestDigest).WillOnce(Return(grpc::Status::OK)).WillOnce([&] {
    set_digests(9, {2, 2, 3});
    return grpc::Status::OK;
  });
  std::vector<std::pair<size_t, size_t>> counts;
  const auto record_counts = [&](const auto& finished, const auto& pending_shards) {
    counts.emplace_back(finished.size(), pending_shards.size());
  };
  const std::vector<ReplicaComparison> comparisons =
      AdminClient(config_).compare_replicas({}, 60s, {record_counts});
  EXPECT_EQ(counts.front(), std::pair(size_t{0}, comparisons.size()));
  EXPECT_EQ(counts.back(), std::pair(comparisons.size(), size_t{0}));
  ASSERT_EQ(comparisons.size(), 1);
  EXPECT_EQ(comparisons[0].epoch_index, 9);
  EXPECT_FALSE(comparisons[0].are_equal());
}

TEST_F(AdminClientTest, IgnoresDigestsThatAnInterruptedComparisonStarted) {
  set_applied_indexes({7, 7, 7});
  EXPECT_CALL(nodes_[0], RequestDigest)
      .WillOnce([&] {
        set_digests(6, {1, 1, 1});
        return grpc::Status::OK;
      })
      .WillRepeatedly([&] {
        set_digests(9, {2, 2, 3});
        return grpc::Status::OK;
      });
  EXPECT_THAT(AdminClient(config_).compare_replicas({}, 60s),
              ElementsAre(testing::Field(&ReplicaComparison::epoch_index, 9)));
}

TEST_F(AdminClientTest, RequestsNoDigestWhileOneIsInProgress) {
  nodes_[2].edit_status(
      [](v1::NodeStatus& status) { status.mutable_replicas(0)->set_is_computing_digest(true); });
  EXPECT_CALL(nodes_[0], RequestDigest).Times(0);
  EXPECT_THROW(AdminClient(config_).compare_replicas({}, 200ms), std::runtime_error);
}

TEST_F(AdminClientTest, RequestsDigestsOfTwoLargeShardsAtATime) {
  config_.shard_count = 5;
  for (FakeNode& node : nodes_) {
    node.edit_status([&](v1::NodeStatus& status) {
      status.set_disk_used_bytes(uint64_t{1} << 40);
      for (int shard = 1; shard < config_.shard_count; ++shard) status.add_replicas()->set_shard(shard);
    });
  }
  EXPECT_CALL(nodes_[0], RequestDigest).Times(0);
  EXPECT_CALL(nodes_[0],
              RequestDigest(testing::_, testing::Property(&v1::RequestDigestRequest::shard, testing::Lt(2)),
                            testing::_))
      .WillRepeatedly(Return(grpc::Status::OK));
  EXPECT_THROW(AdminClient(config_).compare_replicas({}, 200ms), std::runtime_error);
}

TEST_F(AdminClientTest, ReportsARefusedRequest) {
  EXPECT_CALL(nodes_[0], MoveLeader).WillOnce(Return(grpc::Status(grpc::INVALID_ARGUMENT, "no replica")));
  EXPECT_THAT([&] { AdminClient(config_).move_leader(0, "d", 60s); },
              ThrowsMessage<std::runtime_error>(HasSubstr("node a refused the request: no replica")));
}

TEST_F(AdminClientTest, RefusesAnUnknownShard) {
  const auto throws_shard_error = ThrowsMessage<std::runtime_error>(HasSubstr("shard 1 does not exist"));
  EXPECT_THAT([&] { AdminClient(config_).move_leader(1, "b", 60s); }, throws_shard_error);
  EXPECT_THAT([&] { AdminClient(config_).compare_replicas({1}, 60s); }, throws_shard_error);
}

// The client's only endpoint is node c.
class SingleEndpointTest : public AdminClientTest {
 protected:
  SingleEndpointTest() {
    EXPECT_CALL(nodes_[2].get_api(), Describe)
        .WillRepeatedly([this](auto*, auto*, v1::ClusterDescription* description) {
          for (const NodeConfig& node : config_.nodes) {
            v1::ClusterDescription::Node& entry = *description->add_nodes();
            entry.set_name(node.name);
            entry.set_client_address(node.client.advertised.to_string());
          }
          return grpc::Status::OK;
        });
  }

  const AdminClient client_{std::vector{config_.nodes[2].client.advertised.to_string()}, {}};
};

TEST_F(SingleEndpointTest, RepeatsAMoveUntilTheTargetHasAcceptedIt) {
  EXPECT_CALL(nodes_[2], MoveLeader)
      .WillOnce(Return(grpc::Status::OK))
      .WillOnce([&] {
        nodes_[0].edit_status(
            [](v1::NodeStatus& status) { status.mutable_replicas(0)->set_is_pinned(true); });
        return grpc::Status::OK;
      })
      .WillRepeatedly(Return(grpc::Status(grpc::INTERNAL, "the move is already complete")));
  client_.move_leader(0, "a", 60s);
}

TEST_F(SingleEndpointTest, NamesATargetThatCannotConfirmTheMove) {
  nodes_[0].stop();
  EXPECT_CALL(nodes_[2], MoveLeader).WillRepeatedly(Return(grpc::Status::OK));
  EXPECT_THAT([&] { client_.move_leader(0, "a", 0s); },
              ThrowsMessage<std::runtime_error>(HasSubstr("node a cannot confirm the move")));
}

TEST_F(SingleEndpointTest, RefusesToCompareReplicasOnOtherNodes) {
  EXPECT_THAT(
      [&] { client_.compare_replicas({}, 0s); },
      ThrowsMessage<std::runtime_error>(HasSubstr("the endpoints have 1 of the 3 replicas of shard 0")));
}

// The parameter says whether the client has only endpoints, so that it learns the shards from the nodes.
class AdminPollingTest : public AdminClientTest, public testing::WithParamInterface<bool> {
 protected:
  AdminClient make_client() const {
    if (!GetParam()) return AdminClient(config_);
    std::vector<std::string> endpoints;
    for (const NodeConfig& node : config_.nodes) endpoints.push_back(node.client.advertised.to_string());
    return {endpoints, {}};
  }

  void expect_move_request() {
    EXPECT_CALL(nodes_[0], MoveLeader).WillOnce([&] {
      for (const NodeId node : {0, 1, 2}) set_leader(node, "b", 2);
      return pin_leader(1);
    });
  }

  grpc::Status pin_leader(NodeId node) {
    nodes_[node].edit_status([](v1::NodeStatus& status) { status.mutable_replicas(0)->set_is_pinned(true); });
    return grpc::Status::OK;
  }

  void expect_new_digests() {
    set_digests(5, {1, 1, 1});
    EXPECT_CALL(nodes_[0], RequestDigest).WillOnce([&] {
      set_digests(9, {2, 2, 3});
      return grpc::Status::OK;
    });
    EXPECT_THAT(make_client().compare_replicas({}, 60s),
                ElementsAre(testing::Field(&ReplicaComparison::epoch_index, 9)));
  }
};
INSTANTIATE_TEST_SUITE_P(HasOnlyEndpoints, AdminPollingTest, testing::Bool());

TEST_P(AdminPollingTest, MovesLeaderAfterPollsWithoutAnswer) {
  fail_status_requests(0, 3);
  expect_move_request();
  make_client().move_leader(0, "b", 60s);
}

TEST_P(AdminPollingTest, RepeatsAMoveToTheCurrentLeaderUntilThatHasAcceptedIt) {
  EXPECT_CALL(nodes_[0], MoveLeader).WillOnce(testing::Return(grpc::Status::OK)).WillOnce([&] {
    return pin_leader(0);
  });
  make_client().move_leader(0, "a", 60s);
}

TEST_P(AdminPollingTest, SendsNoRequestWhileNoNodeServes) {
  for (FakeNode& node : nodes_) {
    node.edit_status([](v1::NodeStatus& status) { status.set_state(v1::NodeStatus::STARTING); });
    EXPECT_CALL(node, MoveLeader).Times(0);
  }
  EXPECT_THAT([&] { make_client().move_leader(0, "b", 200ms); },
              ThrowsMessage<std::runtime_error>(ContainsRegex("timeout after.*node a is starting")));
}

TEST_P(AdminPollingTest, IgnoresOldDigestsAfterFirstPollsWithoutAnswer) {
  fail_status_requests(0, 3);
  expect_new_digests();
}

TEST_P(AdminPollingTest, ComparesReplicasAfterLaterPollsWithoutAnswer) {
  fail_status_requests(1, 4);
  expect_new_digests();
}

TEST_P(AdminPollingTest, NamesUnreachableNodesAfterTimeout) {
  for (FakeNode& node : nodes_) node.stop();
  const auto throws_timeout =
      ThrowsMessage<std::runtime_error>(ContainsRegex("timeout after.*is unreachable"));
  EXPECT_THAT([&] { make_client().move_leader(0, "b", 200ms); }, throws_timeout);
  EXPECT_THAT([&] { make_client().compare_replicas({}, 200ms); }, throws_timeout);
}

}  // namespace
}  // namespace tideline
