// What a node reports about its health, its certificates and its disk.
#include <absl/strings/ascii.h>
#include <sys/fsuid.h>

#include "grpc/health/v1/health.grpc.pb.h"
#include "server/monitoring/health_rule.h"
#include "server/monitoring/node_status.h"
#include "server/test_client.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using grpc::health::v1::HealthCheckResponse;

class HealthRuleTest : public testing::Test {
 protected:
  HealthRule::Outage evaluate_after(Duration interval) {
    now_ += interval;
    return rule_.evaluate_sample(workers_, now_, now_);
  }
  void set_leader(ShardId shard, NodeId leader) {
    for (WorkerStatus& worker : workers_) worker.shards[shard].leader = leader;
  }

  std::vector<WorkerStatus> workers_{2, WorkerStatus{.shards = {{.leader = 1}, {.leader = 2}}}};
  HealthRule rule_{5s};
  Time now_;
};

TEST_F(HealthRuleTest, IgnoresShardsThatAreDownWhileAnotherConfirms) {
  set_leader(0, kNoNode);
  EXPECT_EQ(evaluate_after(1s), v1::NodeStatus::NO_OUTAGE);
  EXPECT_EQ(evaluate_after(1h), v1::NodeStatus::NO_OUTAGE);
  workers_[1].shards[1].stalled_for = 2s;
  EXPECT_EQ(evaluate_after(1s), v1::NodeStatus::NO_OUTAGE);
  EXPECT_EQ(evaluate_after(5s), v1::NodeStatus::NO_SHARD_AVAILABLE);
  set_leader(0, 2);
  EXPECT_EQ(evaluate_after(1ms), v1::NodeStatus::NO_OUTAGE);
}

TEST_F(HealthRuleTest, IgnoresRepeatedFailoversOfAllShards) {
  set_leader(0, kNoNode);
  for (int failover = 0; failover < 3; ++failover) {
    set_leader(1, kNoNode);
    EXPECT_EQ(evaluate_after(1s), v1::NodeStatus::NO_OUTAGE);
    EXPECT_EQ(evaluate_after(4s), v1::NodeStatus::NO_OUTAGE);
    set_leader(1, 2);
    EXPECT_EQ(evaluate_after(1s), v1::NodeStatus::NO_OUTAGE);
  }
}

TEST_F(HealthRuleTest, ImpairmentCountsOnlyOnANodeThatLeadsNothing) {
  workers_[0].replicas = {{.impairment = Impairment::kStoreBacklogged}};
  workers_[1].replicas = {{.shard = 1, .role = Role::kLeader}};
  EXPECT_EQ(evaluate_after(1s), v1::NodeStatus::NO_OUTAGE);
  EXPECT_EQ(evaluate_after(1h), v1::NodeStatus::NO_OUTAGE);
  workers_[1].replicas[0].role = Role::kFollower;
  EXPECT_EQ(evaluate_after(1s), v1::NodeStatus::NO_OUTAGE);
  EXPECT_EQ(evaluate_after(5s), v1::NodeStatus::IMPAIRED);
  workers_[0].replicas[0].impairment = Impairment::kNone;
  EXPECT_EQ(evaluate_after(1ms), v1::NodeStatus::NO_OUTAGE);
}

TEST(MonitoringTest, ImpairmentsHaveTheSameNumbersInTheApi) {
  for (int number = 1; number <= static_cast<int>(Impairment::kLast); ++number) {
    EXPECT_EQ(absl::AsciiStrToLower(v1::ReplicaStatus::Impairment_Name(number)),
              get_name(static_cast<Impairment>(number)));
  }
}

TEST_F(HealthRuleTest, CountsTheWaitForAnUnresponsiveWorker) {
  EXPECT_EQ(rule_.evaluate_sample(absl::UnavailableError("timeout"), now_, now_ + 5s),
            v1::NodeStatus::WORKER_UNRESPONSIVE);
}

TEST(MonitoringTest, NodeWithoutAQuorumIsNotServingUntilItReturns) {
  TestCluster cluster({.election_timeout = ProtocolOptions().election_timeout});
  // On a stalling machine, the shards do not stay at their homes, for which start_all_nodes would wait.
  for (NodeId node = 0; node < TestCluster::kNodeCount; ++node) cluster.start_node(node);
  ASSERT_TRUE(wait_until([&] {
    const v1::NodeStatus status = cluster.get_status(0);
    const auto has_leader = [](const v1::ShardView& view) { return !view.leader().empty(); };
    return status.state() == v1::NodeStatus::SERVING && status.outage() == v1::NodeStatus::NO_OUTAGE &&
           std::ranges::all_of(status.shards(), has_leader);
  }));
  const auto health = grpc::health::v1::Health::NewStub(cluster.connect_to_node(0));
  const auto context = make_context();
  const auto watch = health->Watch(context.get(), {});
  const auto read_status = [&] {
    HealthCheckResponse response;
    return watch->Read(&response) ? response.status() : HealthCheckResponse::UNKNOWN;
  };
  EXPECT_EQ(read_status(), HealthCheckResponse::SERVING);
  cluster.stop_node(1);
  cluster.stop_node(2);
  EXPECT_EQ(read_status(), HealthCheckResponse::NOT_SERVING);
  EXPECT_EQ(cluster.get_status(0).outage(), v1::NodeStatus::NO_SHARD_AVAILABLE);
  EXPECT_EQ(fetch_metric(cluster, 0, "is_serving"), 0);
  EXPECT_EQ(fetch_metric(cluster, 0, "outage{cause=\"no_shard_available\"}"), 1);
  cluster.start_node(1);
  cluster.start_node(2);
  EXPECT_EQ(read_status(), HealthCheckResponse::SERVING);
  EXPECT_EQ(fetch_metric(cluster, 0, "is_serving"), 1);
}

TEST(MonitoringTest, ReportsTheExpiryOfTheLoadedCertificate) {
  TestCluster cluster({.use_tls = true});
  cluster.start_node(0);
  const std::chrono::seconds validity = std::chrono::days(kDefaultValidityDays);
  const double now_seconds = std::chrono::duration<double>(read_wall_clock()).count();
  fs::remove(get_tls_files(cluster.get_config().tls_directory, {CertificateRole::kNode, "a-1"}).certificate);
  EXPECT_NEAR(cluster.get_status(0).certificate_remaining_seconds(), validity.count(), 600);
  EXPECT_NEAR(fetch_metric(cluster, 0, "certificate_expiry_timestamp_seconds") - now_seconds,
              validity.count(), 600);
}

TEST(MonitoringTest, DirectorySizeSkipsOnlyWhatIsUnreadable) {
  const TemporaryDirectory directory;
  fs::permissions(directory.get_path(), fs::perms::all);
  for (int index = 0; index < 20; ++index) {
    const fs::path subdirectory = directory.get_path() / std::to_string(index);
    fs::create_directory(subdirectory);
    replace_file(subdirectory / "file", "12345");
    fs::permissions(subdirectory, index % 2 == 0 ? fs::perms::all : fs::perms::none);
  }
  fs::create_directory_symlink(directory.get_path(), directory.get_path() / "loop");
  // Root could read every directory. For another user the call has no effect.
  constexpr uid_t kUnprivilegedUser = 65'534;
  setfsuid(kUnprivilegedUser);
  EXPECT_EQ(measure_directory_size(directory.get_path()), 50);
  setfsuid(geteuid());
  for (int index = 0; index < 20; ++index)
    fs::permissions(directory.get_path() / std::to_string(index), fs::perms::all);
}

}  // namespace
}  // namespace tideline
