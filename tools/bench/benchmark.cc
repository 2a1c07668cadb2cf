#include "bench/benchmark.h"

#include <fmt/format.h>

#include <future>
#include <list>

#include "bench/connection.h"
#include "bench/fault_injector.h"
#include "bench/generator/generator_process.h"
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

Json Benchmark::run_plan(RunPlan plan, FinalFlush final_flush) {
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
  std::optional<LocalUsageMeter> meter;
  std::future<void> measurement;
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
    meter.emplace(*cluster);
    measurement = std::async(std::launch::async, [&] { meter->measure_run(plan); });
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
  if (measurement.valid()) measurement.get();
  if (injection_delay.valid()) outcome.injection_delay = injection_delay.get();
  if (cluster != nullptr) check_nodes_run(*cluster);
  FileList files;
  for (GeneratorProcess& generator : generators) files.push_back(generator.wait_for_result());
  if (meter && final_flush == FinalFlush::kMeasure) {
    print_progress("Flushing the write buffers\n");
    try {
      meter->measure_final_flush();
    } catch (const std::runtime_error& error) {
      // The audit and all other figures are still valid.
      print_progress(fmt::format("The final flush is not measured: {}\n", escape_text(error.what())));
    }
  }
  if (meter) outcome.local_usage = meter->get_usage();
  print_progress("Auditing\n\n");
  const Time audit_start_time = read_monotonic_clock();
  outcome.measurements = merge_generator_results(files, config.sites.size(), &auditor_);
  outcome.audit = auditor_.audit_run(plan);
  outcome.audit_seconds = to_seconds(read_monotonic_clock() - audit_start_time);
  return summarize_run(config, outcome);
}

}  // namespace tideline::bench
