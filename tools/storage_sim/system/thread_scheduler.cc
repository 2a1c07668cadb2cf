#include "storage_sim/system/thread_scheduler.h"

#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "storage_sim/system/libc_function.h"

namespace tideline::storage_sim {
namespace {

// A woken or new thread runs after a random delay of up to this, which varies the order of threads.
constexpr Duration kMaxWakeDelay{60};

}  // namespace

ThreadScheduler::ThreadScheduler(Random& random, double preemption_probability)
    : random_(random), preemption_probability_(preemption_probability) {
  current_thread_ = live_threads_.emplace_back(&threads_.emplace_back(Thread{.scheduler = this}));
  sem_init(&current_thread_->may_run, 0, 0);
}

pthread_t ThreadScheduler::start_thread(void* (*function)(void*), void* argument) {
  Thread& thread = threads_.emplace_back(Thread{this, current_thread_->process, function, argument});
  thread.resume_time = time_ + random_.draw_duration(kMaxWakeDelay);
  sem_init(&thread.may_run, 0, 0);
  live_threads_.push_back(&thread);
  TIDELINE_CHECK(TIDELINE_CALL_LIBC(pthread_create, &thread.handle, nullptr, &run_thread, &thread) == 0);
  return reinterpret_cast<pthread_t>(&thread);
}

void* ThreadScheduler::run_thread(void* argument) {
  Thread& thread = *static_cast<Thread*>(argument);
  ThreadScheduler& scheduler = *thread.scheduler;
  scheduler.wait_for_turn(thread);
  current_thread_ = &thread;
  thread.function(thread.argument);
  current_thread_ = nullptr;
  thread.has_ended = true;
  scheduler.wake_threads(&thread);
  std::erase(scheduler.live_threads_, &thread);
  scheduler.ending_thread_ = &thread;
  sem_post(&scheduler.select_next_thread().may_run);
  return nullptr;
}

void ThreadScheduler::join_thread(pthread_t handle) {
  const auto* thread = reinterpret_cast<const Thread*>(handle);
  while (!thread->has_ended) wait_for_wake(thread);
}

void ThreadScheduler::kill_process(const SimulatedProcess& process) {
  const auto is_killed = [&](const Thread* thread) { return thread->process == &process; };
  std::erase_if(waiters_, [&](const auto& entry) { return is_killed(entry.second); });
  std::erase_if(live_threads_, is_killed);
  if (is_killed(current_thread_)) switch_thread();
}

bool ThreadScheduler::wait_for_wake(const void* address, Time deadline) {
  Thread& thread = *current_thread_;
  // Each wait takes time, so a thread that polls cannot stop the clock.
  thread.resume_time = std::max(deadline, time_ + Duration(1));
  thread.wait_address = address;
  if (address != nullptr) waiters_.emplace(address, &thread);
  switch_thread();
  const bool is_woken = address != nullptr && thread.wait_address == nullptr;
  remove_waiter(thread);
  return is_woken;
}

void ThreadScheduler::wake_threads(const void* address, size_t max_count) {
  for (; max_count > 0; --max_count) {
    const auto [begin, end] = waiters_.equal_range(address);
    if (begin == end) return;
    Thread& thread = *std::next(begin, random_.draw_index(std::distance(begin, end)))->second;
    thread.resume_time = time_ + random_.draw_duration(kMaxWakeDelay);
    remove_waiter(thread);
  }
}

void ThreadScheduler::remove_waiter(Thread& thread) {
  if (thread.wait_address == nullptr) return;
  auto entry = waiters_.lower_bound(thread.wait_address);
  while (entry->second != &thread) ++entry;
  waiters_.erase(entry);
  thread.wait_address = nullptr;
}

void ThreadScheduler::preempt_randomly() {
  if (current_thread_->guard_count > 0 || !random_.draw_bool(preemption_probability_)) return;
  // A long preemption lets whole flushes and compactions pass between two statements of this thread.
  sleep_for(random_.draw_duration(Duration(random_.draw_chance(3) ? 30'000 : 200)));
}

ThreadScheduler::Thread& ThreadScheduler::select_next_thread() {
  Thread& thread = **std::ranges::min_element(live_threads_, {}, &Thread::resume_time);
  TIDELINE_CHECK(thread.resume_time != Time::max());
  time_ = thread.resume_time;
  return thread;
}

void ThreadScheduler::switch_thread() {
  Thread& next_thread = select_next_thread();
  if (&next_thread == current_thread_) return;
  sem_post(&next_thread.may_run);
  wait_for_turn(*current_thread_);
}

void ThreadScheduler::wait_for_turn(Thread& thread) {
  TEMP_FAILURE_RETRY(sem_wait(&thread.may_run));
  if (ending_thread_ == nullptr) return;
  TIDELINE_CALL_LIBC(pthread_join, ending_thread_->handle, nullptr);
  ending_thread_ = nullptr;
}

}  // namespace tideline::storage_sim
