// The steps of a benchmark as separate commands, so that they can run on several machines.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/prctl.h>

#include <csignal>
#include <iostream>

#include "bench/generator/generator.h"
#include "bench/generator/generator_process.h"
#include "bench/output_file.h"
#include "bench/report/text_report.h"
#include "cli/bench_flags.h"
#include "server/runtime/process_allocator.h"

namespace tideline {
namespace {

struct StepFlags {
  BenchTargetFlags target;
  PlanFlags plan;
  ReportFlags report;
  bench::AccountSlice slice;
  std::string site;
  uint32_t generator_index = 0;
  double start_unix_s = 0;
  std::string workload_name;
  std::string progress_file;
  std::string output_file;
  bench::FileList result_files;
  bench::FileList earlier_files;
  bench::FileList audit_files;
};

void run_load(const StepFlags& flags) {
  const ClusterConfig config = flags.target.resolve_target().config;
  const bench::RunPlan plan = flags.plan.make_plan(config);
  const Time start_time = read_monotonic_clock();
  bench::load_accounts({config, plan.make_workload(), plan.account_count, flags.slice},
                       flags.target.overwrite_policy);
  fmt::print("Loaded slice {}/{} of {} accounts in {:.1f} s\n", flags.slice.index, flags.slice.count,
             bench::format_number(plan.account_count),
             bench::to_seconds(read_monotonic_clock() - start_time));
}

void run_generate(const StepFlags& flags) {
  // It only sizes the heaps.
  constexpr uint64_t kMemoryBudgetBytes = uint64_t{4} << 30;
  configure_process_allocator(kMemoryBudgetBytes);
  const bool has_parent = !flags.progress_file.empty();
  // If the parent has ended already, its memory files are gone, and the workload cannot be read.
  if (has_parent) prctl(PR_SET_PDEATHSIG, SIGKILL);
  const ClusterConfig config = flags.target.resolve_target().config;
  bench::RunPlan plan = flags.plan.make_plan(config);
  if (has_parent) plan.workload_name = flags.workload_name;
  plan.start_unix_ms = std::llround(flags.start_unix_s * 1000);
  plan.generators_per_site = std::max(plan.generators_per_site, 1U);
  if (flags.generator_index >= plan.generators_per_site) {
    throw std::runtime_error(fmt::format("--index is {}, but --generators-per-site is {}",
                                         flags.generator_index, plan.generators_per_site));
  }
  const SiteId site = config.get_site_id(flags.site);
  bench::check_writable(flags.output_file);
  bench::check_accounts_loaded({config, plan.make_workload(), plan.account_count},
                               flags.target.overwrite_policy);
  const auto handle_progress = [&](const bench::Progress& progress) {
    if (has_parent) return bench::append_progress(flags.progress_file, progress);
    std::cout << (progress.second == 1 ? bench::format_progress_header() : "")
              << bench::format_progress(plan, progress) << std::flush;
  };
  bench::write_generator_result(
      flags.output_file,
      bench::run_generator(config, plan, site, flags.generator_index, handle_progress, prefer_huge_pages));
}

// Merges the result files, and audits flags.slice unless flags.audit_files has the audits.
bench::RunOutcome merge_and_audit(const StepFlags& flags, const ClusterConfig& config) {
  bench::RunOutcome outcome{.plan = bench::read_generator_result(flags.result_files.front()).plan};
  if (!flags.audit_files.empty()) {
    outcome.measurements = bench::merge_generator_results(flags.result_files, config.sites.size(), nullptr);
    outcome.audit = bench::merge_slice_audits(flags.audit_files, outcome.plan.get_run_id());
    return outcome;
  }
  const Time start_time = read_monotonic_clock();
  const bench::AccountSet accounts(config, outcome.plan.make_workload(), outcome.plan.account_count,
                                   flags.slice);
  bench::Auditor auditor(accounts);
  for (const std::filesystem::path& file : flags.earlier_files) {
    const bench::GeneratorResult result = bench::read_generator_result(file);
    // So one pattern can name the files of all runs.
    if (result.plan.get_run_id() != outcome.plan.get_run_id()) auditor.add_earlier_ledger(result.ledger);
  }
  outcome.measurements = bench::merge_generator_results(flags.result_files, config.sites.size(), &auditor);
  outcome.audit = auditor.audit_run(outcome.plan);
  outcome.audit_seconds = bench::to_seconds(read_monotonic_clock() - start_time);
  return outcome;
}

void run_audit(const StepFlags& flags) {
  bench::check_writable(flags.output_file);
  const ClusterConfig config = flags.target.resolve_target().config;
  const bench::RunOutcome outcome = merge_and_audit(flags, config);
  bench::write_slice_audit(flags.output_file, {outcome.plan.get_run_id(), flags.slice, outcome.audit});
  std::cout << bench::format_audit(bench::summarize_run(config, outcome)["audit"]);
  if (!outcome.audit.has_passed()) throw std::runtime_error("the audit failed");
}

void run_merge(const StepFlags& flags) {
  flags.report.check_files();
  const ClusterConfig config = flags.target.resolve_target().config;
  flags.report.publish_summary(bench::summarize_run(config, merge_and_audit(flags, config)));
}

void add_slice_option(CLI::App& command, bench::AccountSlice& slice) {
  const auto parse_slice = [&slice](const std::string& text) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('/', 1));
    if (!absl::SimpleAtoi(parts.first, &slice.index) || !absl::SimpleAtoi(parts.second, &slice.count) ||
        slice.index >= slice.count) {
      throw CLI::ValidationError("--slice", "expected INDEX/COUNT with INDEX below COUNT, found " + text);
    }
  };
  command.add_option_function<std::string>("--slice", parse_slice, "Share of the accounts (default: 0/1)")
      ->type_name("INDEX/COUNT");
}

