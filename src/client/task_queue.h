// The tasks of Client::schedule_task that have yet to run.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "client/clock.h"

namespace tideline::client {

// All methods are thread-safe.
class TaskQueue {
 public:
  void add_task(Clock::time_point time, std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    tasks_.emplace(time, std::move(task));
  }

  // Returns Clock::time_point::max() if there is no task.
  Clock::time_point get_next_time() const {
    const std::lock_guard lock(mutex_);
    return tasks_.empty() ? Clock::time_point::max() : tasks_.begin()->first;
  }

  // Runs the tasks that are due, in order of time. The tasks that they add wait for the next call.
  void run_due_tasks(Clock::time_point now) {
    Tasks due_tasks;
    {
      const std::lock_guard lock(mutex_);
      while (!tasks_.empty() && tasks_.begin()->first <= now)
        due_tasks.insert(tasks_.extract(tasks_.begin()));
    }
    for (const auto& [time, task] : due_tasks) task();
  }

 private:
  using Tasks = std::multimap<Clock::time_point, std::function<void()>>;

  mutable std::mutex mutex_;
  Tasks tasks_;
};

}  // namespace tideline::client
