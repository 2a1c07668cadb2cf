// Tests the simulation itself: that a seed replays, and that its checks can fail.
#include <gmock/gmock.h>

#include <mutex>
#include <set>
#include <thread>

#include "storage_sim/driver/random_run.h"
#include "storage_sim/system/isolated_run.h"

namespace tideline::storage_sim {
namespace {

using testing::HasSubstr;

std::string run_program(const std::string& arguments) {
  FILE* pipe = popen(("'" TIDELINE_STORAGE_SIM "' " + arguments).c_str(), "r");
  std::string output;
  for (int character = 0; (character = std::fgetc(pipe)) != EOF;) output += static_cast<char>(character);
  EXPECT_EQ(pclose(pipe), 0);
  return output;
}

// Separate programs differ in their addresses and in their static initializers, which forked runs share.
TEST(StorageSimulation, SeedPrintsTheSameTraceInEveryProgram) {
  const std::string trace = run_program("--seed 1 --count 4 --trace");
  EXPECT_THAT(trace, HasSubstr("sync directory"));
  EXPECT_TRUE(trace == run_program("--seed 1 --count 4 --trace"));
}

TEST(StorageSimulation, SeedDeterminesTheOrderOfThreads) {
  const auto interleave_threads = [](RunContext& context) {
    std::mutex mutex;
    std::string order;
    {
      std::vector<std::jthread> threads;
      for (const char name : {'a', 'b', 'c'}) {
        threads.emplace_back([&, name] {
          for (int count = 0; count < 100; ++count) {
            const std::lock_guard lock(mutex);
            order += name;
          }
        });
      }
    }
    context.fingerprint = hash_bytes(order);
  };
  std::set<uint64_t> orders;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    const uint64_t order = run_in_child_process(seed, false, interleave_threads).fingerprint;
    EXPECT_EQ(run_in_child_process(seed, false, interleave_threads).fingerprint, order);
    orders.insert(order);
  }
  // Without preemption, three threads have six orders.
  EXPECT_GT(orders.size(), 6U);
}

TEST(StorageSimulation, AbortFailsTheRun) {
  EXPECT_THAT(run_in_child_process(1, false, [](RunContext&) { std::abort(); }).failure, HasSubstr("Abort"));
}

// Expects that `bug` fails a seed that passes without it.
void expect_detection(PlantedBug bug) {
  const auto run_with_bug = [bug](RunContext& context) {
    context.planted_bug = bug;
    run_random_simulation(context);
  };
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    if (run_in_child_process(seed, false, run_with_bug).failure.empty()) continue;
    EXPECT_EQ(run_in_child_process(seed, false, run_random_simulation).failure, "");
    return;
  }
  FAIL() << "no seed failed";
}

TEST(StorageSimulation, DetectsASkippedFileSync) { expect_detection(PlantedBug::kSkipFileSync); }

TEST(StorageSimulation, DetectsASkippedDirectorySync) { expect_detection(PlantedBug::kSkipDirectorySync); }

TEST(StorageSimulation, DetectsAHiddenSyncError) { expect_detection(PlantedBug::kHideSyncError); }

}  // namespace
}  // namespace tideline::storage_sim
