#include "server/runtime/worker_assignment.h"

#include <algorithm>
#include <utility>

namespace tideline {

WorkerAssignment::WorkerAssignment(size_t worker_count, size_t core_count, Time now)
    : max_load_thread_count_(std::clamp<size_t>(core_count, 1, worker_count)),
      workers_(worker_count),
      is_thread_busy_(worker_count),
      thread_count_(worker_count),
      load_thread_count_(worker_count),
      window_start_(now) {
  for (size_t index = 0; index < worker_count; ++index) workers_[index].thread_index = index;
}

bool WorkerAssignment::has_workers(size_t thread_index) const {
  return std::ranges::find(workers_, thread_index, &WorkerState::thread_index) != workers_.end();
}

bool WorkerAssignment::can_run(size_t thread_index, size_t worker_index) const {
  const WorkerState& worker = workers_[worker_index];
  return !worker.iteration && thread_index < thread_count_ &&
         (worker.thread_index == thread_index || is_thread_busy_[worker.thread_index]);
}

void WorkerAssignment::begin_iteration(size_t thread_index, size_t worker_index, Time now) {
  workers_[worker_index] = {thread_index, Iteration{thread_index, now}};
  is_thread_busy_[thread_index] = true;
}

void WorkerAssignment::end_iteration(size_t worker_index, Time now) {
  const Iteration iteration = std::exchange(workers_[worker_index].iteration, std::nullopt).value();
  window_busy_time_ += now - std::max(iteration.start, window_start_);
  is_thread_busy_[iteration.thread_index] = false;
}

bool WorkerAssignment::update_assignment(Time now) {
  const size_t load_thread_count =
      now - window_start_ < kUtilizationWindow ? load_thread_count_ : finish_window(now);
  const Duration max_iteration =
      load_thread_count < max_load_thread_count_ ? kMaxSharedIteration : kMaxSharedIterationWithoutSpareCore;
  const size_t long_iteration_count = std::ranges::count_if(workers_, [&](const WorkerState& worker) {
    return worker.iteration && now - worker.iteration->start > max_iteration;
  });
  const size_t thread_count = std::min(load_thread_count + long_iteration_count, workers_.size());
  if (thread_count == thread_count_ && load_thread_count == load_thread_count_) return false;
  for (size_t index = 0; index < workers_.size(); ++index) {
    size_t& thread_index = workers_[index].thread_index;
    if (load_thread_count != load_thread_count_ || thread_index >= thread_count)
      thread_index = index % load_thread_count;
  }
  thread_count_ = thread_count;
  load_thread_count_ = load_thread_count;
  return true;
}

size_t WorkerAssignment::finish_window(Time now) {
  Duration busy_time = std::exchange(window_busy_time_, {});
  for (const WorkerState& worker : workers_) {
    if (worker.iteration) busy_time += now - std::max(worker.iteration->start, window_start_);
  }
  const Duration window = now - std::exchange(window_start_, now);
  const auto count_threads = [&](int percent) {
    return std::min<size_t>(1 + busy_time / (window * percent / 100), max_load_thread_count_);
  };
  return std::clamp(load_thread_count_, count_threads(kGrowthPercent), count_threads(kShrinkPercent));
}

}  // namespace tideline
