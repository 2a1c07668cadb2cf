#include "bench/benchmark.h"

#include <fmt/format.h>

#include <future>
#include <list>

#include "bench/connection.h"
#include "bench/fault_injector.h"
#include "bench/generator/generator_process.h"
#include "bench/process_usage.h"
#include "bench/report/text_report.h"
#include "bench/result_file.h"
#include "cluster/core_partition.h"

namespace tideline::bench {
namespace {

// The time for the generators to start and connect.
constexpr Duration kStartDelay = std::chrono::milliseconds(1500);
// After a cold start, a longer delay would let the nodes fill their caches.
constexpr Duration kColdStartDelay = std::chrono::milliseconds(500);
// One generator's client thread needs about half a core for this rate.
constexpr uint32_t kMaxGeneratorRate = 200'000;

uint32_t choose_generators_per_site(const ClusterConfig& config, const RunPlan& plan) {
  const double peak_rate = plan.rate * (plan.fault.kind == FaultKind::kOverload ? kOverloadFactor : 1);
  const auto needed_count = static_cast<size_t>(
      std::ceil(peak_rate / static_cast<double>(config.sites.size()) / kMaxGeneratorRate));
  const size_t gateway_count = std::max<size_t>(count_gateways(config, 0), 1);
  return (needed_count + gateway_count - 1) / gateway_count * gateway_count;
}

// Samples the processes of `cluster` each second, so that a killed node's writes still count.
LocalUsage measure_local_usage(const LocalCluster& cluster, const RunPlan& plan) {
  std::map<pid_t, ProcessUsage> first_samples;
  std::map<pid_t, ProcessUsage> last_samples;
  const std::optional<pid_t> emulator_pid = cluster.find_emulator_pid();
  const auto sample_process = [&](std::optional<pid_t> pid) {
    const std::optional<ProcessUsage> usage = pid ? read_process_usage(*pid) : std::nullopt;
    if (!usage) return;
    first_samples.try_emplace(*pid, *usage);
    last_samples[*pid] = *usage;
  };
  plan.run_periodically(plan.get_measured_interval(), std::chrono::seconds(1), [&](Duration) {
    sample_process(emulator_pid);
    for (NodeId node = 0; node < cluster.get_config().nodes.size(); ++node)
      sample_process(cluster.find_node_pid(node));
  });
  LocalUsage usage;
  for (const auto& [pid, last] : last_samples) {
    const ProcessUsage& first = first_samples.at(pid);
    if (pid == emulator_pid) {
      usage.emulator_cpu_time = last.cpu_time - first.cpu_time;
      usage.emulator_peak_memory_bytes = last.peak_memory_bytes;
    } else if (first.written_bytes && last.written_bytes) {
      usage.written_bytes = usage.written_bytes.value_or(0) + *last.written_bytes - *first.written_bytes;
    }
  }
  return usage;
}

void check_nodes_run(const LocalCluster& cluster) {
  for (NodeId node = 0; node < cluster.get_config().nodes.size(); ++node) {
    // This call throws with the end of the node's log.
    if (!cluster.find_node_pid(node)) cluster.wait_until_healthy(Duration(0));
  }
}

}  // namespace

Target start_temporary_target(const LocalClusterOptions& options, std::ostream& output) {
  output << "Starting a temporary five-site cluster" << std::endl;
  std::unique_ptr<LocalCluster> cluster = LocalCluster::start_temporary(options);
  // A new cluster has no data to protect.
  return {cluster->get_config(), LocalCluster::find_config_file(cluster->get_directory()), std::move(cluster),
          OverwritePolicy::kAllow};
}

Benchmark::Benchmark(Target& target, const Workload& workload, uint32_t account_count,
                     std::filesystem::path program, std::ostream& output)
    : target_(target),
      program_(std::move(program)),
      output_(output),
      account_count_(account_count),
      accounts_(target.config, workload, account_count),
      auditor_(accounts_) {}

void Benchmark::print_progress(const std::string& text) const { output_ << text << std::flush; }

void Benchmark::load_accounts() {
  print_progress(fmt::format("Loading {} accounts\n", format_number(account_count_)));
  const Time start_time = read_monotonic_clock();
  bench::load_accounts(accounts_, target_.overwrite_policy);
  load_seconds_ = to_seconds(read_monotonic_clock() - start_time);
  print_progress(fmt::format("Loaded in {:.1f} s\n", *load_seconds_));
}

void Benchmark::read_initial_balances() {
  print_progress(fmt::format("Reading the balances of {} accounts\n", format_number(account_count_)));
  check_accounts_loaded(accounts_, target_.overwrite_policy);
  auditor_.read_initial_balances();
}

Json Benchmark::run_plan(RunPlan plan) {
  const ClusterConfig& config = target_.config;
  LocalCluster* cluster = target_.local_cluster.get();
  if (plan.generators_per_site == 0) plan.generators_per_site = choose_generators_per_site(config, plan);
  const bool is_cold_start = plan.fault.kind == FaultKind::kColdStart;
  std::optional<double> restart_seconds;
  if (is_cold_start) {
    print_progress("Restarting all nodes with cold caches\n");
    restart_seconds = to_seconds(restart_with_cold_caches(*cluster));
  }
  plan.start_unix_ms = (read_wall_clock() + (is_cold_start ? kColdStartDelay : kStartDelay)).count() / 1000;
  print_progress(fmt::format("\nRunning {} at {} transactions/s\n{}", escape_text(plan.workload_name),
                             format_number(plan.rate), format_progress_header()));
  std::future<LocalUsage> local_usage;
  std::future<Duration> injection_delay;
  std::list<GeneratorProcess> generators;
  for (SiteId site = 0; site < config.sites.size(); ++site) {
    for (uint32_t index = 0; index < plan.generators_per_site; ++index) {
      const ScopedAffinity affinity(cluster != nullptr ? CorePartition(config.sites.size()).other_cores
                                                       : std::vector<int>());
      generators.emplace_back(GeneratorProcess::Launch{program_, target_.config_file, config, plan}, site,
                              index);
    }
  }
  if (cluster != nullptr) {
    local_usage = std::async(std::launch::async, [&] { return measure_local_usage(*cluster, plan); });
    if (needs_injection(plan.fault.kind) && !is_cold_start) {
      injection_delay = std::async(std::launch::async, [&] { return inject_fault(*cluster, plan); });
    }
  }
  for (uint32_t second = 1; second <= (plan.warm_up_ms + plan.duration_ms) / 1000; ++second) {
    Progress progress{.second = second};
    for (GeneratorProcess& generator : generators) progress.merge_from(generator.read_progress());
    print_progress(format_progress(plan, progress));
  }

  RunOutcome outcome{.plan = plan, .load_seconds = load_seconds_, .restart_seconds = restart_seconds};
  if (local_usage.valid()) outcome.local_usage = local_usage.get();
  if (injection_delay.valid()) outcome.injection_delay = injection_delay.get();
  if (cluster != nullptr) check_nodes_run(*cluster);
  FileList files;
  for (GeneratorProcess& generator : generators) files.push_back(generator.wait_for_result());
  print_progress("Auditing\n\n");
  const Time audit_start_time = read_monotonic_clock();
  outcome.measurements = merge_generator_results(files, config.sites.size(), &auditor_);
  outcome.audit = auditor_.audit_run(plan);
  outcome.audit_seconds = to_seconds(read_monotonic_clock() - audit_start_time);
  return summarize_run(config, outcome);
}

}  // namespace tideline::bench
