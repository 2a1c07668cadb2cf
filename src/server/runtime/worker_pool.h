// The threads that run the workers of a node, as a WorkerAssignment and a TickClock direct.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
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
  // Posts the packets that wait in the socket. See Transport for both methods.
  virtual void poll_socket(Time suspension_end) = 0;
  virtual void resume_polling() = 0;
  // Starts the sync of all workers' log batches. See TickClock::Flush.
  virtual void flush_log(Time next_deadline) = 0;
  // See PeerExchange::flush_packets.
  virtual void flush_packets(bool may_send) = 0;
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
    // Of the last iteration.
    Time start;
    Duration duration{0};
  };
  struct ThreadState {
    std::condition_variable condition;
    bool is_signaled = false;
    Time signal_time;
    std::thread thread;
  };
  // In one round, a thread runs each of its workers at most once, and then those that it can take over.
  struct Round {
    size_t thread_index = 0;
    Time start;
    // A worker whose last iteration started at or after this time is not taken over.
    Time takeover_time;
  };
  using Lock = std::unique_lock<std::mutex>;

  void run_loop(size_t thread_index);
  // Waits for a signal or for get_first_deadline, and returns its time, or none if it had already come.
  std::optional<Time> wait_for_input(size_t thread_index, Duration period);
  void poll_socket(bool is_in_tick);
  // Returns when the thread next has a worker to run, if no further input arrives.
  Time get_first_deadline(size_t thread_index, Duration period) const;
  // Returns the next worker of `round` that has an input or a due deadline.
  std::optional<size_t> select_worker(const Round& round, Time now) const;
  // Returns false if no worker had to run.
  bool run_workers(const Round& round, Lock& lock);
  void update_assignment(Time now);
  void signal_thread(size_t thread_index);
  // Takes the arguments of TickClock::finish_iteration, and returns its own duration.
  Duration flush_outputs(std::optional<Time> tick, Time start, Duration overhead);

  TickClock& tick_clock_;
  PooledWorkers& workers_;
  const std::vector<int> cores_;

  // Guards the members below, except ThreadState::thread. It is released during an iteration.
  std::mutex mutex_;
  WorkerAssignment assignment_;
  std::vector<WorkerState> worker_states_;
  std::vector<ThreadState> threads_;
  size_t started_worker_count_ = 0;
  // The threads that are blocked in wait_for_input.
  size_t idle_thread_count_ = 0;
  bool should_stop_ = false;
};

}  // namespace tideline
