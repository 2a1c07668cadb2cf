// Makes the timed waits of shared libraries independent of steps of the wall clock.
//
// Abseil converts every timeout to a deadline on CLOCK_REALTIME, and gRPC's timer threads wait with Abseil.
// After a step back, no call deadline, keepalive or reconnect of the process would fire for the length of the
// step. Neither library has a setting for that, so the program replaces the C library's `syscall`, through
// which Abseil reaches the futex.
#include <absl/time/time.h>
#include <dlfcn.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdarg>

namespace {

using SyscallFunction = long (*)(long, ...);

// The guard of a static local variable would itself call `syscall`.
std::atomic<SyscallFunction> next_syscall = nullptr;

timespec compute_timeout(const timespec& wall_deadline) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  return absl::ToTimespec(
      std::max(absl::TimeFromTimespec(wall_deadline) - absl::TimeFromTimespec(now), absl::ZeroDuration()));
}

}  // namespace

// Like the C library's, it passes six arguments on, however many the caller has given.
extern "C" __attribute__((no_sanitize("address", "thread"))) long syscall(long number, ...) noexcept {
  std::array<long, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (long& argument : arguments) argument = va_arg(list, long);
  va_end(list);
  timespec timeout{};
  if (number == SYS_futex && arguments[3] != 0 &&
      static_cast<uint32_t>(arguments[5]) == FUTEX_BITSET_MATCH_ANY &&
      (static_cast<int>(arguments[1]) & ~FUTEX_PRIVATE_FLAG) == (FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME)) {
    // FUTEX_WAIT measures its timeout with CLOCK_MONOTONIC.
    timeout = compute_timeout(*reinterpret_cast<const timespec*>(arguments[3]));
    arguments[1] = FUTEX_WAIT | (arguments[1] & FUTEX_PRIVATE_FLAG);
    arguments[3] = reinterpret_cast<long>(&timeout);
  }
  if (next_syscall == nullptr) next_syscall = reinterpret_cast<SyscallFunction>(dlsym(RTLD_NEXT, "syscall"));
  return next_syscall.load()(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                             arguments[5]);
}
