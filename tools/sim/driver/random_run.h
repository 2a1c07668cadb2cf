// One complete random simulation: a cluster, a workload and faults, all drawn from one seed.
#pragma once

#include <cstdint>

#include "protocol/status.h"
#include "sim/runtime/environment.h"

namespace tideline::sim {

struct RunStatistics {
  void add_statistics(const RunStatistics& other);

  Counters counters;
  uint64_t fault_count = 0;
  uint64_t duplicate_count = 0;
  uint64_t expired_count = 0;
  uint64_t pass_count = 0;
  uint64_t partition_count = 0;
  uint64_t inconclusive_partition_count = 0;
  Duration simulated_time{0};
};

// Injects faults under load, heals the cluster, and requires progress, a valid history, equal replicas and
// no leaked state. Throws Violation.
RunStatistics run_random_simulation(Environment& environment);

}  // namespace tideline::sim
