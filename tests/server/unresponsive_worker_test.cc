// The status of a node whose workers do not answer.
#include <future>

#include "admin/admin_client.h"
#include "server/frontend/frontend.h"
#include "server/test_client.h"

namespace tideline {
namespace {

// Runs node 0 from its components, so that a test can reach its workers.
class UnresponsiveWorkerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(runtime_.start_node().ok() && monitor_.start_monitoring().ok() &&
                frontend_.start_serving().ok());
    for (const NodeId node : {1, 2}) cluster_.start_node(node);
    ASSERT_TRUE(wait_until([&] { return runtime_.get_state() == NodeState::kServing; }));
  }
  void TearDown() override {
    monitor_.stop_monitoring();
    runtime_.drain_and_stop_workers();
  }

  TestCluster cluster_;
  NodeRuntime runtime_{cluster_.get_config(), {}};
  NodeMonitor monitor_{runtime_};
  Frontend frontend_{monitor_};
};

TEST_F(UnresponsiveWorkerTest, StatusNamesABlockedWorker) {
  std::promise<void> release;
  runtime_.get_worker(0).post_task([future = release.get_future().share()](Worker&) { future.wait(); });
  const AdminClient client(cluster_.get_config());
  EXPECT_TRUE(wait_until([&] {
    const std::vector<std::string> problems = client.collect_status().list_problems();
    return !problems.empty() && problems[0].starts_with("node a-1 has a worker thread that does not respond");
  }));
  release.set_value();
}

TEST_F(UnresponsiveWorkerTest, AQueryDuringAStopDoesNotWaitForItsTimeout) {
  auto stop = std::async(std::launch::async, [&] { runtime_.drain_and_stop_workers(); });
  while (runtime_.get_state() != NodeState::kStopped)
    ASSERT_TRUE(runtime_.collect_worker_statuses(kTestTimeout).ok());
}

}  // namespace
}  // namespace tideline
