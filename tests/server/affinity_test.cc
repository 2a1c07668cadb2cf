#include "base/affinity.h"

#include <future>

#include "server/test_client.h"
#include "storage/io/thread_pool.h"

namespace tideline {
namespace {

using testing::ElementsAre;

TEST(AffinityTest, SubsetsAreDisjointAndCoverAllCores) {
  EXPECT_THAT(select_core_subset({3, 4, 7, 8, 9}, 0, 2), ElementsAre(3, 7, 9));
  EXPECT_THAT(select_core_subset({3, 4, 7, 8, 9}, 1, 2), ElementsAre(4, 8));
  EXPECT_THAT(select_core_subset({3, 4}, 0, 3), testing::IsEmpty());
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
