#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "sim/program/seed_runner.h"

namespace tideline::sim {

// Adds the command-line options that set `range`, apart from its replay_prefix.
inline void add_seed_options(CLI::App& app, SeedRange& range) {
  range.job_count = std::clamp(std::thread::hardware_concurrency(), 1U, kMaxJobCount);
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", range.first_seed, "The first seed")->check(CLI::NonNegativeNumber);
  app.add_option("--count", range.seed_count, "The number of consecutive seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", range.job_count, "The number of parallel processes")
      ->check(CLI::Range(1U, kMaxJobCount));
  app.add_option("--max-failures", range.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_flag("--trace", range.is_tracing, "Print the events of each run, in one process");
  app.final_callback([&range] {
    if (range.is_tracing) range.job_count = 1;
  });
}

}  // namespace tideline::sim
