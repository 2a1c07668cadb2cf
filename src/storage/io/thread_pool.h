#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "storage/io/storage_error.h"

namespace tideline {

// Starts tasks in FIFO order on threads that it creates on demand. Tasks run under a StopSignal. Thread-safe.
class ThreadPool {
 public:
  using Task = std::function<void()>;
  struct Options {
    // At most 15 characters.
    std::string thread_name;
    size_t max_thread_count = 1;
    // Added to the nice value of each thread.
    int nice_increment = 0;
    // A wakeup costs more than a short task. So a further thread is woken only for a task that has waited
    // this long, when another task is posted or started.
    std::chrono::microseconds max_queue_delay{0};
    // A thread that has emptied the queue sleeps this long, and is not woken, before it looks again.
    std::chrono::microseconds batch_interval{0};
  };

  ThreadPool(Options options, StopSignal& stop_signal)
      : options_(std::move(options)), stop_signal_(stop_signal) {}
  ~ThreadPool() { stop_threads(); }

  void post_task(Task task);
  // Waits for the running tasks, and discards the queued ones and all later ones.
  void stop_threads();

 private:
  using Clock = std::chrono::steady_clock;
  struct QueuedTask {
    Task task;
    Clock::time_point post_time;
  };

  // Needs mutex_ and a queued task. Returns true if has_task_ must be notified.
  bool request_thread(Clock::time_point now, bool has_active_thread);
  void run_thread();

  const Options options_;
  StopSignal& stop_signal_;
  std::mutex mutex_;
  std::condition_variable has_task_;
  std::deque<QueuedTask> tasks_;
  std::vector<std::thread> threads_;
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
};

// Posts tasks to a shared ThreadPool, and runs them under a StopSignal of their own, which must have an owner
// or outlive the pool's threads. Thread-safe.
class PoolHandle {
 public:
  PoolHandle(ThreadPool& pool, StopSignal& stop_signal) : pool_(pool), stop_signal_(stop_signal) {}

  void post_task(ThreadPool::Task task) const {
    pool_.post_task(SignalTask{stop_signal_.get_reference(), stop_signal_, std::move(task)});
  }

 private:
  // Unlike a lambda, it is certain to destroy `task` before `reference`.
  struct SignalTask {
    void operator()() const { stop_signal.run_task(task); }

    std::shared_ptr<const StopSignal> reference;
    StopSignal& stop_signal;
    ThreadPool::Task task;
  };

  ThreadPool& pool_;
  StopSignal& stop_signal_;
};

// Runs tasks one at a time, in FIFO order. The pool or its StopSignal stops before the queue is destroyed.
class SerialQueue {
 public:
  explicit SerialQueue(PoolHandle pool) : pool_(pool) {}

  void post_task(ThreadPool::Task task);

 private:
  void run_first_task();

  PoolHandle pool_;
  std::mutex mutex_;
  // The first task stays queued while it runs.
  std::deque<ThreadPool::Task> tasks_;
};

// Returns false, without further delay, if `stop_token` is set.
bool sleep_unless_stopped(const std::stop_token& stop_token, std::chrono::microseconds duration);

}  // namespace tideline
