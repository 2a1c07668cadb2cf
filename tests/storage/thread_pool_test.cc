#include "storage/io/thread_pool.h"

#include "storage/test_node.h"

namespace tideline {
namespace {

TEST(ThreadPoolTest, AnotherThreadTakesTheTasksBehindABlockedOneAfterTheQueueDelay) {
  StopSignal stop_signal([](const StorageError& error) { ADD_FAILURE() << error.what(); });
  std::atomic<bool> has_second_task_run = false;
  ThreadPool pool({.thread_name = "test",
                   .max_thread_count = 2,
                   .max_queue_delay = std::chrono::milliseconds(5),
                   .batch_interval = std::chrono::milliseconds(1)},
                  stop_signal);
  pool.post_task([&] { wait_until([&] { return has_second_task_run.load(); }); });
  pool.post_task([&] { has_second_task_run = true; });
  wait_until([&] {
    pool.post_task([] {});
    return has_second_task_run.load();
  });
}

}  // namespace
}  // namespace tideline
