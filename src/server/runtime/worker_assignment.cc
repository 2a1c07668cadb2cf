#include "server/runtime/worker_assignment.h"

#include <algorithm>

namespace tideline {

WorkerAssignment::WorkerAssignment(size_t worker_count, Time now)
    : workers_(worker_count),
      thread_count_(worker_count),
      window_start_(now),
      load_thread_count_(worker_count) {
  assign_threads(worker_count);
}

void WorkerAssignment::begin_iteration(size_t worker_index, Time now) {
  workers_[worker_index].iteration = {get_thread(worker_index), now};
}

void WorkerAssignment::end_iteration(size_t worker_index, Time now) {
  WorkerState& worker = workers_[worker_index];
  worker.window_busy_time += now - worker.iteration.value().start;
  worker.iteration.reset();
}

bool WorkerAssignment::update_assignment(Time now) {
  size_t thread_count = thread_count_;
  const auto is_stalled = [&](const WorkerState& worker) {
    return worker.iteration && now - worker.iteration->start > kMaxSharedIteration;
  };
  if (std::ranges::any_of(workers_, is_stalled)) {
    thread_count = workers_.size();
  } else if (const Duration window = now - window_start_; window >= kUtilizationWindow) {
    thread_count = load_thread_count_ =
        std::clamp(load_thread_count_, find_thread_count(window * kGrowthPercent / 100),
                   find_thread_count(window * kShrinkPercent / 100));
    for (WorkerState& worker : workers_) worker.window_busy_time = {};
    window_start_ = now;
  }
  if (thread_count == thread_count_) return false;
  assign_threads(thread_count);
  return true;
}

size_t WorkerAssignment::find_thread_count(Duration max_busy_time) const {
  for (size_t thread_count = 1; thread_count < workers_.size(); ++thread_count) {
    std::vector<Duration> busy_times(thread_count);
    for (size_t index = 0; index < workers_.size(); ++index)
      busy_times[index % thread_count] += workers_[index].window_busy_time;
    if (std::ranges::max(busy_times) <= max_busy_time) return thread_count;
  }
  return workers_.size();
}

void WorkerAssignment::assign_threads(size_t thread_count) {
  thread_count_ = thread_count;
  for (size_t index = 0; index < workers_.size(); ++index)
    workers_[index].thread_index = index % thread_count;
  if (thread_count < workers_.size()) return;
  // A running worker keeps its thread, which no other worker then waits for.
  for (WorkerState& worker : workers_) {
    if (!worker.iteration) continue;
    const auto other =
        std::ranges::find(workers_, worker.iteration->thread_index, &WorkerState::thread_index);
    std::swap(worker.thread_index, other->thread_index);
  }
}

}  // namespace tideline
