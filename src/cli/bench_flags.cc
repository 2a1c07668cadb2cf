#include "cli/bench_flags.h"

#include <fmt/format.h>

#include <iostream>
#include <random>

#include "admin/topology_client.h"
#include "bench/output_file.h"
#include "bench/report/plot.h"
#include "bench/report/text_report.h"
#include "bench/workload/account_groups.h"
#include "config/machine_limits.h"

namespace tideline {
namespace {

constexpr uint32_t kFullAccountCount = 40'000'000;
constexpr double kDefaultWarmUpSeconds = 3;
constexpr double kMaxSeconds = 86'400;

uint32_t to_milliseconds(double seconds) { return std::lround(seconds * 1000); }

bench::FaultPlan make_fault_plan(const PlanFlags& flags, const ClusterConfig& config,
                                 const bench::Workload& workload, const bench::AccountSpace& accounts) {
  bench::FaultPlan fault{.duration_ms = to_milliseconds(flags.fault_duration_s)};
  if (!flags.fault_name.empty()) fault.kind = bench::get_fault_names().at(flags.fault_name);
  if (bench::is_shard_fault(fault.kind)) {
    fault.shard = flags.fault_shard
                      ? *flags.fault_shard
                      : bench::choose_faulty_shard(workload, accounts, flags.has_faulty_merchant);
    if (fault.shard >= config.shard_count) {
      throw std::runtime_error(
          fmt::format("--fault-shard is {}; expected 0 to {}", fault.shard, config.shard_count - 1));
    }
  } else if (flags.fault_shard || flags.has_faulty_merchant) {
    throw std::runtime_error(
        "--fault-shard and --fault-merchant need --fault slow-shard, leader-crash or leader-cutoff");
  }
  if (!flags.fault_site.empty()) {
    if (!bench::is_site_fault(fault.kind))
      throw std::runtime_error(
          "--fault-site needs --fault site-loss, site-rejoin, node-crash, node-flap, node-starved or "
          "reboot-beside-outage");
    fault.site = config.get_site_id(flags.fault_site);
  }
  return fault;
}

}  // namespace

uint32_t choose_default_rate() {
  return std::min(100'000, 1000 * count_cores() * (count_cores() >= 16 ? 4 : 1));
}

uint32_t choose_default_account_count(const bench::Workload& workload) {
  if (workload.default_account_count) return *workload.default_account_count;
  constexpr uint64_t kMinFullMemoryBytes = uint64_t{96} << 30;
  constexpr uint32_t kAccountBytes = 100;
  const uint64_t memory_bytes = get_usable_memory_bytes();
  const bool is_large_machine = count_cores() >= 24 && memory_bytes >= kMinFullMemoryBytes;
  const uint64_t count =
      is_large_machine ? kFullAccountCount : std::min<uint64_t>(100'000 * count_cores(), memory_bytes >> 14);
  // Large values get fewer accounts, so that the data has about the same size.
  return std::max<uint64_t>(count * kAccountBytes / std::max(workload.max_value_bytes, kAccountBytes), 1000);
}

void BenchTargetFlags::add_options(CLI::App& command) {
  CLI::Option* directory =
      command.add_option("--dir", connection.cluster_directory, "Directory of a running local cluster")
          ->type_name("DIR");
  command.add_option("--config", connection.config_file, "Cluster file of a running cluster")
      ->type_name("FILE")
      ->excludes(directory);
  command
      .add_option("--tls-dir", connection.tls_directory, "Directory with the client and admin certificates")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
}

void BenchTargetFlags::add_overwrite_option(CLI::App& command) {
  command.add_flag_callback(
      "--overwrite-accounts", [this] { overwrite_policy = bench::OverwritePolicy::kAllow; },
      "Change the partitions PREFIX~NUMBER even if no benchmark created them; destroys their balances");
}

bench::Target BenchTargetFlags::resolve_target() const {
  if (!connection.has_target()) throw std::runtime_error("no cluster is given; pass --dir or --config");
  ConnectionTarget resolved = connection.resolve_target();
  bench::Target target{.config = std::move(*resolved.config),
                       .config_file = connection.config_file,
                       .overwrite_policy = overwrite_policy};
  target.config = fetch_active_config(target.config);
  if (!connection.cluster_directory.empty()) {
    target.config_file = LocalCluster::find_config_file(connection.cluster_directory);
    target.local_cluster = LocalCluster::attach_to_directory(connection.cluster_directory);
  }
  return target;
}

void PlanFlags::add_account_options(CLI::App& command) {
  std::vector<std::string> names;
  for (const auto& builtin : bench::get_builtin_workloads()) names.push_back(builtin.first);
  command.add_option("WORKLOAD", workload, fmt::format("A TOML file, or one of {}", fmt::join(names, ", ")));
  command
      .add_option("--accounts", account_count,
                  "Ordinary accounts (default: from the workload, or 40000000, or fewer on a small machine)")
      ->type_name("N")
      ->check(make_range_check(1, bench::kMaxAccountCount));
}

void PlanFlags::add_traffic_options(CLI::App& command) {
  command
      .add_option("--rate", rate,
                  "Arrivals per second over all sites (default: from the workload, or by core count)")
      ->type_name("N")
      ->check(make_range_check(1, bench::kMaxRate));
  command
      .add_option("--duration", duration_s, "Measured time (default: 20, or the fault's duration plus 15)")
      ->type_name("SECONDS")
      ->check(make_range_check(0.25, kMaxSeconds));
  command.add_option("--warm-up", warm_up_s, "Unmeasured time before that (default: 3)")
      ->type_name("SECONDS")
      ->check(make_range_check(0, kMaxSeconds));
  command.add_option("--timeout", timeout_s, "Time for each request, with its retries (default: 20)")
      ->type_name("SECONDS")
      ->check(make_range_check(0.001, 3600));
  command.add_option("--seed", seed, "Seed of the traffic (default: random)")
      ->type_name("N")
      ->check(make_range_check(0, 0x1p64));
  command.add_option("--request-ids", request_ids, "Overrides the workload's request ids")
      ->check(CLI::IsMember({"uuidv7", "random"}));
  command.add_option("--generators-per-site", generators_per_site, "Generator processes at each site")
      ->type_name("N")
      ->check(make_range_check(1, 256));
  command
      .add_option("--connections-per-site", connections_per_site,
                  "Clients at each site, each with its own connection (default: one per generator)")
      ->type_name("N")
      ->check(make_range_check(1, 20'000));
  CLI::Option* fault = command.add_option("--fault", fault_name, "Fault during the run")
                           ->check(CLI::IsMember(bench::get_fault_names()));
  command
      .add_option("--fault-duration", fault_duration_s, "Duration of the fault (default: 5 to 80, by fault)")
      ->type_name("SECONDS")
      ->check(make_range_check(0.25, kMaxSeconds))
      ->needs(fault);
  CLI::Option* shard = command
                           .add_option("--fault-shard", fault_shard,
                                       "Faulty shard (default: one without a merchant or fee account)")
                           ->type_name("N");
  command.add_flag("--fault-merchant", has_faulty_merchant, "Choose a faulty shard that has a merchant")
      ->excludes(shard);
  command.add_option("--fault-site", fault_site, "Site of the fault (default: the first)")->type_name("NAME");
}

bench::RunPlan PlanFlags::make_plan(const ClusterConfig& config) const {
  if (workload.empty()) throw std::runtime_error("WORKLOAD is required, as in `tideline bench payments`");
  const bench::Workload parsed = bench::read_workload(workload);
  bench::RunPlan plan{
      .workload_name = parsed.name,
      .workload_source = parsed.source,
      .has_random_request_ids = request_ids ? *request_ids == "random" : parsed.has_random_request_ids,
      .account_count = account_count.value_or(choose_default_account_count(parsed)),
      .rate = rate.value_or(parsed.default_rate.value_or(choose_default_rate())),
      .seed = seed.value_or(std::random_device()()),
      .generators_per_site = generators_per_site,
      .timeout_ms = to_milliseconds(timeout_s),
      .connections_per_site = connections_per_site,
  };
  const bench::AccountSpace accounts(config, plan.account_count);
  bench::check_workload_fits(parsed, accounts);
  plan.fault = make_fault_plan(*this, config, parsed, accounts);
  const bool is_cold_start = plan.fault.kind == bench::FaultKind::kColdStart;
  plan.warm_up_ms = to_milliseconds(warm_up_s.value_or(is_cold_start ? 0 : kDefaultWarmUpSeconds));
  if (is_cold_start && plan.warm_up_ms > 0) throw std::runtime_error("--fault cold-start needs --warm-up 0");
  plan.duration_ms = duration_s ? to_milliseconds(*duration_s) : bench::get_default_duration_ms(plan.fault);
  if (plan.fault.duration_ms > plan.duration_ms)
    throw std::runtime_error("--fault-duration exceeds --duration");
  return plan;
}

void ReportFlags::add_options(CLI::App& command) {
  command.add_option("--json", json_file, "Write the result as JSON")->type_name("FILE");
  command.add_option("--report", html_file, "Write an HTML report with plots")->type_name("FILE");
}

void ReportFlags::check_files() const {
  for (const std::string& file : {json_file, html_file}) {
    if (!file.empty()) bench::check_writable(file);
  }
}

void ReportFlags::publish_summary(const bench::Json& summary) const {
  std::cout << bench::format_summary(summary, bench::Detail::kFull) << std::flush;
  if (!json_file.empty()) bench::write_file(json_file, bench::format_json(summary));
  if (!html_file.empty()) bench::write_file(html_file, bench::format_html_report(summary));
  if (summary["audit_passed"] == false) throw std::runtime_error("the audit failed");
}

}  // namespace tideline
