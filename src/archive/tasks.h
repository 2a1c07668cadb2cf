// Runs one task for each index, such as each shard, on a bounded number of threads.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "base/time.h"

namespace tideline::archive {

// For tasks that mostly wait for the network.
constexpr size_t kRequestThreadCount = 16;
// For tasks that hold a whole table in memory.
constexpr size_t kTableThreadCount = 4;

// Calls `run_task` once for each index below `task_count`. After an exception it starts no further task, and
// rethrows it.
void run_in_parallel(size_t task_count, size_t thread_count, const std::function<void(size_t)>& run_task);

// Repeats each task until it is destroyed. No task runs on two threads at once.
class TaskLoop {
 public:
  // Returns the delay before the task's next run, and must not throw.
  using Task = std::function<Duration(size_t index, const std::stop_token&)>;

  TaskLoop(size_t task_count, size_t thread_count, Task task);
  ~TaskLoop() { request_stop(); }

  // Adds the tasks below `task_count` that it lacks. Thread-safe, and a task may call it.
  void extend_tasks(size_t task_count);
  // Starts no further run, and does not wait for the current ones.
  void request_stop();

 private:
  // Returns none after a stop.
  std::optional<size_t> take_due_task(const std::stop_token& stop_token);
  void run_thread();

  const Task task_;
  const size_t max_thread_count_;
  // Only its holder waits for the schedule, so that a due task does not wake every thread.
  std::mutex timer_mutex_;
  std::mutex mutex_;
  std::condition_variable_any schedule_changed_;
  // The next run of each task that is not running.
  std::set<std::pair<Time, size_t>> schedule_;
  size_t task_count_ = 0;
  std::stop_source stop_source_;
  std::vector<std::jthread> threads_;
};

}  // namespace tideline::archive
