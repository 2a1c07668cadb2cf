// Replaces the C library's threads, locks, clocks and entropy for simulated threads. Other threads get the
// original functions.
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdarg>

#include "storage_sim/system/libc_function.h"
#include "storage_sim/system/thread_scheduler.h"

using tideline::Duration;
using tideline::Time;
using tideline::storage_sim::ThreadScheduler;

// Defines `scheduler`, or returns the result of the original function.
#define TIDELINE_FORWARD_UNLESS_SIMULATED(...)                        \
  ThreadScheduler* const scheduler = ThreadScheduler::find_current(); \
  if (scheduler == nullptr) return TIDELINE_CALL_LIBC(__VA_ARGS__)

namespace {

Duration convert_to_duration(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::ceil<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

void lock_mutex(ThreadScheduler& scheduler, pthread_mutex_t* mutex) {
  while (pthread_mutex_trylock(mutex) != 0) scheduler.wait_for_wake(mutex);
}

void unlock_mutex(ThreadScheduler& scheduler, pthread_mutex_t* mutex) {
  TIDELINE_CALL_LIBC(pthread_mutex_unlock, mutex);
  scheduler.wake_threads(mutex);
}

int wait_for_condition(ThreadScheduler& scheduler, pthread_cond_t* condition, pthread_mutex_t* mutex,
                       Time deadline) {
  // A notification without the mutex can be lost here, as it can on a real machine.
  scheduler.preempt_randomly();
  unlock_mutex(scheduler, mutex);
  const bool is_woken = scheduler.wait_for_wake(condition, deadline);
  lock_mutex(scheduler, mutex);
  return is_woken ? 0 : ETIMEDOUT;
}

// The C++ library uses futexes for semaphores, futures, stop tokens and the initialization of statics.
long run_futex(ThreadScheduler& scheduler, const int* address, int operation, int value,
               const timespec* timeout) {
  const int command = operation & FUTEX_CMD_MASK;
  if (command == FUTEX_WAKE) {
    scheduler.wake_threads(address, value);
    return 0;
  }
  const Time base_time = command == FUTEX_WAIT ? scheduler.get_time() : Time();
  const Time deadline = timeout == nullptr ? Time::max() : base_time + convert_to_duration(*timeout);
  if (*address != value || scheduler.wait_for_wake(address, deadline)) return 0;
  errno = ETIMEDOUT;
  return -1;
}

}  // namespace

extern "C" {

int pthread_create(pthread_t* handle, const pthread_attr_t* attributes, void* (*function)(void*),
                   void* argument) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(pthread_create, handle, attributes, function, argument);
  *handle = scheduler->start_thread(function, argument);
  return 0;
}

int pthread_join(pthread_t handle, void** result) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(pthread_join, handle, result);
  scheduler->join_thread(handle);
  return 0;
}

int pthread_detach(pthread_t handle) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(pthread_detach, handle);
  return 0;
}

int pthread_mutex_lock(pthread_mutex_t* mutex) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(pthread_mutex_lock, mutex);
  scheduler->preempt_randomly();
  lock_mutex(*scheduler, mutex);
  return 0;
}

int pthread_mutex_unlock(pthread_mutex_t* mutex) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(pthread_mutex_unlock, mutex);
  unlock_mutex(*scheduler, mutex);
  scheduler->preempt_randomly();
  return 0;
}

int pthread_cond_wait(pthread_cond_t* condition, pthread_mutex_t* mutex) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(pthread_cond_wait, condition, mutex);
  return wait_for_condition(*scheduler, condition, mutex, Time::max());
}

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(pthread_cond_timedwait, condition, mutex, deadline);
  return wait_for_condition(*scheduler, condition, mutex, Time(convert_to_duration(*deadline)));
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(pthread_cond_clockwait, condition, mutex, clock, deadline);
  return wait_for_condition(*scheduler, condition, mutex, Time(convert_to_duration(*deadline)));
}

int pthread_cond_signal(pthread_cond_t* condition) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(pthread_cond_signal, condition);
  scheduler->wake_threads(condition, 1);
  return 0;
}

int pthread_cond_broadcast(pthread_cond_t* condition) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(pthread_cond_broadcast, condition);
  scheduler->wake_threads(condition);
  return 0;
}

long syscall(long number, ...) noexcept {
  std::array<long, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (long& argument : arguments) argument = va_arg(list, long);
  va_end(list);
  ThreadScheduler* const scheduler = ThreadScheduler::find_current();
  if (scheduler != nullptr && number == SYS_futex) {
    return run_futex(*scheduler, reinterpret_cast<const int*>(arguments[0]), static_cast<int>(arguments[1]),
                     static_cast<int>(arguments[2]), reinterpret_cast<const timespec*>(arguments[3]));
  }
  return TIDELINE_CALL_LIBC(syscall, number, arguments[0], arguments[1], arguments[2], arguments[3],
                            arguments[4], arguments[5]);
}

int sched_yield() noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(sched_yield);
  scheduler->sleep_for(Duration(1));
  return 0;
}

int nanosleep(const timespec* duration, timespec* remainder) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(nanosleep, duration, remainder);
  scheduler->sleep_for(convert_to_duration(*duration));
  return 0;
}

// All clocks show the simulated time.
int clock_gettime(clockid_t clock, timespec* time) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(clock_gettime, clock, time);
  const int64_t microseconds = scheduler->get_time().time_since_epoch().count();
  *time = {microseconds / std::micro::den, microseconds % std::micro::den * 1000};
  return 0;
}

int getentropy(void* buffer, size_t size) {
  // Static initializers draw their secrets before any run has started.
  static tideline::Random startup_random(0);
  const ThreadScheduler* scheduler = ThreadScheduler::find_current();
  tideline::Random& random = scheduler == nullptr ? startup_random : scheduler->get_random();
  for (size_t index = 0; index < size; ++index) {
    static_cast<uint8_t*>(buffer)[index] = static_cast<uint8_t>(random.draw_bits());
  }
  return 0;
}

}  // extern "C"
