#pragma once

#include <sys/resource.h>

namespace tideline {

// The usual soft limit of 1,024 open files exists only for programs that call select(2).
inline void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tideline
