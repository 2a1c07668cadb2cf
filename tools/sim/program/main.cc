// The programs tideline-sim and, linked with the planted bugs, tideline-sim-bugs.
#include <CLI/CLI.hpp>
#include <map>

#include "protocol/planted_bug.h"
#include "sim/program/seed_options.h"

namespace tideline::sim {
namespace {

void print_totals(const SeedTotals& totals) {
  const RunStatistics& statistics = totals.statistics;
  const auto print_total = [](const char* name, uint64_t value, const char* description) {
    fmt::print("{:>12} {:<24} {}\n", value, name, description);
  };
  print_total("simulated_seconds", statistics.simulated_time / std::chrono::seconds(1), "Simulated time");
  print_total("faults", statistics.fault_count, "Faults injected");
#define TIDELINE_PRINT_COUNTER(name, description) print_total(#name, statistics.counters.name, description);
  TIDELINE_COUNTERS(TIDELINE_PRINT_COUNTER)
#undef TIDELINE_PRINT_COUNTER
  print_total("duplicates", statistics.duplicate_count, "Resends answered with a stored outcome");
  print_total("expired_sends", statistics.expired_count, "Sends that were older than the retention");
  print_total("passes", statistics.pass_count, "Complete passes over a shard of a pinned snapshot");
  print_total("partitions", statistics.partition_count, "Partitions whose history was checked");
  print_total("inconclusive_partitions", statistics.inconclusive_partition_count,
              "Partitions whose search for a serial order reached its limit");
  fmt::print("{} seeds passed, {} failed; {} ran twice with equal results\n", totals.passed_count,
             totals.failed_count, totals.repeated_count);
}

#ifdef TIDELINE_WITH_PLANTED_BUGS
void add_bug_option(CLI::App& app, SeedRange& range) {
#define TIDELINE_NAME_BUG(name) {#name, PlantedBug::name},
  static const std::map<std::string, PlantedBug> kBugs = {TIDELINE_PLANTED_BUGS(TIDELINE_NAME_BUG)
                                                              TIDELINE_SCRIPTED_BUGS(TIDELINE_NAME_BUG)};
#undef TIDELINE_NAME_BUG
  const auto plant_bug = [&range](const std::string& name) {
    planted_bug = kBugs.at(name);
    range.replay_prefix += " --bug " + name;
  };
  app.add_option_function<std::string>("--bug", plant_bug, "The deliberate bug to enable")
      ->check(CLI::IsMember(kBugs));
}
#endif

int run_program(int argc, char** argv) {
  SeedRange range{.replay_prefix = argv[0]};
  CLI::App app(
      "Runs simulated clusters under random faults. Exits 0 if every guarantee holds for every seed.");
  add_seed_options(app, range);
#ifdef TIDELINE_WITH_PLANTED_BUGS
  add_bug_option(app, range);
#endif
  CLI11_PARSE(app, argc, argv);

  const SeedTotals totals = run_seeds(range, run_random_simulation);
  print_totals(totals);
  return totals.failed_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tideline::sim

int main(int argc, char** argv) { return tideline::sim::run_program(argc, argv); }
