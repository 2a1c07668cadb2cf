#include "archive/tasks.h"

#include <sched.h>

#include <atomic>

#include "base/clock.h"

namespace tideline::archive {

void run_in_parallel(size_t task_count, size_t thread_count, const std::function<void(size_t)>& run_task) {
  std::atomic<size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  std::exception_ptr first_error;
  const auto run_tasks = [&] {
    try {
      for (size_t index = next_index++; index < task_count && !has_failed; index = next_index++)
        run_task(index);
    } catch (...) {
      if (!has_failed.exchange(true)) first_error = std::current_exception();
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(task_count, thread_count)) threads.emplace_back(run_tasks);
  threads.clear();
  if (first_error) std::rethrow_exception(first_error);
}

TaskLoop::TaskLoop(size_t task_count, size_t thread_count, Task task)
    : task_(std::move(task)), max_thread_count_(thread_count) {
  extend_tasks(task_count);
}

void TaskLoop::extend_tasks(size_t task_count) {
  const std::lock_guard lock(mutex_);
  if (task_count <= task_count_ || stop_source_.stop_requested()) return;
  while (task_count_ < task_count) schedule_.emplace(Time(), task_count_++);
  while (threads_.size() < std::min(task_count, max_thread_count_))
    threads_.emplace_back([this] { run_thread(); });
  schedule_changed_.notify_one();
}

void TaskLoop::request_stop() {
  stop_source_.request_stop();
  // It waits for a call of extend_tasks, after which threads_ no longer changes.
  const std::lock_guard lock(mutex_);
}

std::optional<size_t> TaskLoop::take_due_task(const std::stop_token& stop_token) {
  const std::lock_guard timer_lock(timer_mutex_);
  std::unique_lock lock(mutex_);
  // There are at least as many tasks as threads, so an idle thread never finds the schedule empty.
  while (!stop_token.stop_requested()) {
    const Time due_time = schedule_.begin()->first;
    if (due_time <= read_monotonic_clock()) return schedule_.extract(schedule_.begin()).value().second;
    schedule_changed_.wait_until(lock, stop_token, due_time,
                                 [&] { return schedule_.begin()->first < due_time; });
  }
  return std::nullopt;
}

void TaskLoop::run_thread() {
  // An archiver shares its host with a node, whose threads its wake-ups must not preempt.
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  const std::stop_token stop_token = stop_source_.get_token();
  while (const std::optional<size_t> index = take_due_task(stop_token)) {
    const Duration delay = task_(*index, stop_token);
    const std::lock_guard lock(mutex_);
    const auto entry = schedule_.emplace(read_monotonic_clock() + delay, *index).first;
    if (entry == schedule_.begin()) schedule_changed_.notify_one();
  }
}

}  // namespace tideline::archive
