// The program tideline-replay, which README.md describes.
#include <absl/cleanup/cleanup.h>
#include <absl/synchronization/mutex.h>
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "cluster/local_config.h"
#include "replay/replay.h"
#include "server/runtime/process_allocator.h"

namespace tideline::replay {
namespace {

constexpr uint64_t kNodeCount = 5;
constexpr uint64_t kMemoryBudgetBytes = uint64_t{8} << 30;

Duration convert_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

int run_program(int argc, char** argv) {
  CLI::App app("Runs all workers of a cluster on one thread in virtual time, and prints their cost.");
  app.option_defaults()->always_capture_default()->take_last();
  TrafficOptions traffic;
  int shard_count = 64;
  int worker_count = 4;
  double tick_ms = 2.4;
  double warm_up_seconds = 0.6;
  double measured_seconds = 0.5;
  std::filesystem::path parent_directory = "/dev/shm";
  app.add_option("workload", traffic.workload, "A built-in workload, or a TOML file");
  app.add_option("--rate", traffic.rate, "Arrivals per virtual second")->check(CLI::PositiveNumber);
  app.add_option("--accounts", traffic.account_count, "Only those that the traffic touches are loaded");
  app.add_option("--seed", traffic.seed, "Chooses the traffic");
  app.add_option("--shards", shard_count, "The number of shards");
  app.add_option("--workers", worker_count, "Workers on each of the five nodes");
  app.add_option("--tick", tick_ms, "Milliseconds between a worker's iterations")
      ->check(CLI::Range(0.01, 20.0));
  app.add_option("--warm-up", warm_up_seconds, "Virtual seconds")->check(CLI::NonNegativeNumber);
  app.add_option("--duration", measured_seconds, "Measured virtual seconds")->check(CLI::PositiveNumber);
  app.add_option("--directory", parent_directory, "Holds the temporary data")->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);

  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  configure_process_allocator(kNodeCount * kMemoryBudgetBytes);
  prefer_huge_pages();
  const std::filesystem::path directory = parent_directory / fmt::format("tideline-replay-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  const ClusterConfig config = make_local_config(directory, {.shard_count = shard_count,
                                                             .worker_threads = worker_count,
                                                             .memory_budget_bytes = kMemoryBudgetBytes});
  run_replay(config, {traffic, convert_seconds(tick_ms / 1000), convert_seconds(warm_up_seconds),
                      convert_seconds(measured_seconds)});
  return 0;
}

}  // namespace
}  // namespace tideline::replay

int main(int argc, char** argv) {
  try {
    return tideline::replay::run_program(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
