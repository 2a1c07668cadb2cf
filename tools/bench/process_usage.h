// What a process of this machine has used since its start.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace tideline::bench {

struct ProcessUsage {
  Duration cpu_time{0};
  uint64_t peak_memory_bytes = 0;
  // Bytes written to block devices. None if the kernel does not account for them.
  std::optional<uint64_t> written_bytes;
};

// Returns none if the process does not exist.
std::optional<ProcessUsage> read_process_usage(pid_t pid);

}  // namespace tideline::bench
