// tideline chaos
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <memory>
#include <random>

#include "admin/topology_client.h"
#include "chaos/chaos_run.h"
#include "cli/commands.h"
#include "cli/local_cluster_flags.h"

namespace tideline {
namespace {

// Shorter than the longer faults.
constexpr Duration kRepairDelay = std::chrono::seconds(5);

// Each replica needs a part of the small memory budget.
constexpr size_t kMaxSplitCount = 20;

struct ChaosFlags {
  int duration_seconds = 60;
  int recovery_timeout_seconds = 90;
  chaos::LoadOptions load{.seed = std::random_device()()};
  bool has_fixed_placement = false;
  std::string config_file;
  LocalClusterOptions cluster;
};

chaos::ChaosOptions make_chaos_options(const ChaosFlags& flags) {
  const auto print_line = [start_time = std::chrono::steady_clock::now()](std::string_view line) {
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    fmt::print("{:8.2f} s  {}\n", elapsed.count(), line);
    std::fflush(stdout);
  };
  return {flags.load,
          std::chrono::seconds(flags.duration_seconds),
          std::chrono::seconds(flags.recovery_timeout_seconds),
          !flags.has_fixed_placement,
          kMaxSplitCount,
          print_line};
}

std::string format_counts(const auto& counts) {
  std::vector<std::string> texts;
  for (const auto& [name, count] : counts) texts.push_back(fmt::format("{} {}", name, count));
  return texts.empty() ? "none" : fmt::format("{}", fmt::join(texts, ", "));
}

// Quotes `argument` for a POSIX shell, unless it is a plain word.
std::string quote_argument(const std::string& argument) {
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains("-_./", character);
  };
  if (std::ranges::all_of(argument, is_plain)) return argument;
  return "'" + absl::StrReplaceAll(argument, {{"'", "'\\''"}}) + "'";
}

std::string format_replay_command(const CLI::App& command, const ChaosFlags& flags) {
  std::string text = fmt::format("tideline chaos --seed {}", flags.load.seed);
  std::vector<const CLI::App*> groups = command.get_subcommands(nullptr);
  groups.push_back(&command);
  for (const CLI::App* group : groups) {
    for (const CLI::Option* option : group->get_options()) {
      if (option->get_name() == "--seed") continue;
      for (const std::string& value : option->results())
        text += fmt::format(" {}={}", option->get_name(), quote_argument(value));
    }
  }
  return text;
}

chaos::ChaosResult run_on_temporary_cluster(const ChaosFlags& flags) {
  LocalClusterOptions options = chaos::apply_chaos_defaults(flags.cluster);
  if (!options.repair_delay && !flags.has_fixed_placement) options.repair_delay = kRepairDelay;
  const auto cluster = LocalCluster::start_temporary(options);
  try {
    return chaos::run_with_faults(*cluster, make_chaos_options(flags));
  } catch (const std::exception&) {
    fmt::print("server logs: {}\n", chaos::save_logs(*cluster).string());
    std::fflush(stdout);
    throw;
  }
}

void run_chaos_command(const CLI::App& command, const ChaosFlags& flags) {
  fmt::print("replay: {}\n", format_replay_command(command, flags));
  const chaos::ChaosResult result =
      flags.config_file.empty()
          ? run_on_temporary_cluster(flags)
          : chaos::run_without_faults(fetch_active_config(read_cluster_config(flags.config_file)),
                                      make_chaos_options(flags));
  fmt::print("faults:   {}\n", format_counts(result.fault_counts));
  fmt::print("servers:  {}\n", format_counts(result.server_counters));
  fmt::print("requests: {}\n", checker::format_statistics(result.statistics));
  if (flags.config_file.empty()) fmt::print("expired:  {} late sends\n", result.expired_send_count);
  fmt::print("passed: the history is valid and the replicas are equal\n");
}

}  // namespace

void add_chaos_command(CLI::App& app) {
  const auto flags = std::make_shared<ChaosFlags>();
  CLI::App* command =
      app.add_subcommand("chaos", "Run transactions under random faults, and check their history");
  command->add_option("--duration", flags->duration_seconds, "Seconds of load and faults")
      ->check(make_range_check(1, 86'400))
      ->capture_default_str();
  command->add_option("--seed", flags->load.seed,
                      "Selects the transactions and the faults (default: random)");
  command->add_option("--rate", flags->load.rate, "New transactions per second")
      ->check(make_range_check(1, 50'000))
      ->capture_default_str();
  command
      ->add_option("--recovery-timeout", flags->recovery_timeout_seconds,
                   "Seconds in which a healed cluster must recover")
      ->check(make_range_check(1, 86'400))
      ->capture_default_str();
  CLI::Option* config =
      command
          ->add_option("--config", flags->config_file,
                       "Use the running cluster of this file and inject no faults; the test data stays in it")
          ->check(CLI::ExistingFile);
  CLI::App* cluster_options = command->add_option_group("Temporary cluster");
  add_local_cluster_options(*cluster_options, flags->cluster);
  cluster_options->add_flag("--fixed-placement", flags->has_fixed_placement,
                            "Request no moves or splits, and neither drain, add nor remove nodes");
  for (CLI::Option* option : cluster_options->get_options()) {
    if (option != cluster_options->get_help_ptr()) option->excludes(config);
  }
  command->footer(
      "The temporary cluster of this command defaults to 10 shards, 2 workers, 256MiB of memory, 1MiB of "
      "log retention and a repair delay of 5s.");
  command->callback([command, flags] { run_chaos_command(*command, *flags); });
}

}  // namespace tideline
