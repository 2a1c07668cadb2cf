// `tideline archive status`, `verify` and `prune`.
#include <nlohmann/json.hpp>

#include "archive/clock_text.h"
#include "archive/format/base_checks.h"
#include "archive/maintenance/failure_reports.h"
#include "archive/maintenance/instant_age.h"
#include "archive/maintenance/prune.h"
#include "archive/maintenance/verify.h"
#include "cli/archive_flags.h"
#include "cli/commands.h"
#include "cli/unit_flags.h"

namespace tideline {
namespace {

using archive::Archive;
using archive::Catalog;
using archive::ClockInterval;
using archive::format_clock;

// An alert must not wait long for its answer.
constexpr Duration kStatusRetryTimeout = std::chrono::seconds(10);

struct MaintenanceFlags {
  ArchiveFlags archive;
  bool prints_json = false;
  std::optional<Duration> max_age;
  bool lists_whole_log = false;
  bool is_deep = false;
  Duration keep_period{0};
};

struct ArchiveStatus {
  std::string cluster_id;
  size_t shard_count = 0;
  std::vector<ClockInterval> intervals;
  std::vector<uint64_t> backup_clocks;
  // Of the newest restorable instant. None also if the clocks do not tell it.
  std::optional<Duration> age;
  // Earlier ones, which only the summary of a prune has shown to be restorable.
  std::vector<ClockInterval> unchecked_intervals;
  // Unreadable bases, and tasks of the archivers that keep failing.
  std::vector<std::string> problems;
};

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

void print_status_json(const ArchiveStatus& status) {
  using Json = nlohmann::ordered_json;
  const auto format_intervals = [](const std::vector<ClockInterval>& intervals) {
    Json list = Json::array();
    for (const ClockInterval& interval : intervals)
      list.push_back(
          {{"first", format_clock(interval.first_clock)}, {"last", format_clock(interval.last_clock)}});
    return list;
  };
  Json json = {{"cluster_id", status.cluster_id},
               {"shard_count", status.shard_count},
               {"age_seconds", status.age ? Json(to_seconds(*status.age)) : Json()},
               {"restorable", format_intervals(status.intervals)},
               {"unchecked", format_intervals(status.unchecked_intervals)},
               {"backups", Json::array()},
               {"problems", status.problems}};
  for (const uint64_t clock : status.backup_clocks) json["backups"].push_back(format_clock(clock));
  fmt::print("{}\n", json.dump(-1, ' ', false, Json::error_handler_t::replace));
}

void print_status_text(const ArchiveStatus& status) {
  fmt::print("cluster     {} ({} shards)\n", status.cluster_id, status.shard_count);
  for (const uint64_t clock : status.backup_clocks) fmt::print("backup      {}\n", format_clock(clock));
  uint64_t gap_start = 0;
  const auto print_intervals = [&](std::string_view label, const std::vector<ClockInterval>& intervals) {
    for (const ClockInterval& interval : intervals) {
      if (gap_start != 0 && gap_start < interval.first_clock)
        fmt::print("gap         {} to {}\n", format_clock(gap_start), format_clock(interval.first_clock - 1));
      fmt::print("{:<12}{} to {}\n", label, format_clock(interval.first_clock),
                 format_clock(interval.last_clock));
      gap_start = interval.last_clock + 1;
    }
  };
  print_intervals("unchecked", status.unchecked_intervals);
  print_intervals("restorable", status.intervals);
  if (!status.unchecked_intervals.empty())
    fmt::print(
        "unchecked instants are archived, but their objects may have gone offline; --full lists them\n");
  for (const std::string& problem : status.problems) fmt::print("problem     {}\n", problem);
  if (status.age) fmt::print("the newest restorable instant is {:.1f} s old\n", to_seconds(*status.age));
}

// Only the instants after the bases of the newest one stay restorable, unless all logs were listed.
void separate_unchecked_instants(const Catalog& catalog, ArchiveStatus& status) {
  if (status.intervals.empty() ||
      std::ranges::none_of(catalog.shards, &archive::ShardCatalog::has_skipped_logs))
    return;
  ClockInterval interval = status.intervals.back();
  for (const archive::RestoreSource& source : catalog.select_bases(interval.last_clock))
    interval.first_clock = std::max(interval.first_clock, source.base.clock + 1);
  std::vector<ClockInterval>& unchecked = status.unchecked_intervals =
      std::exchange(status.intervals, {interval});
  unchecked.back().last_clock = interval.first_clock - 1;
  if (unchecked.back().first_clock == interval.first_clock) unchecked.pop_back();
}

void run_status(const MaintenanceFlags& flags) {
  const Archive archive(flags.archive.resolve_location({.retry_timeout = kStatusRetryTimeout}));
  // The time that the lists take must not count as the archive's age.
  const Duration start_time = read_wall_clock();
  Catalog catalog = flags.lists_whole_log ? Catalog::from_current_summary(archive)
                                          : Catalog::from_archive(archive, read_log_summary(archive));
  ArchiveStatus status{archive.get_cluster_id(), catalog.shards.size(), catalog.list_restorable_intervals(),
                       catalog.backup_clocks};
  for (uint64_t clock = 0; !status.intervals.empty() && status.intervals.back().last_clock != clock;) {
    clock = status.intervals.back().last_clock;
    std::ranges::move(check_instant_objects(archive, catalog, clock), std::back_inserter(status.problems));
    status.intervals = catalog.list_restorable_intervals();
  }
  // Only a list shows the storage class of an object.
  if (!flags.lists_whole_log && archive.get_store().has_storage_classes())
    separate_unchecked_instants(catalog, status);
  std::ranges::move(read_failure_reports(archive, start_time), std::back_inserter(status.problems));
  if (!status.intervals.empty()) {
    if (const auto time =
            estimate_newest_time(catalog, status.intervals.back().last_clock, read_wall_clock()))
      status.age = std::max(start_time - *time, Duration(0));
  }
  flags.prints_json ? print_status_json(status) : print_status_text(status);
  std::fflush(stdout);
  // It throws if a restore without --at would.
  if (const auto warning = select_newest_instant(archive, catalog).warning)
    fmt::print(stderr, "{}\n", *warning);
  if (!flags.max_age) return;
  if (!status.age)
    throw std::runtime_error(
        "the age of the newest restorable instant is unknown, because the clocks of the cluster and of the "
        "archive's storage are both ahead of this machine's");
  if (status.age > flags.max_age)
    throw std::runtime_error("the newest restorable instant is older than " +
                             format_duration(*flags.max_age));
  if (!status.problems.empty()) throw std::runtime_error(status.problems.front());
}

void run_verify(const MaintenanceFlags& flags) {
  const Archive archive(flags.archive.resolve_location());
  const auto scratch_directory =
      flags.is_deep ? std::optional(std::filesystem::temp_directory_path()) : std::nullopt;
  const archive::VerifyResult result =
      verify_archive(archive, Catalog::from_archive(archive), scratch_directory);
  for (const std::string& problem : result.problems) fmt::print("{}\n", problem);
  if (flags.is_deep) fmt::print("bases compared with a replay: {}\n", result.compared_base_count);
  fmt::print("objects checked: {}, problems: {}\n", result.object_count, result.problems.size());
  if (!result.problems.empty()) throw CLI::RuntimeError(1);
}

void run_prune(const MaintenanceFlags& flags) {
  Archive archive(flags.archive.resolve_location());
  const archive::PruneResult result =
      prune_archive(archive, {.keep_period = flags.keep_period, .shows_progress = true});
  fmt::print("objects deleted: {}\n", result.removed_object_count);
  if (result.unused_table_count > 0)
    fmt::print("unused tables, which a prune deletes a day from now: {}\n", result.unused_table_count);
}

}  // namespace

void add_archive_commands(CLI::App& app) {
  auto flags = std::make_shared<MaintenanceFlags>();
  CLI::App& parent =
      *app.add_subcommand("archive", "Inspect, verify or prune an archive of backups")->require_subcommand(1);
  const auto add_command = [&](const std::string& name, const std::string& description,
                               void (*run)(const MaintenanceFlags&)) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description)->callback([=] { run(*flags); });
    flags->archive.add_options(command, "URL")->required();
    return command;
  };

  CLI::App& status = add_command(
      "status", "List the restorable instants; exit 1 if the newest backup is incomplete", run_status);
  status.add_flag("--json", flags->prints_json, "Print one line of JSON");
  status.add_flag("--full", flags->lists_whole_log,
                  "List every log object, which takes long in a large archive");
  add_duration_option(
      status, "--max-age", [=](Duration value) { flags->max_age = value; },
      "Also exit 1 if the newest instant is older than this, or if there is a problem");
  add_command("verify", "Read and check every object; exit 1 if one is damaged or missing", run_verify)
      .add_flag("--deep", flags->is_deep,
                "Also replay the log between bases, in TMPDIR, and compare the rows");
  CLI::App& prune = add_command("prune", "Delete what only old instants need", run_prune);
  add_duration_option(prune, "--keep", flags->keep_period,
                      "Keep the instants of this period before the newest one")
      ->required();
}

}  // namespace tideline
