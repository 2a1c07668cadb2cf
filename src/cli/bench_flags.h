// The flags that several forms of `tideline bench` share. Each object must outlive the parsing.
#pragma once

#include <optional>
#include <string>

#include "bench/benchmark.h"
#include "cli/connection_flags.h"
#include "cli/number_flags.h"

namespace tideline {

// Defaults that suit the cores and the memory of this machine.
uint32_t choose_default_rate();
uint32_t choose_default_account_count(const bench::Workload& workload);

// The cluster under test, if it exists already.
struct BenchTargetFlags {
  ConnectionFlags connection;
  bench::OverwritePolicy overwrite_policy = bench::OverwritePolicy::kRefuse;

  // Registers --dir, --config and --tls-dir.
  void add_options(CLI::App& command);
  // Registers --overwrite-accounts.
  void add_overwrite_option(CLI::App& command);
  bench::Target resolve_target() const;
};

struct PlanFlags {
  std::string workload;
  std::optional<uint32_t> account_count;
  std::optional<uint32_t> rate;
  std::optional<double> duration_s;
  std::optional<double> warm_up_s;
  double timeout_s = 20;
  std::optional<uint64_t> seed;
  std::optional<std::string> request_ids;
  uint32_t generators_per_site = 0;
  uint32_t connections_per_site = 0;
  std::string fault_name;
  std::optional<ShardId> fault_shard;
  bool has_faulty_merchant = false;
  std::string fault_site;
  double fault_duration_s = 0;

  // Registers WORKLOAD and --accounts.
  void add_account_options(CLI::App& command);
  void add_traffic_options(CLI::App& command);
  // Returns a plan without a start time. Throws if the flags contradict each other or `config`.
  bench::RunPlan make_plan(const ClusterConfig& config) const;
};

struct ReportFlags {
  std::string json_file;
  std::string html_file;

  // Registers --json and --report.
  void add_options(CLI::App& command);
  // Throws if a file cannot be written.
  void check_files() const;
  // Prints `summary` and writes the files. Then throws if the audit failed.
  void publish_summary(const bench::Json& summary) const;
};

// load, generate, audit and merge, which split a run over machines.
void add_bench_step_commands(CLI::App& bench_command);

}  // namespace tideline
