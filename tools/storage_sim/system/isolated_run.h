#pragma once

#include <functional>
#include <string>

#include "storage_sim/system/run_context.h"

namespace tideline::storage_sim {

struct RunResult {
  // Empty if the run passed.
  std::string failure;
  Coverage coverage;
  uint64_t fingerprint = 0;
};

// Calls `simulation` on a simulated thread of a child process. So every run starts from the same state, and
// its threads and memory end with it. An abort or an endless loop is a failure.
RunResult run_in_child_process(uint64_t seed, bool is_tracing,
                               const std::function<void(RunContext&)>& simulation);

}  // namespace tideline::storage_sim
