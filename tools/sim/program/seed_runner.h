// Runs a range of seeds in child processes, so that a failed check or an endless loop fails only its seed.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "sim/driver/random_run.h"

namespace tideline::sim {

constexpr unsigned kMaxJobCount = 1024;

struct SeedRange {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned job_count = 1;
  // No further seed starts once this many have failed.
  uint64_t max_failure_count = 10;
  bool is_tracing = false;
  // What precedes "--seed N" in a replay command.
  std::string replay_prefix;
};

struct SeedTotals {
  uint64_t passed_count = 0;
  uint64_t failed_count = 0;
  // Seeds that ran twice, to check that the simulation is deterministic.
  uint64_t repeated_count = 0;
  // Of the seeds that passed.
  RunStatistics statistics;
};

using Simulation = std::function<RunStatistics(Environment&)>;

// Describes a nonzero `status` from wait(2).
std::string describe_exit(int status);
// Prints the cause and the replay command of each failure to the standard output.
SeedTotals run_seeds(const SeedRange& range, const Simulation& simulation);

}  // namespace tideline::sim
