// Decides which thread runs which worker. Each wake-up of a thread costs about as much as five transactions,
// so lightly loaded workers share threads. A thread that has run its own workers takes over one that waits
// behind another, so the workers spread over the threads by their load. journal/decisions/threading.md has
// the measurements.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace tideline {

// There are as many threads as workers, and at first each worker has its own. Reads no clock.
class WorkerAssignment {
 public:
  static constexpr Duration kUtilizationWindow = std::chrono::milliseconds(50);
  // Threads are added when their mean utilization exceeds the first, and removed while it stays within the
  // second.
  static constexpr int kGrowthPercent = 70;
  static constexpr int kShrinkPercent = 62;
  // While an iteration takes longer, one more thread is active. The second applies if that thread would have
  // to share a core, and only keeps the other workers' heartbeats on time.
  static constexpr Duration kMaxSharedIteration = std::chrono::milliseconds(3);
  static constexpr Duration kMaxSharedIterationWithoutSpareCore = std::chrono::milliseconds(30);

  // The load activates at most `core_count` threads.
  WorkerAssignment(size_t worker_count, size_t core_count, Time now);

  // The threads with a lower index are active: only they have workers, or take them over.
  size_t get_thread_count() const { return thread_count_; }
  // The same without the threads that replace those in a long iteration.
  size_t get_load_thread_count() const { return load_thread_count_; }
  size_t get_thread(size_t worker_index) const { return workers_[worker_index].thread_index; }
  bool has_workers(size_t thread_index) const;
  // The worker may be running on a thread that it was assigned to earlier.
  bool is_running(size_t worker_index) const { return workers_[worker_index].iteration.has_value(); }
  // True if the worker is not running, and either is assigned to the active thread `thread_index`, or its
  // thread is running another worker.
  bool can_run(size_t thread_index, size_t worker_index) const;

  // Assigns the worker to `thread_index`, for which can_run is true, and starts an iteration.
  void begin_iteration(size_t thread_index, size_t worker_index, Time now);
  void end_iteration(size_t worker_index, Time now);
  // Adapts the thread counts to the load. Returns true if one has changed.
  bool update_assignment(Time now);

 private:
  struct Iteration {
    size_t thread_index = 0;
    Time start;
  };
  struct WorkerState {
    size_t thread_index = 0;
    std::optional<Iteration> iteration;
  };

  // Ends the utilization window, and returns the thread count for its load.
  size_t finish_window(Time now);

  const size_t max_load_thread_count_;
  std::vector<WorkerState> workers_;
  // Indexed by thread.
  std::vector<bool> is_thread_busy_;
  size_t thread_count_;
  size_t load_thread_count_;
  Time window_start_;
  // Of the iterations that have ended.
  Duration window_busy_time_{0};
};

}  // namespace tideline
