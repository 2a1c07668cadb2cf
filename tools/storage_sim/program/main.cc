// The program tideline-storage-sim. docs/contributing/testing.md describes it.
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <atomic>

#include "base/check.h"
#include "sim/program/seed_options.h"
#include "storage_sim/driver/random_run.h"
#include "storage_sim/system/isolated_run.h"

namespace tideline::storage_sim {
namespace {

// The sums over all passed runs, in memory that the jobs share.
struct Totals {
  Coverage coverage;
  uint64_t fingerprint = 0;
};

void add_result(const RunResult& result, Totals& totals) {
#define TIDELINE_ADD_PROBE(name, description) std::atomic_ref(totals.coverage.name) += result.coverage.name;
  TIDELINE_STORAGE_PROBES(TIDELINE_ADD_PROBE)
#undef TIDELINE_ADD_PROBE
  std::atomic_ref(totals.fingerprint) += result.fingerprint;
}

// Returns the number of probes that no run has reached.
int print_coverage(const Coverage& coverage) {
  int unreached_count = 0;
#define TIDELINE_PRINT_PROBE(name, description)                        \
  fmt::print("{:>12} {:<26} {}\n", coverage.name, #name, description); \
  unreached_count += coverage.name == 0;
  TIDELINE_STORAGE_PROBES(TIDELINE_PRINT_PROBE)
#undef TIDELINE_PRINT_PROBE
  return unreached_count;
}

int run_program(int argc, char** argv) {
  CLI::App app(
      "Runs the real log and store on simulated disks and threads under random faults. Exits 0 if they agree "
      "with the model for every seed.");
  sim::SeedRange range{.replay_prefix = argv[0]};
  sim::add_seed_options(app, range);
  bool requires_coverage = false;
  app.add_flag("--require-coverage", requires_coverage, "Fail unless the seeds reach every counted event");
  CLI11_PARSE(app, argc, argv);

  void* memory = mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  TIDELINE_CHECK(memory != MAP_FAILED);
  Totals& totals = *new (memory) Totals;
  const sim::SeedTotals seeds = sim::run_seeds(range, [&](sim::Environment& environment) {
    const RunResult result =
        run_in_child_process(environment.random.draw_bits(), environment.is_tracing, run_random_simulation);
    sim::require_condition(result.failure.empty(), "{}", result.failure);
    environment.fingerprint = result.fingerprint;
    add_result(result, totals);
    return sim::RunStatistics{};
  });
  const int unreached_count = print_coverage(totals.coverage);
  fmt::print(
      "{} seeds passed, {} failed; {} ran twice with equal results; {} events were not reached; fingerprint "
      "{:016x}\n",
      seeds.passed_count, seeds.failed_count, seeds.repeated_count, unreached_count, totals.fingerprint);
  return seeds.failed_count == 0 && (unreached_count == 0 || !requires_coverage) ? 0 : 1;
}

}  // namespace
}  // namespace tideline::storage_sim

int main(int argc, char** argv) { return tideline::storage_sim::run_program(argc, argv); }
