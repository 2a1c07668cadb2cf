#include "base/affinity.h"

#include <filesystem>
#include <fstream>
#include <future>

#include "server/test_client.h"
#include "storage/io/thread_pool.h"
#include "support/wait_until.h"

namespace tideline {
namespace {

using testing::ElementsAre;

TEST(AffinityTest, SubsetsAreDisjointAndCoverAllCores) {
  EXPECT_THAT(select_core_subset({3, 4, 7, 8, 9}, 0, 2), ElementsAre(3, 7, 9));
  EXPECT_THAT(select_core_subset({3, 4, 7, 8, 9}, 1, 2), ElementsAre(4, 8));
  EXPECT_THAT(select_core_subset({3, 4}, 0, 3), testing::IsEmpty());
}

// Returns nothing if this process has no such thread.
std::vector<int> get_cores_of_thread(const std::string& thread_name) {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name == thread_name) return get_allowed_cores(std::stoi(task.path().filename()));
  }
  return {};
}

// WorkerPoolTest covers the cores of busy workers.
TEST(AffinityTest, IdleNodeBindsNoRunningThread) {
  const std::vector<int> cores = get_allowed_cores();
  TestCluster cluster;
  cluster.start_all_nodes();
  EXPECT_TRUE(wait_until([&] { return get_cores_of_thread("worker-0") == cores; }));
  EXPECT_EQ(get_cores_of_thread("frontend-0"), cores);
}

TEST(AffinityTest, StorageThreadDoesNotInheritTheCoresOfAWorker) {
  StopSignal stop_signal([](const StorageError&) {});
  std::promise<std::vector<int>> cores;
  ThreadPool pool({.thread_name = "test"}, stop_signal);
  std::thread([&] {
    const int core = get_allowed_cores().back();
    set_allowed_cores({core});
    EXPECT_THAT(get_allowed_cores(), ElementsAre(core));
    pool.post_task([&] { cores.set_value(get_allowed_cores()); });
  }).join();
  EXPECT_EQ(cores.get_future().get(), get_allowed_cores());
}

}  // namespace
}  // namespace tideline
