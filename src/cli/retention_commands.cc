// `tideline retention set`, `retention show` and `purge`.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "archive/clock_text.h"
#include "base/clock.h"
#include "cli/admin_clients.h"
#include "cli/commands.h"
#include "cli/shell_quoting.h"
#include "cli/standard_streams.h"
#include "cli/unit_flags.h"

namespace tideline {
namespace {

using archive::format_clock;

constexpr std::string_view kForever = "forever";
// Restarts of leaders cause shorter delays of the expiry, which pass by themselves.
constexpr std::chrono::minutes kMinReportedDelay(1);
constexpr std::chrono::minutes kMaxCurrentTimeLead(1);

struct RetentionFlags {
  ConnectionFlags connection;
  Duration timeout = std::chrono::seconds(30);
  std::optional<uint64_t> request_id_duration_us;
  std::optional<uint64_t> result_duration_us;
  std::vector<HistoryPolicy> history;
  std::string current_time;
  bool includes_plain_items = false;
  bool is_confirmed = false;
  bool prints_json = false;
  bool returns_early = false;
  Duration purge_timeout = std::chrono::hours(24);
};

// Returns 0 for forever.
uint64_t parse_retention(const std::string& option_name, const std::string& text) {
  if (text == kForever) return 0;
  const std::optional<Duration> duration = parse_duration(text);
  if (!duration || *duration < std::chrono::seconds(1) || *duration > kMaxFlagDuration)
    throw CLI::ValidationError(option_name, "expected forever, or from 1s to 100 years, such as 30d; found " +
                                                text + explain_duration_error(text));
  return duration->count();
}

HistoryPolicy parse_history(const std::string& text) {
  const size_t separator_index = text.rfind('=');
  // An empty prefix, such as an unset shell variable, would expire queues too.
  if (separator_index == std::string::npos || separator_index == 0)
    throw CLI::ValidationError("--history", "expected PREFIX=DURATION, such as history/=400d; found " + text);
  return {text.substr(0, separator_index), parse_retention("--history", text.substr(separator_index + 1))};
}

std::string format_retention(uint64_t duration_us) {
  const Duration duration(duration_us);
  if (duration_us == 0) return std::string(kForever);
  if (duration % std::chrono::days(1) != Duration::zero()) return format_duration(duration);
  return fmt::format("{}d", duration / std::chrono::days(1));
}

// One kind of data.
struct RetentionLine {
  std::string name;
  std::optional<std::string> prefix;
  uint64_t duration_us = 0;
  uint64_t horizon_clock = 0;

