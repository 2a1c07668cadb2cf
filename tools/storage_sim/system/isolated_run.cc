#include "storage_sim/system/isolated_run.h"

#include <malloc.h>
#include <sched.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/affinity.h"
#include "base/check.h"
#include "sim/program/seed_runner.h"

namespace tideline::storage_sim {
namespace {

constexpr unsigned kTimeoutSeconds = 600;

// The memory that the child shares with its parent.
struct SharedResult {
  std::array<char, 2000> failure{};
  Coverage coverage;
  uint64_t fingerprint = 0;
};

[[noreturn]] void run_child(uint64_t seed, bool is_tracing,
                            const std::function<void(RunContext&)>& simulation, SharedResult& result) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  alarm(kTimeoutSeconds);
  // One thread runs at a time, and a switch within a core is the fastest.
  set_allowed_cores({sched_getcpu()});
  // Page faults would otherwise take most of the time.
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  // It takes no lock, so printing does not change the order of the threads.
  spdlog::set_default_logger(spdlog::stdout_logger_st("storage"));
  spdlog::set_pattern("           log: %v");
  spdlog::set_level(is_tracing ? spdlog::level::info : spdlog::level::off);
  RunContext context(seed, is_tracing, [&](std::string_view cause) {
    cause.copy(result.failure.data(), result.failure.size() - 1);
    _exit(EXIT_FAILURE);
  });
  simulation(context);
  result.coverage = context.coverage;
  result.fingerprint = context.fingerprint;
  _exit(EXIT_SUCCESS);
}

}  // namespace

RunResult run_in_child_process(uint64_t seed, bool is_tracing,
                               const std::function<void(RunContext&)>& simulation) {
  void* memory =
      mmap(nullptr, sizeof(SharedResult), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  TIDELINE_CHECK(memory != MAP_FAILED);
  SharedResult& shared = *new (memory) SharedResult;
  const pid_t child = fork();
  TIDELINE_CHECK(child >= 0);
  if (child == 0) run_child(seed, is_tracing, simulation, shared);
  int status = 0;
  TIDELINE_CHECK(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) == child);
  RunResult result{shared.failure.data(), shared.coverage, shared.fingerprint};
  munmap(memory, sizeof(SharedResult));
  if (status != 0 && result.failure.empty()) result.failure = sim::describe_exit(status);
  return result;
}

}  // namespace tideline::storage_sim
