#include "sim/program/seed_runner.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <map>
#include <memory>
#include <system_error>

namespace tideline::sim {
namespace {

constexpr uint64_t kRepeatInterval = 20;
constexpr time_t kMaxCpuSecondsPerSeed = 120;

struct Job {
  uint64_t current_seed = 0;
  SeedTotals totals;
};

// The memory that the parent shares with its children.
struct SharedState {
  std::atomic<uint64_t> started_count = 0;
  std::atomic<uint64_t> failed_count = 0;
  std::array<Job, kMaxJobCount> jobs;
};

void check_system_call(bool is_successful, const char* name) {
  if (!is_successful) throw std::system_error(errno, std::generic_category(), name);
}

void report_failure(const SeedRange& range, SharedState& shared, uint64_t seed, std::string_view cause) {
  ++shared.failed_count;
  const std::string report = fmt::format("seed {} failed: {}\nreplay: {} --seed {} --trace\n\n", seed, cause,
                                         range.replay_prefix, seed);
  std::fwrite(report.data(), 1, report.size(), stdout);
  std::fflush(stdout);
}

void run_seed(const SeedRange& range, const Simulation& simulation, Job& job) {
  const itimerval cpu_limit{.it_value = {.tv_sec = kMaxCpuSecondsPerSeed}};
  setitimer(ITIMER_PROF, &cpu_limit, nullptr);
  Environment environment(job.current_seed);
  environment.is_tracing = range.is_tracing;
  const RunStatistics statistics = simulation(environment);
  if (job.current_seed % kRepeatInterval == 0) {
    Environment repetition(job.current_seed);
    simulation(repetition);
    require_condition(repetition.fingerprint == environment.fingerprint, "two runs of this seed differ");
    ++job.totals.repeated_count;
  }
  job.totals.statistics.add_statistics(statistics);
  ++job.totals.passed_count;
}

[[noreturn]] void run_job(const SeedRange& range, const Simulation& simulation, SharedState& shared,
                          Job& job) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // An abort must not lose the end of the trace.
  if (range.is_tracing) std::setvbuf(stdout, nullptr, _IONBF, 0);
  while (shared.failed_count < range.max_failure_count) {
    const uint64_t index = shared.started_count++;
    if (index >= range.seed_count) break;
    job.current_seed = range.first_seed + index;
    try {
      run_seed(range, simulation, job);
    } catch (const std::exception& error) {
      report_failure(range, shared, job.current_seed, error.what());
    }
  }
  std::exit(0);
}

}  // namespace

std::string describe_exit(int status) {
  if (!WIFSIGNALED(status)) return fmt::format("the process exited with status {}", WEXITSTATUS(status));
  if (WTERMSIG(status) == SIGPROF)
    return fmt::format("it used more than {} s of CPU time", kMaxCpuSecondsPerSeed);
  return fmt::format("the process ended with the signal \"{}\"", strsignal(WTERMSIG(status)));
}

SeedTotals run_seeds(const SeedRange& range, const Simulation& simulation) {
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory != MAP_FAILED, "mmap");
  const std::shared_ptr<SharedState> shared(new (memory) SharedState,
                                            [](SharedState* state) { munmap(state, sizeof(SharedState)); });
  std::map<pid_t, Job*> running_jobs;
  const auto start_job = [&](Job& job) {
    std::fflush(stdout);
    const pid_t child = fork();
    check_system_call(child >= 0, "fork");
    if (child == 0) run_job(range, simulation, *shared, job);
    running_jobs[child] = &job;
  };
  for (size_t index = 0; index < std::min<uint64_t>(range.job_count, range.seed_count); ++index) {
    start_job(shared->jobs.at(index));
  }
  while (!running_jobs.empty()) {
    int status = 0;
    const pid_t child = wait(&status);
    check_system_call(child > 0, "wait");
    const auto entry = running_jobs.extract(child);
    if (entry.empty() || status == 0) continue;
    report_failure(range, *shared, entry.mapped()->current_seed, describe_exit(status));
    if (shared->started_count < range.seed_count) start_job(*entry.mapped());
  }
  SeedTotals totals{.failed_count = shared->failed_count};
  for (const Job& job : shared->jobs) {
    totals.passed_count += job.totals.passed_count;
    totals.repeated_count += job.totals.repeated_count;
    totals.statistics.add_statistics(job.totals.statistics);
  }
  return totals;
}

}  // namespace tideline::sim
