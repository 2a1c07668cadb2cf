#include "admin/retention_client.h"

#include <gmock/gmock.h>
#include <grpcpp/grpcpp.h>

#include <array>
#include <mutex>

#include "tideline/v1/retention.grpc.pb.h"
#include "tideline/v1/topology.grpc.pb.h"

namespace tideline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr PurgeScope kScope{20, 10};

struct NodeState {
  void set_replica(const PurgeScope& purged_scope) {
    retention.clear_replicas();
    v1::NodeRetention::Replica& replica = *retention.add_replicas();
    replica.set_settings(encode(RetentionSettings()));
    replica.set_horizons(encode(Horizons()));
    replica.set_purged_scope(encode(purged_scope));
  }

  v1::NodeRetention retention;
  bool is_down = false;
};

class FakeRetentionNode final : public v1::Retention::Service, public v1::TopologyAdmin::Service {
 public:
  FakeRetentionNode() {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_);
    builder.RegisterService(static_cast<v1::Retention::Service*>(this));
    builder.RegisterService(static_cast<v1::TopologyAdmin::Service*>(this));
    server_ = builder.BuildAndStart();
  }

  Address get_address() const { return {"127.0.0.1", static_cast<uint16_t>(port_)}; }

  void set_state(const NodeState& state, const Topology& topology) {
    const std::lock_guard lock(mutex_);
    state_ = state;
    topology_ = topology;
  }

  grpc::Status GetRetention(grpc::ServerContext* /*context*/, const v1::GetRetentionRequest* /*request*/,
                            v1::NodeRetention* response) override {
    const std::lock_guard lock(mutex_);
    *response = state_.retention;
    response->set_shard_count(1);
    return state_.is_down ? grpc::Status(grpc::UNAVAILABLE, "failed to connect: Connection refused")
                          : grpc::Status::OK;
  }

  grpc::Status UpdateRetention(grpc::ServerContext* /*context*/, const v1::UpdateRetentionRequest* request,
                               v1::UpdateRetentionResponse* /*response*/) override {
    const std::lock_guard lock(mutex_);
    EXPECT_TRUE(decode(request->settings(), last_update_));
    return grpc::Status::OK;
  }

  RetentionSettings get_last_update() {
    const std::lock_guard lock(mutex_);
    return last_update_;
  }

  grpc::Status GetTopology(grpc::ServerContext* /*context*/, const v1::GetTopologyRequest* /*request*/,
                           v1::TopologyResponse* response) override {
    const std::lock_guard lock(mutex_);
    response->set_topology(encode(topology_));
    return grpc::Status::OK;
  }

 private:
  std::mutex mutex_;
  NodeState state_;
  Topology topology_;
  RetentionSettings last_update_;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

// The first three nodes have purged their replicas of the only shard. The cluster file lacks the fourth.
class PurgeCompletion : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 4;
  static constexpr Duration kTimeout = std::chrono::seconds(60);

  PurgeCompletion() {
    ClusterConfig config;
    topology_.sites = {{"site"}};
    topology_.shards = {{.replicas = {0, 1, 2}}};
    for (size_t index = 0; index < kNodeCount; ++index) {
      const std::string name = "node-" + std::to_string(index);
      const Address address = servers_[index].get_address();
      topology_.nodes.push_back({.name = name, .client_address = address.to_string()});
      if (index >= kReplicaCount) continue;
      config.nodes.push_back({.name = name, .client = {address, address}});
      nodes_[index].set_replica(kScope);
    }
    nodes_[0].retention.mutable_replicas(0)->set_leader_clock(30);
    client_ = std::make_unique<RetentionClient>(config);
  }

  void publish_states() {
    ++topology_.version;
    for (size_t index = 0; index < kNodeCount; ++index) servers_[index].set_state(nodes_[index], topology_);
  }

  void expect_complete() {
    publish_states();
    EXPECT_NO_THROW(client_->wait_until_purged(kScope, kTimeout));
  }

  void expect_incomplete(const std::string& cause) {
    publish_states();
    // gRPC may fail a first attempt to connect, which gives another cause.
    const auto deadline = std::chrono::steady_clock::now() + kTimeout;
    const auto wait_once = [&] { client_->wait_until_purged(kScope, Duration(0)); };
    const auto has_cause = ThrowsMessage<std::runtime_error>(HasSubstr(cause));
    while (!testing::Value(wait_once, has_cause))
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << cause;
    EXPECT_EQ(client_->fetch_retention(kTimeout).purged_scope, PurgeScope());
  }

  std::array<FakeRetentionNode, kNodeCount> servers_;
  std::array<NodeState, kNodeCount> nodes_;
  Topology topology_;
  std::unique_ptr<RetentionClient> client_;
};

TEST_F(PurgeCompletion, WaitsForAnAbsentNodeWithoutCopiesUntilItIsRemoved) {
  nodes_[3].is_down = true;
  expect_incomplete("node-3 does not answer: Connection refused");
  topology_.nodes[3].membership = NodeMembership::kRemoved;
  expect_complete();
  EXPECT_THAT(client_->fetch_retention(kTimeout).node_errors, testing::IsEmpty());
}

TEST_F(PurgeCompletion, IncludesANodeThatJoinsLater) {
  topology_.nodes[3].membership = NodeMembership::kJoining;
  nodes_[3].is_down = true;
  expect_complete();

  topology_.nodes[3].membership = NodeMembership::kActive;
  nodes_[3].is_down = false;
  nodes_[2].retention.clear_replicas();
  nodes_[3].set_replica({});
  expect_incomplete("node-3 has not finished shard 0");
  nodes_[3].set_replica(kScope);
  expect_complete();
}

TEST_F(PurgeCompletion, WaitsForTheLogOfANodeWhoseLastCopyHasMovedAway) {
  nodes_[3].retention.set_has_deleted_epochs(true);
  expect_incomplete("node-3 still has the log of its former replicas");
  nodes_[3].retention.set_has_deleted_epochs(false);
  expect_complete();
}

TEST_F(PurgeCompletion, WaitsForAMissingReplica) {
  nodes_[2].retention.clear_replicas();
  expect_incomplete("a replica of shard 0 is missing");
}

TEST_F(PurgeCompletion, NewPolicyStartsAtTheClockThatTheShardsTrust) {
  nodes_[0].retention.mutable_replicas(0)->set_trusted_clock(25);
  publish_states();
  const ClusterRetention current = client_->fetch_retention(kTimeout);
  // No shard logs it.
  EXPECT_THROW(client_->set_policy(current, {}, Duration(0)), std::runtime_error);
  EXPECT_EQ(servers_[0].get_last_update().policy, (RetentionPolicy{.version = 1, .start_clock = 25}));
}

TEST(PolicyChange, CannotPostponeAnErasureWhoseDeadlineTheLogLacks) {
  ClusterRetention cluster{
      .settings = {.policy = {.version = 1, .result_duration_us = 9'000'000}, .erasure_clock = 5},
      .cluster_version = kVersion5,
      .shards = {{ReplicaRetention()}}};
  EXPECT_THAT([&] { check_policy_change(cluster, {}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("pending erasure")));
  EXPECT_NO_THROW(check_policy_change(cluster, {.result_duration_us = 8'000'000}));
  cluster.shards[0][0].horizons.results.clock = 6;
  EXPECT_NO_THROW(check_policy_change(cluster, {}));
}

}  // namespace
}  // namespace tideline
