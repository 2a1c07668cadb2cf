// For LD_PRELOAD. The wall clock of the process is an hour ahead of the kernel's, so every wait with a deadline
// on that clock lasts as if the clock had been stepped back right after its start.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec* result) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int status = read_clock(clock, result);
  if (clock == CLOCK_REALTIME) result->tv_sec += 3600;
  return status;
}
