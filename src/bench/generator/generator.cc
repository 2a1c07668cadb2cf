#include "bench/generator/generator.h"

#include <fmt/format.h>
#include <unistd.h>

#include <future>

#include "bench/connection.h"
#include "bench/generator/node_monitor.h"
#include "bench/generator/payment_client.h"
#include "bench/process_usage.h"
#include "bench/workload/traffic_source.h"

namespace tideline::bench {
namespace {

// The arrivals that are due are released at most this often, because a wake-up costs more than dozens of
// them. The wait counts as latency.
constexpr Duration kReleaseInterval{250};
constexpr Duration kMaxStartDelay = std::chrono::seconds(10);

void send_arrivals(const RunPlan& plan, SiteId site, const Workload& workload, TrafficSource& source,
                   PaymentClient& client) {
  const Time start_time = plan.get_start_time();
  const Interval fault_interval = plan.get_fault_interval();
  const bool is_site_lost = plan.fault.kind == FaultKind::kSiteLoss && plan.fault.site == site;
  const double rate = source.get_site_rate() / plan.generators_per_site;
  const double end_seconds = to_seconds(plan.get_measured_interval().end);
  Duration released_until = get_time() - start_time;
  for (double seconds = source.draw_interval(rate); seconds < end_seconds;) {
    const Duration arrival_time(static_cast<int64_t>(seconds * 1e6));
    const bool is_in_fault = fault_interval.contains(arrival_time);
    const bool is_overloaded = is_in_fault && plan.fault.kind == FaultKind::kOverload;
    seconds += source.draw_interval(is_overloaded ? kOverloadFactor * rate : rate);
    if (is_in_fault && is_site_lost) continue;
    if (arrival_time > released_until) {
      std::this_thread::sleep_until(start_time + std::max(arrival_time, released_until + kReleaseInterval));
      released_until = get_time() - start_time;
    }
    auto request = std::make_unique<PaymentClient::Request>();
    request->observation.arrival_time = arrival_time;
    request->stops_on_refusal = is_overloaded && !workload.has_byte_values();
    source.draw_payment(std::chrono::milliseconds(plan.start_unix_ms) + arrival_time, request->payment);
    client.send_request(std::move(request));
  }
}

Duration measure_own_cpu_time(const RunPlan& plan) {
  const Time start_time = plan.get_start_time();
  std::this_thread::sleep_until(start_time + plan.get_measured_interval().start);
  const Duration initial_cpu_time = read_process_usage(getpid()).value().cpu_time;
  std::this_thread::sleep_until(start_time + plan.get_measured_interval().end);
  return read_process_usage(getpid()).value().cpu_time - initial_cpu_time;
}

void report_progress(const RunPlan& plan, Recorder& recorder, const ProgressHandler& handle_progress) {
  const Time start_time = plan.get_start_time();
  for (uint32_t second = 1; std::chrono::seconds(second) <= plan.get_measured_interval().end; ++second) {
    std::this_thread::sleep_until(start_time + std::chrono::seconds(second));
    Progress progress = recorder.take_progress();
    progress.second = second;
    handle_progress(progress);
  }
}

}  // namespace

GeneratorResult run_generator(const ClusterConfig& config, const RunPlan& plan, SiteId site,
                              uint32_t generator_index, const ProgressHandler& handle_progress) {
  if (const Duration delay = get_time() - plan.get_start_time(); delay > kMaxStartDelay) {
    throw std::runtime_error(fmt::format("--start-time was {:.0f} s ago", to_seconds(delay)));
  }
  const Workload workload = plan.make_workload();
  const AccountSpace accounts(config, plan.account_count);
  TrafficSource source(workload, accounts,
                       {.site = site,
                        .total_rate = static_cast<double>(plan.rate),
                        .seed = plan.seed,
                        .stream_index = site * plan.generators_per_site + generator_index,
                        .run_id = plan.get_run_id()});
  FloorTable floors(config, site);
  Recorder recorder(plan, workload.classes.size(), accounts, site);
  client::ClientOptions client_options = make_client_options(config, site, generator_index);
  client_options.timeout = std::chrono::milliseconds(plan.timeout_ms);
  PaymentClient client(plan, workload, accounts, floors, recorder, std::move(client_options));
  client.check_connection(accounts.get_ordinary(site, accounts.get_ordinary_count(site) - 1));

  const auto start_task = [](auto task) { return std::async(std::launch::async, task); };
  auto arrivals = start_task([&] { send_arrivals(plan, site, workload, source, client); });
  auto cpu_time = start_task([&] { return measure_own_cpu_time(plan); });
  auto leaders = start_task([&] { track_leaders(config, plan, site, floors); });
  auto servers = start_task([&] { return measure_servers(config, plan, site, generator_index); });
  report_progress(plan, recorder, handle_progress);
  arrivals.get();
  leaders.get();

  GeneratorResult result{.plan = plan, .site = site, .generator_index = generator_index};
  result.ledger = client.finish_requests();
  result.measurements = recorder.take_measurements();
  result.measurements.servers = servers.get();
  result.measurements.client_cpu_us = cpu_time.get().count();
  result.measurements.client_peak_memory_bytes = read_process_usage(getpid()).value().peak_memory_bytes;
  return result;
}

}  // namespace tideline::bench
