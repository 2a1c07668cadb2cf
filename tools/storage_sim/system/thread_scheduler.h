// Runs real threads one at a time, in an order that a seed determines, on a simulated clock. thread_calls.cc
// directs the C library's threads, locks and clocks here, so the code under test needs no changes.
#pragma once

#include <pthread.h>
#include <semaphore.h>

#include <list>
#include <map>
#include <vector>

#include "base/random.h"

namespace tideline::storage_sim {

class SimulatedDisk;

// A group of threads with one file system. A new thread belongs to the process of its creator.
struct SimulatedProcess {
  SimulatedDisk* disk = nullptr;
};

class ThreadScheduler {
 public:
  // Prevents preemption of the calling thread while it exists. The thread may still block.
  class PreemptionGuard {
   public:
    PreemptionGuard() { ++current_thread_->guard_count; }
    ~PreemptionGuard() { --current_thread_->guard_count; }
  };

  // The calling thread becomes the first simulated thread. A thread is preempted at a lock or an unlock with
  // `preemption_probability`. The threads of killed processes never end, so the program must end with _exit.
  ThreadScheduler(Random& random, double preemption_probability);

  // Returns null unless the calling thread is simulated.
  static ThreadScheduler* find_current() { return current_thread_ ? current_thread_->scheduler : nullptr; }
  static SimulatedProcess* find_current_process() {
    return current_thread_ ? current_thread_->process : nullptr;
  }
  // The calling thread and the threads that it creates belong to `process` from now on.
  static void enter_process(SimulatedProcess& process) { current_thread_->process = &process; }

  Time get_time() const { return time_; }
  Random& get_random() const { return random_; }

  // The result identifies the thread only to join_thread.
  pthread_t start_thread(void* (*function)(void*), void* argument);
  void join_thread(pthread_t handle);
  // Stops the threads of `process` where they are, without unwinding. Does not return to one of them.
  void kill_process(const SimulatedProcess& process);

  // Blocks until wake_threads(address) or `deadline`. Returns false at the deadline.
  bool wait_for_wake(const void* address, Time deadline = Time::max());
  void wake_threads(const void* address, size_t max_count = SIZE_MAX);
  void sleep_for(Duration duration) { wait_for_wake(nullptr, time_ + duration); }
  void preempt_randomly();

 private:
  struct Thread {
    ThreadScheduler* scheduler = nullptr;
    SimulatedProcess* process = nullptr;
    void* (*function)(void*) = nullptr;
    void* argument = nullptr;
    pthread_t handle{};
    bool has_ended = false;
    sem_t may_run{};
    // The thread with the earliest one runs next.
    Time resume_time = Time::max();
    const void* wait_address = nullptr;
    int guard_count = 0;
  };

  static void* run_thread(void* thread);
  void remove_waiter(Thread& thread);
  // Advances the clock to the earliest resume_time, and returns its thread.
  Thread& select_next_thread();
  void switch_thread();
  void wait_for_turn(Thread& thread);

  static inline thread_local Thread* current_thread_ = nullptr;

  Random& random_;
  const double preemption_probability_;
  Time time_{std::chrono::seconds(1)};
  std::list<Thread> threads_;
  std::vector<Thread*> live_threads_;
  std::multimap<const void*, Thread*> waiters_;
  // Its real thread is still ending. The next thread waits for that, so that no two ever run at once.
  Thread* ending_thread_ = nullptr;
};

}  // namespace tideline::storage_sim
