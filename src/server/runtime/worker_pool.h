// The threads that run the workers of a node, as a WorkerAssignment and a TickClock direct.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "server/runtime/tick_clock.h"
#include "server/runtime/worker_assignment.h"

namespace tideline {

// The methods are called on the pool's threads. The calls for one worker never overlap.
class PooledWorkers {
 public:
  virtual ~PooledWorkers() = default;

  // Runs one iteration, and returns the deadline of the next. Time::min() starts it without waiting for a
  // tick. The first call for each worker has a thread of its own.
  virtual Time run_iteration(size_t worker_index) = 0;
  // Starts the sync of all workers' log batches. See TickClock::Flush.
  virtual void flush_log(Time next_deadline) = 0;
  // Sends all workers' packets from the calling thread, unless the transport's thread is about to.
  virtual void flush_packets() = 0;
};

class WorkerPool {
 public:
  WorkerPool(size_t worker_count, TickClock& tick_clock, PooledWorkers& workers);
  ~WorkerPool() { stop_threads(); }

  void start_threads();
  // Joins the threads, if they were started. No iteration follows.
  void stop_threads();
  // Causes an iteration of the worker. It is thread-safe, and makes a system call only if the worker's thread
  // is idle.
  void wake_worker(size_t worker_index);

 private:
  struct WorkerState {
    bool has_started = false;
    bool has_input = false;
    Time deadline;
  };
  struct ThreadState {
    std::condition_variable condition;
    bool is_signaled = false;
    std::thread thread;
  };
  using Lock = std::unique_lock<std::mutex>;

  void run_loop(size_t thread_index);
  // Returns at a signal or at the first deadline of the thread's workers.
  void wait_for_input(size_t thread_index, Lock& lock);
  // Runs those of the thread's workers that have an input or a due deadline. Returns false if none has.
  bool run_workers(size_t thread_index, Lock& lock);
  // Returns the first deadline of those of the thread's workers that are not running.
  Time get_first_deadline(size_t thread_index) const;
  void update_assignment(Time now);
  void signal_thread(size_t thread_index);
  void flush_outputs(std::optional<Time> tick, Time start);

  TickClock& tick_clock_;
  PooledWorkers& workers_;
  const std::vector<int> cores_;

  // Guards the members below, except ThreadState::thread. It is released during an iteration.
  std::mutex mutex_;
  WorkerAssignment assignment_;
  std::vector<WorkerState> worker_states_;
  std::vector<ThreadState> threads_;
  size_t started_worker_count_ = 0;
  bool should_stop_ = false;
};

}  // namespace tideline