void add_result_options(CLI::App& command, StepFlags& flags) {
  command.add_option("RESULTS", flags.result_files, "The result files of all generators of one run")
      ->required();
  command.add_option("--earlier", flags.earlier_files, "The result files of the other runs since the load")
      ->type_name("FILE");
}

void add_generate_options(CLI::App& command, StepFlags& flags) {
  flags.plan.add_account_options(command);
  flags.plan.add_traffic_options(command);
  flags.target.add_overwrite_option(command);
  for (const char* name : {"--accounts", "--rate", "--seed"}) command.get_option(name)->required();
  command.add_option("--start-time", flags.start_unix_s, "Unix time at which all generators start")
      ->type_name("SECONDS")
      ->required()
      ->check(make_range_check(0, 1e10));
  command.add_option("--site", flags.site, "Site of this generator")->type_name("NAME")->required();
  command.add_option("--index", flags.generator_index, "Index of this generator at its site (default: 0)")
      ->type_name("N");
  command.add_option("--output", flags.output_file, "Result file to write")->type_name("FILE")->required();
  // For GeneratorProcess.
  command.add_option("--progress-file", flags.progress_file)->group("");
  command.add_option("--name", flags.workload_name)->group("");
}

}  // namespace

void add_bench_step_commands(CLI::App& bench_command) {
  const auto flags = std::make_shared<StepFlags>();
  const auto add_step = [&](const char* name, const char* description,
                            void (*run_step)(const StepFlags&)) -> CLI::App& {
    CLI::App& command = *bench_command.add_subcommand(name, description)->callback([=] { run_step(*flags); });
    flags->target.add_options(command);
    return command;
  };

  CLI::App& load = add_step("load", "Load the accounts, or a slice of them", run_load);
  flags->plan.add_account_options(load);
  load.get_option("--accounts")->required();
  add_slice_option(load, flags->slice);
  flags->target.add_overwrite_option(load);

  add_generate_options(add_step("generate", "Run one load generator and write its result file", run_generate),
                       *flags);

  CLI::App& audit = add_step("audit", "Audit a slice of the accounts against the result files", run_audit);
  add_result_options(audit, *flags);
  add_slice_option(audit, flags->slice);
  audit.add_option("--output", flags->output_file, "Audit file to write")->type_name("FILE")->required();

  CLI::App& merge = add_step("merge", "Merge the result files, audit the accounts and report", run_merge);
  add_result_options(merge, *flags);
  merge.add_option("--audits", flags->audit_files, "The audit files of all slices, instead of a new audit")
      ->type_name("FILE")
      ->excludes("--earlier");
  flags->report.add_options(merge);
}

}  // namespace tideline