  std::string format_label() const { return prefix ? name + " " + quote_argument(*prefix) : name; }
};

std::vector<RetentionLine> list_lines(const RetentionPolicy& policy, Horizons horizons) {
  std::vector<RetentionLine> lines = {
      {"request-ids", {}, policy.request_id_duration_us, horizons.request_ids.clock},
      {"results",
       {},
       policy.get_effective_result_duration(),
       std::max(horizons.results.clock, horizons.request_ids.clock)}};
  for (const HistoryPolicy& history : policy.history) horizons.get_history_horizon(history.prefix);
  for (const auto& [prefix, horizon] : horizons.history) {
    const auto history = std::ranges::find(policy.history, prefix, &HistoryPolicy::prefix);
    lines.push_back(
        {"history", prefix, history == policy.history.end() ? 0 : history->duration_us, horizon.clock});
  }
  return lines;
}

void print_text(const ClusterRetention& cluster) {
  for (const RetentionLine& line : list_lines(cluster.settings.policy, cluster.horizons)) {
    fmt::print("{}: {}{}\n", line.format_label(), format_retention(line.duration_us),
               line.horizon_clock == 0 ? "" : ", expired before " + format_clock(line.horizon_clock));
  }
  const auto delay =
      std::chrono::floor<std::chrono::minutes>(read_wall_clock() - Duration(cluster.trusted_clock));
  if (cluster.trusted_clock != 0 && delay >= kMinReportedDelay) {
    fmt::print(
        "expiry is {} behind this machine's clock. If an outage is the cause, and no wrong clock, skip the "
        "delay with "
        "retention set --current-time\n",
        format_duration(delay));
  }
  const auto print_request = [](std::string_view name, uint64_t requested_clock, uint64_t purged_clock) {
    if (requested_clock == 0) return;
    fmt::print("last {}: {}, {}\n", name, format_clock(requested_clock),
               purged_clock >= requested_clock ? "complete" : "in progress");
  };
  print_request("purge", cluster.settings.purge_clock, cluster.purged_scope.write_clock);
  const uint64_t erased_clock = cluster.purged_scope.get_erasure_clock();
  print_request("erasure", cluster.settings.erasure_clock, erased_clock);
  if (erased_clock != 0) fmt::print("erasures are complete up to {}\n", format_clock(erased_clock));
  if (cluster.untimed_write_age)
    fmt::print("last write without a request time: {}s ago\n",
               *cluster.untimed_write_age / std::chrono::seconds(1));
  if (const std::string error = find_plain_item_error(cluster, cluster.settings.policy); !error.empty())
    fmt::print("{}\n", error);
  for (const std::string& error : cluster.node_errors) fmt::print("{}\n", error);
}

void print_json(const ClusterRetention& cluster) {
  nlohmann::json retentions = nlohmann::json::array();
  for (const RetentionLine& line : list_lines(cluster.settings.policy, cluster.horizons)) {
    retentions.push_back(
        {{"data", line.name}, {"duration_us", line.duration_us}, {"horizon_us", line.horizon_clock}});
    if (line.prefix) retentions.back()["prefix"] = *line.prefix;
  }
  nlohmann::json output = {{"retentions", retentions},
                           {"last_purge_us", cluster.settings.purge_clock},
                           {"purged_until_us", cluster.purged_scope.write_clock},
                           {"last_erasure_us", cluster.settings.erasure_clock},
                           {"erased_until_us", cluster.purged_scope.get_erasure_clock()},
                           {"node_errors", cluster.node_errors}};
  if (const std::string error = find_plain_item_error(cluster, cluster.settings.policy); !error.empty())
    output["history_error"] = error;
  if (cluster.untimed_write_age) output["untimed_write_age_us"] = cluster.untimed_write_age->count();
  fmt::print("{}\n", output.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

void run_show(const RetentionFlags& flags) {
  const ClusterRetention cluster = make_retention_client(flags.connection).fetch_retention(flags.timeout);
  flags.prints_json ? print_json(cluster) : print_text(cluster);
}

RetentionPolicy apply_flags(const RetentionFlags& flags, RetentionPolicy policy) {
  policy.request_id_duration_us = flags.request_id_duration_us.value_or(policy.request_id_duration_us);
  policy.result_duration_us = flags.result_duration_us.value_or(policy.result_duration_us);
  for (const HistoryPolicy& history : flags.history) {
    std::erase_if(policy.history, [&](const HistoryPolicy& other) { return other.prefix == history.prefix; });
    if (history.duration_us != 0)
      policy.history.push_back({history.prefix, history.duration_us, flags.includes_plain_items});
  }
  // A policy has no entry for `forever`, so find_policy_error cannot see this conflict.
  for (const HistoryPolicy& history : flags.history) {
    if (const std::string error = find_nesting_error(policy, history); !error.empty())
      throw std::runtime_error(error);
  }
  return policy;
}

void run_set(const RetentionFlags& flags) {
  if (!flags.request_id_duration_us && !flags.result_duration_us && flags.history.empty() &&
      flags.current_time.empty())
    throw std::runtime_error("pass at least one of --request-ids, --results, --history and --current-time");
  const uint64_t confirmed_clock =
      flags.current_time.empty() ? 0 : archive::parse_instant(flags.current_time);
  const RetentionClient client = make_retention_client(flags.connection);
  const ClusterRetention current = client.fetch_retention(flags.timeout);
  // The shards would trust a later jump of the clocks up to that time.
  if (Duration(confirmed_clock) > Duration(current.clock) + kMaxCurrentTimeLead) {
    throw std::runtime_error(fmt::format("--current-time {} is ahead of the cluster's time {}",
                                         flags.current_time, format_clock(current.clock)));
  }
  const RetentionPolicy policy = apply_flags(flags, current.settings.policy);
  if (flags.is_confirmed) {
    client.set_policy(current, policy, flags.timeout, confirmed_clock);
    return print_text(client.fetch_retention(flags.timeout));
  }
  check_policy_change(current, policy);
  const uint64_t clock = current.trusted_clock == 0
                             ? current.clock
                             : std::min(current.clock, std::max(current.trusted_clock, confirmed_clock));
  for (const RetentionLine& line : list_lines(policy, current.horizons)) {
    const uint64_t horizon_clock = clock - std::min(clock, line.duration_us);
    fmt::print("{}: {}{}\n", line.format_label(), format_retention(line.duration_us),
               line.duration_us == 0 ? "" : ", would expire before " + format_clock(horizon_clock));
  }
  flush_standard_output();
  throw std::runtime_error(
      "nothing was changed. Expired data cannot be recovered; to set this, add --confirm");
}

void run_purge(const RetentionFlags& flags) {
  const RetentionClient client = make_retention_client(flags.connection);
  const uint64_t clock = client.fetch_retention(flags.timeout).clock;
  client.update_settings({.purge_clock = clock}, flags.timeout);
  fmt::print("purging what was deleted or had expired by {}\n", format_clock(clock));
  if (flags.returns_early) return;
  flush_standard_output();
  client.wait_until_purged({.write_clock = clock}, flags.purge_timeout);
  fmt::print("all replicas are purged\n");
}

void add_retention_option(CLI::App& command, const std::string& name, std::optional<uint64_t>& duration_us,
                          const std::string& description) {
  const auto set_duration = [name, &duration_us](const std::string& text) {
    duration_us = parse_retention(name, text);
  };
  command.add_option_function<std::string>(name, set_duration, description)->type_name("DURATION");
}

}  // namespace

void add_retention_commands(CLI::App& app) {
  auto flags = std::make_shared<RetentionFlags>();
  CLI::App& retention =
      *app.add_subcommand("retention", "Show or set how long data is kept")->require_subcommand(1);

  CLI::App& show =
      *retention.add_subcommand("show", "Show what has expired, and the state of purges and erasures");
  show.add_flag("--json", flags->prints_json, "Print one line of JSON");
  show.callback([=] { run_show(*flags); });

  CLI::App& set = *retention.add_subcommand("set", "Change the named retentions; a duration may be forever");
  add_retention_option(set, "--request-ids", flags->request_id_duration_us,
                       "How long a request can be resent");
  add_retention_option(set, "--results", flags->result_duration_us,
                       "How long a resend or a look-up returns the values that the request read");
  const auto set_history = [flags = flags.get()](const std::vector<std::string>& texts) {
    std::ranges::transform(texts, std::back_inserter(flags->history), parse_history);
  };
  set.add_option_function<std::vector<std::string>>("--history", set_history,
                                                    "How long the stamped items with this prefix are kept")
      ->type_name("PREFIX=DURATION")
      ->allow_extra_args(false);
  set.add_flag("--include-plain-items", flags->includes_plain_items,
               "With --history: existing items that end like a stamp expire, whichever operation wrote them")
      ->needs("--history");
  set.add_option("--current-time", flags->current_time,
                 "The time of day in RFC 3339, from a clock that you have checked. After an outage, expiry "
                 "skips ahead to it, except for the history and results from before the outage")
      ->type_name("TIME");
  set.add_flag("--confirm", flags->is_confirmed, "Set it; without this flag, only print what would expire");
  set.callback([=] { run_set(*flags); });

  for (CLI::App* command : {&show, &set}) {
    flags->connection.add_options(*command);
    add_duration_option(*command, "--timeout", flags->timeout, "How long to wait");
  }

  CLI::App& purge =
      *app.add_subcommand("purge", "Remove deleted and expired data from the files of all nodes");
  flags->connection.add_options(purge);
  purge.add_flag("--no-wait", flags->returns_early, "Return once the purge has been requested");
  add_duration_option(purge, "--timeout", flags->purge_timeout, "How long to wait for its end");
  purge.callback([=] { run_purge(*flags); });
}

}  // namespace tideline
