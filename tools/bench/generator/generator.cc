#include "bench/generator/generator.h"

#include <absl/synchronization/mutex.h>
#include <fmt/format.h>
#include <unistd.h>

#include <future>

#include "base/descriptor_limit.h"
#include "bench/connection.h"
#include "bench/generator/arrival_process.h"
#include "bench/generator/node_monitor.h"
#include "bench/process_usage.h"

namespace tideline::bench {
namespace {

constexpr Duration kMaxStartDelay = std::chrono::seconds(10);

Duration measure_own_cpu_time(const RunPlan& plan) {
  const Time start_time = plan.get_start_time();
  std::this_thread::sleep_until(start_time + plan.get_measured_interval().start);
  const Duration initial_cpu_time = read_process_usage(getpid()).value().cpu_time;
  std::this_thread::sleep_until(start_time + plan.get_measured_interval().end);
  return read_process_usage(getpid()).value().cpu_time - initial_cpu_time;
}

void report_progress(const RunPlan& plan, PaymentClient& client, const ProgressHandler& handle_progress) {
  const Time start_time = plan.get_start_time();
  for (uint32_t second = 1; std::chrono::seconds(second) <= plan.get_measured_interval().end; ++second) {
    std::this_thread::sleep_until(start_time + std::chrono::seconds(second));
    Progress progress = client.take_progress();
    progress.second = second;
    handle_progress(progress);
  }
}

}  // namespace

GeneratorResult run_generator(const ClusterConfig& config, const RunPlan& plan, SiteId site,
                              uint32_t generator_index, const ProgressHandler& handle_progress,
                              const std::function<void()>& prepare_client_thread) {
  if (const Duration delay = read_monotonic_clock() - plan.get_start_time(); delay > kMaxStartDelay) {
    throw std::runtime_error(fmt::format("--start-time was {:.0f} s ago", to_seconds(delay)));
  }
  // Debian builds Abseil with its deadlock detector, which slows every lock of gRPC.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  raise_descriptor_limit();
  const Workload workload = plan.make_workload();
  const AccountSpace accounts(config, plan.account_count);
  TrafficSource source(workload, accounts,
                       {.site = site,
                        .total_rate = static_cast<double>(plan.rate),
                        .seed = plan.seed,
                        .stream_index = site * plan.generators_per_site + generator_index,
                        .run_id = plan.get_run_id()});
  FloorTable floors(config, site);
  Recorder recorder(plan, workload, accounts, site);
  client::ClientOptions client_options = make_client_options(config, site, generator_index);
  client_options.resend_budget = client::ClientOptions().resend_budget;
  client_options.connections_per_node = plan.count_connections(generator_index);
  client_options.timeout = std::chrono::milliseconds(plan.timeout_ms);
  if (plan.fault.kind == FaultKind::kSiteRejoin && plan.fault.site == site) {
    // The link emulator does not cut client connections, so these clients could fail over to another site.
    client_options.endpoints.resize(std::max<size_t>(count_gateways(config, site), 1));
  }
  PaymentClient client(config, plan, workload, accounts, floors, recorder, client_options);
  client.get_client().schedule_task({}, prepare_client_thread);
  client.check_connection(accounts.get_ordinary(site, accounts.get_ordinary_count(site) - 1));

  const auto start_task = [](auto task) { return std::async(std::launch::async, task); };
  auto cpu_time = start_task([&] { return measure_own_cpu_time(plan); });
  auto leaders = start_task([&] { track_leaders(config, plan, site, floors); });
  auto servers = start_task([&] { return measure_servers(config, plan, site, generator_index); });
  {
    const ArrivalProcess arrivals(plan, site, source, client);
    report_progress(plan, client, handle_progress);
  }
  leaders.get();

  GeneratorResult result{.plan = plan, .site = site, .generator_index = generator_index};
  result.ledger = client.finish_requests();
  result.measurements = recorder.take_measurements();
  result.measurements.servers = servers.get();
  result.measurements.client_cpu_us = cpu_time.get().count();
  result.measurements.client_peak_memory_bytes = read_process_usage(getpid()).value().peak_memory_bytes;
  result.measurements.connection_count = client_options.connections_per_node;
  return result;
}

}  // namespace tideline::bench
