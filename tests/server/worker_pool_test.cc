// The pool on real threads, with workers that run the test's functions.
#include "server/runtime/worker_pool.h"

#include <gmock/gmock.h>

#include <atomic>
#include <future>

#include "base/affinity.h"
#include "base/clock.h"
#include "base/object_memory.h"
#include "support/wait_until.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::UnorderedElementsAre;

class WorkerPoolTest : public testing::Test, private PooledWorkers {
 protected:
  static constexpr size_t kWorkerCount = 2;

  struct TestWorker {
    std::mutex mutex;
    std::vector<std::function<void()>> tasks;
    std::atomic<Duration> timer_interval{1h};
    // Until this iteration, the worker reports that work is left.
    std::atomic<size_t> backlog_end = 0;
    std::atomic<bool> is_running = false;
    std::atomic<size_t> iteration_count = 0;
  };

  void SetUp() override { pool_.start_threads(); }
  void TearDown() override { pool_.stop_threads(); }

  template <typename Task>
  auto post_task(size_t worker_index, Task task) {
    const auto packaged_task = std::make_shared<std::packaged_task<std::invoke_result_t<Task>()>>(task);
    auto future = packaged_task->get_future();
    {
      const std::lock_guard lock(workers_[worker_index].mutex);
      workers_[worker_index].tasks.emplace_back([packaged_task] { (*packaged_task)(); });
    }
    pool_.wake_worker(worker_index);
    return future;
  }

  bool wait_for_shared_thread() {
    const auto get_thread = [] { return std::this_thread::get_id(); };
    return wait_until([&] { return post_task(0, get_thread).get() == post_task(1, get_thread).get(); });
  }

  // Returns once the worker is in an iteration, which lasts until the result is destroyed.
  std::promise<void> block_worker(size_t worker_index) {
    std::promise<void> release;
    const auto has_started = std::make_shared<std::promise<void>>();
    std::future<void> start = has_started->get_future();
    post_task(worker_index, [has_started, end = release.get_future().share()] {
      has_started->set_value();
      end.wait();
    });
    start.wait();
    return release;
  }

  std::array<TestWorker, kWorkerCount> workers_;
  std::atomic<bool> is_polling_suspended_ = false;

 private:
  Time run_iteration(size_t worker_index) override {
    TestWorker& worker = workers_[worker_index];
    EXPECT_FALSE(worker.is_running.exchange(true));
    std::unique_lock lock(worker.mutex);
    const std::vector<std::function<void()>> tasks = std::exchange(worker.tasks, {});
    lock.unlock();
    for (const auto& task : tasks) task();
    ++worker.iteration_count;
    worker.is_running = false;
    if (worker.iteration_count < worker.backlog_end) return Time::min();
    return read_monotonic_clock() + worker.timer_interval.load();
  }
  void poll_socket(Time /*suspension_end*/) override { is_polling_suspended_ = true; }
  void resume_polling() override { is_polling_suspended_ = false; }
  void flush_log(Time /*next_deadline*/) override {}
  void flush_packets(bool /*may_send*/) override {}

  TickClock tick_clock_{600us, kWorkerCount};
  WorkerPool pool_{kWorkerCount, tick_clock_, *this};
};

TEST_F(WorkerPoolTest, BlockedWorkerDoesNotBlockTheInputsOfAnother) {
  for (const size_t blocked_index : {0, 1}) {
    ASSERT_TRUE(wait_for_shared_thread());
    const std::promise<void> block = block_worker(blocked_index);
    EXPECT_EQ(post_task(1 - blocked_index, [] {}).wait_for(30s), std::future_status::ready);
  }
}

TEST_F(WorkerPoolTest, BlockedWorkerDoesNotBlockTheTimersOfAnother) {
  workers_[1].timer_interval = 5ms;
  ASSERT_TRUE(wait_for_shared_thread());
  const std::promise<void> block = block_worker(0);
  const size_t iteration_count = workers_[1].iteration_count;
  EXPECT_TRUE(wait_until([&] { return workers_[1].iteration_count > iteration_count + 10; }));
}

TEST_F(WorkerPoolTest, WorkerWithABacklogDoesNotWaitForTicks) {
  // At one iteration per tick, these would take 3 minutes.
  constexpr size_t kIterationCount = 300'000;
  workers_[0].backlog_end = kIterationCount;
  post_task(0, [] {});
  EXPECT_TRUE(wait_until([&] { return workers_[0].iteration_count >= kIterationCount; }));
}

TEST_F(WorkerPoolTest, BusyThreadsPollTheSocketUntilAllAreIdle) {
  workers_[0].backlog_end = SIZE_MAX;
  post_task(0, [] {});
  EXPECT_TRUE(wait_until([&] { return is_polling_suspended_.load(); }));
  workers_[0].backlog_end = 0;
  EXPECT_TRUE(wait_until([&] { return !is_polling_suspended_; }));
}

TEST_F(WorkerPoolTest, TwoBusyWorkersDivideTheCoresAndOneThreadHasAll) {
  const std::vector<int> cores = get_allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "the test needs 2 cores";
  const auto get_cores = [] { return get_allowed_cores(); };
  ASSERT_TRUE(wait_until([&] { return post_task(1, get_cores).get() == cores; }));
  // One of the workers is always blocked, so each window from the second on needs two threads.
  const auto wait_for_window = [&](size_t worker_index) {
    std::this_thread::sleep_for(WorkerAssignment::kUtilizationWindow + 1ms);
    return post_task(worker_index, get_cores).get();
  };
  std::promise<void> block = block_worker(0);
  wait_for_window(1);
  wait_for_window(1);
  const std::vector<int> second_cores = wait_for_window(1);
  const std::promise<void> second_block = block_worker(1);
  block.set_value();
  wait_for_window(0);
  EXPECT_THAT((std::array{wait_for_window(0), second_cores}),
              UnorderedElementsAre(select_core_subset(cores, 0, 2), select_core_subset(cores, 1, 2)));
}

// ThreadSanitizer reports it if the workers' objects share an arena, or if a move is not synchronized.
TEST_F(WorkerPoolTest, WorkersKeepTheirInputsAndObjectsWhileTheyMove) {
  std::array<ArenaSet, kWorkerCount> arenas;
  std::array<ArenaBytes<WorkerPoolTest>, kWorkerCount> objects;
  const auto run_step = [&](const std::string& expected, const std::string& next) {
    std::vector<std::future<void>> futures(kWorkerCount);
    for (size_t index = 0; index < kWorkerCount; ++index) {
      futures[index] = post_task(index, [&, index] {
        const ArenaScope scope(arenas[index]);
        EXPECT_EQ(objects[index].get_view(), expected);
        objects[index] = ArenaBytes<WorkerPoolTest>(next);
      });
    }
    for (const std::future<void>& future : futures) future.wait();
  };
  run_step("", "value");
  for (size_t round = 0; round < 6; ++round) {
    ASSERT_TRUE(wait_for_shared_thread());
    post_task(round % kWorkerCount, [] { std::this_thread::sleep_for(10ms); });
    for (int step = 0; step < 100; ++step) run_step("value", "value");
  }
  run_step("value", "");
}

}  // namespace
}  // namespace tideline
