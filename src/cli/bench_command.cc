// `tideline bench` on one machine, and `tideline demo`.
#include <fmt/format.h>

#include <iostream>

#include "bench/capacity_search.h"
#include "bench/fault_injector.h"
#include "bench/operations/operation_cases.h"
#include "bench/operations/operations_benchmark.h"
#include "bench/output_file.h"
#include "bench/report/plot.h"
#include "bench/report/text_report.h"
#include "cli/bench_flags.h"
#include "cli/commands.h"
#include "cli/local_cluster_flags.h"
#include "cluster/local_config.h"

namespace tideline {
namespace {

constexpr uint32_t kTrialDurationMs = 10'000;
constexpr uint32_t kMaxDemoAccountCount = 1'000'000;
constexpr Duration kHealthTimeout = std::chrono::seconds(60);

// An existing cluster, or the options of a temporary one.
struct ClusterFlags {
  BenchTargetFlags target;
  LocalClusterOptions options;

  void add_options(CLI::App& command) {
    target.add_options(command);
    const size_t first_index = command.get_options().size();
    add_local_cluster_options(command, options);
    const std::vector<CLI::Option*> all_options = command.get_options();
    for (CLI::Option* option : std::span(all_options).subspan(first_index)) {
      option->group("Temporary cluster")->excludes("--dir", "--config", "--tls-dir");
    }
  }

  bool is_temporary() const { return !target.connection.has_target(); }

  // The layout is known before a temporary cluster starts, so mistakes in other flags are reported at once.
  ClusterConfig make_layout() const {
    return is_temporary() ? make_local_config({}, options) : target.resolve_target().config;
  }

