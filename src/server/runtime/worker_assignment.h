// Decides which thread runs which worker. Each wake-up of a thread costs about as much as five transactions,
// so lightly loaded workers share threads. journal/decisions/threading.md has the measurements.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace tideline {

// There are as many threads as workers, and at first each worker has its own. Reads no clock.
class WorkerAssignment {
 public:
  static constexpr Duration kUtilizationWindow = std::chrono::milliseconds(50);
  // Threads are added when one is busier than the first, and removed when none would exceed the second.
  static constexpr int kGrowthPercent = 80;
  static constexpr int kShrinkPercent = 70;
  // An iteration that takes longer gives each worker its own thread for the rest of the window.
  static constexpr Duration kMaxSharedIteration = std::chrono::milliseconds(3);

  WorkerAssignment(size_t worker_count, Time now);

  // The threads with a lower index have workers.
  size_t get_thread_count() const { return thread_count_; }
  size_t get_thread(size_t worker_index) const { return workers_[worker_index].thread_index; }
  // The worker may be running on a thread that it was assigned to earlier.
  bool is_running(size_t worker_index) const { return workers_[worker_index].iteration.has_value(); }

  // The worker starts an iteration on get_thread(worker_index).
  void begin_iteration(size_t worker_index, Time now);
  void end_iteration(size_t worker_index, Time now);
  // Adapts the thread count to the load. Returns true if it has changed.
  bool update_assignment(Time now);

 private:
  struct Iteration {
    size_t thread_index = 0;
    Time start;
  };
  struct WorkerState {
    size_t thread_index = 0;
    std::optional<Iteration> iteration;
    Duration window_busy_time{0};
  };

  // Returns the lowest thread count at which no thread would have been busy for more than `max_busy_time` in
  // this window, or else the worker count.
  size_t find_thread_count(Duration max_busy_time) const;
  void assign_threads(size_t thread_count);

  std::vector<WorkerState> workers_;
  size_t thread_count_;
  Time window_start_;
  // The thread count for the load of the last window.
  size_t load_thread_count_;
};

}  // namespace tideline