  bench::Target open_target() const {
    if (is_temporary()) return bench::start_temporary_target(options, std::cout);
    bench::Target existing = target.resolve_target();
    if (existing.local_cluster) existing.local_cluster->wait_until_healthy(kHealthTimeout);
    return existing;
  }
};

struct BenchFlags {
  ClusterFlags cluster;
  PlanFlags plan;
  ReportFlags report;
  bool skips_load = false;
  bool finds_capacity = false;
};

// Returns the first shard whose preferred leader is a dedicated node.
std::optional<ShardId> find_isolated_shard(const Topology& topology) {
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (topology.nodes[topology.shards[shard].replicas[0]].is_dedicated) return shard;
  }
  return std::nullopt;
}

bench::RunPlan make_local_plan(BenchFlags& flags) {
  const ClusterConfig layout = flags.cluster.make_layout();
  const auto fault = bench::get_fault_names().find(flags.plan.fault_name);
  const bool is_shard_fault = fault != bench::get_fault_names().end() && bench::is_shard_fault(fault->second);
  if (is_shard_fault && !flags.plan.fault_shard && !flags.plan.has_faulty_merchant)
    flags.plan.fault_shard = find_isolated_shard(layout.make_topology());
  bench::RunPlan plan = flags.plan.make_plan(layout);
  if (bench::needs_injection(plan.fault.kind) && !flags.cluster.target.connection.config_file.empty()) {
    throw std::runtime_error(
        fmt::format("--fault {} needs a local cluster, not --config", flags.plan.fault_name));
  }
  if (is_shard_fault) {
    if (!flags.cluster.options.isolated_shard) flags.cluster.options.isolated_shard = plan.fault.shard;
    bench::check_shard_isolation(flags.cluster.make_layout().make_topology(), plan.fault.shard);
  }
  if (flags.finds_capacity && !flags.plan.duration_s) plan.duration_ms = kTrialDurationMs;
  if (flags.skips_load && flags.cluster.is_temporary())
    throw std::runtime_error("--skip-load needs --dir or --config");
  return plan;
}

bench::Json run_trial(bench::Benchmark& benchmark, const bench::Target& target, const bench::RunPlan& plan) {
  if (target.local_cluster) target.local_cluster->wait_until_healthy(kHealthTimeout);
  bench::Json summary = benchmark.run_plan(plan, bench::FinalFlush::kSkip);
  if (summary["audit_passed"] == true) {
    fmt::print("At {}/s: {} confirmed/s, p99 excess {} ms\n", bench::format_number(plan.rate),
               bench::format_number(summary["confirmed_per_second"]),
               bench::format_number(bench::get_figure(summary["excess_ms"]["p99"]), 1));
  }
  return summary;
}

void run_bench(BenchFlags& flags) {
  bench::RunPlan plan = make_local_plan(flags);
  flags.report.check_files();
  bench::Target target = flags.cluster.open_target();
  bench::Benchmark benchmark(target, plan.make_workload(), plan.account_count, flags.cluster.options.program,
                             std::cout);
  flags.skips_load ? benchmark.read_initial_balances() : benchmark.load_accounts();
  if (!flags.finds_capacity)
    return flags.report.publish_summary(benchmark.run_plan(plan, bench::FinalFlush::kMeasure));
  flags.report.publish_summary(bench::find_capacity(plan.rate, [&](uint32_t rate) {
    plan.rate = rate;
    ++plan.seed;
    return run_trial(benchmark, target, plan);
  }));
}

void run_demo(PlanFlags flags) {
  flags.workload = "payments";
  const bench::Workload workload = bench::read_workload(flags.workload);
  flags.account_count = std::min(choose_default_account_count(workload), kMaxDemoAccountCount);
  const LocalClusterOptions options;
  bench::Target target = bench::start_temporary_target(options, std::cout);
  bench::Benchmark benchmark(target, workload, *flags.account_count, options.program, std::cout);
  benchmark.load_accounts();
  const bench::Json summary = benchmark.run_plan(flags.make_plan(target.config), bench::FinalFlush::kSkip);
  std::cout << bench::format_summary(summary, bench::Detail::kBrief);
  if (summary["audit_passed"] == false) throw std::runtime_error("the audit failed");
  std::cout << "\nThe provisional answer comes from the client's own site. A confirmation needs a copy at a "
               "second site,\n"
               "so the round trips between the sites set its floor, and the excess is the time beyond that "
               "floor.\n";
}

struct PlotFlags {
  std::vector<std::string> result_files;
  std::vector<std::string> titles;
  std::string output_file;
};

void run_plot(const PlotFlags& flags) {
  if (!flags.titles.empty() && flags.titles.size() != flags.result_files.size()) {
    throw std::runtime_error(fmt::format("{} results need as many titles, but --title is given {} times",
                                         flags.result_files.size(), flags.titles.size()));
  }
  std::vector<bench::PlotColumn> columns;
  for (const std::filesystem::path file : flags.result_files) {
    columns.push_back(bench::read_plot_column(file));
    if (!flags.titles.empty()) columns.back().title = flags.titles[columns.size() - 1];
  }
  bench::write_file(flags.output_file, bench::plot_runs(columns));
}

void add_plot_command(CLI::App& bench_command) {
  const auto flags = std::make_shared<PlotFlags>();
  CLI::App& command = *bench_command.add_subcommand("plot", "Plot JSON results side by side in one SVG file");
  command.add_option("RESULTS", flags->result_files, "Files that --json wrote")->required();
  command.add_option("--title", flags->titles, "Title of each result, in order (default: the file name)")
      ->allow_extra_args(false);
  command.add_option("--output", flags->output_file, "SVG file to write")->type_name("FILE")->required();
  command.callback([flags] { run_plot(*flags); });
}

struct OperationsFlags {
  ClusterFlags cluster;
  bench::OperationsOptions options;
  double duration_s = 1;
  std::string json_file;
};

void run_operations(OperationsFlags& flags) {
  if (!flags.json_file.empty()) bench::check_writable(flags.json_file);
  flags.options.duration = Duration(std::llround(flags.duration_s * 1e6));
  const bench::Target target = flags.cluster.open_target();
  const bench::Json rows = bench::run_operations_benchmark(target.config, flags.options, std::cout);
  if (!flags.json_file.empty())
    bench::write_file(flags.json_file, bench::format_json({{"format_version", 1}, {"cases", rows}}));
}

std::string validate_case_filter(const std::string& filter) {
  std::vector<std::string> names;
  for (const bench::OperationCase& operation : bench::make_operation_cases()) {
    if (operation.name.find(filter) != std::string::npos) return "";
    names.push_back(operation.name);
  }
  return fmt::format("no case has \"{}\" in its name; the cases are {}", filter, fmt::join(names, ", "));
}

void add_operations_command(CLI::App& bench_command) {
  const auto flags = std::make_shared<OperationsFlags>();
  CLI::App& command = *bench_command.add_subcommand(
      "operations", "Time every operation through the stream and the unary call");
  command.add_option("--filter", flags->options.filter, "Only the cases whose name contains this text")
      ->check(validate_case_filter);
  command.add_option("--duration", flags->duration_s, "Time of each throughput measurement (default: 1)")
      ->type_name("SECONDS")
      ->check(make_range_check(0.01, 60));
  command.add_option("--lanes", flags->options.max_lane_count, "Maximum requests in flight (default: 2048)")
      ->type_name("N")
      ->check(make_range_check(1, 60'000));
  command.add_option("--json", flags->json_file, "Write the table as JSON")->type_name("FILE");
  flags->cluster.add_options(command);
  command.callback([flags] { run_operations(*flags); });
}

void add_demo_command(CLI::App& app) {
  const auto flags = std::make_shared<PlanFlags>(PlanFlags{.duration_s = 13, .warm_up_s = 2});
  CLI::App& command = *app.add_subcommand("demo", "Run wallet payments on a temporary five-site cluster");
  command.add_option("--rate", flags->rate, "Transactions per second (default: by core count)")
      ->type_name("N")
      ->check(make_range_check(1, 10'000'000));
  command.add_option("--duration", flags->duration_s, "Measured time (default: 13)")
      ->type_name("SECONDS")
      ->check(make_range_check(1, 3600));
  command.callback([flags] { run_demo(*flags); });
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto flags = std::make_shared<BenchFlags>();
  CLI::App& command = *app.add_subcommand("bench", "Load accounts, run a workload, audit it and report");
  flags->plan.add_account_options(command);
  flags->plan.add_traffic_options(command);
  flags->report.add_options(command);
  command
      .add_flag("--find-capacity", flags->finds_capacity,
                "Search from --rate for the highest rate with a p99 excess within 25 ms")
      ->excludes("--fault");
  command.add_flag("--skip-load", flags->skips_load, "Start from the balances that an earlier run left");
  flags->cluster.target.add_overwrite_option(command);
  flags->cluster.add_options(command);
  command.require_subcommand(0, 1);
  add_bench_step_commands(command);
  add_operations_command(command);
  add_plot_command(command);
  command.callback([flags, &command] {
    if (command.get_subcommands().empty()) run_bench(*flags);
  });
  for (CLI::App* subcommand : command.get_subcommands({})) {
    for (CLI::Option* option : command.get_options()) subcommand->excludes(option);
  }
  add_demo_command(app);
}

}  // namespace tideline
