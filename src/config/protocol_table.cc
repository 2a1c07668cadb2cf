#include "config/protocol_table.h"

#include <fmt/core.h>

#include "config/cluster_config.h"
#include "config/units.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

template <typename T>
struct Option {
  const char* key;
  T ProtocolOptions::*member;
  T min;
  T max;
};

constexpr Option<Duration> kDurationOptions[] = {
    {"epoch_interval", &ProtocolOptions::epoch_interval, 50us, 1s},
    {"heartbeat_interval", &ProtocolOptions::heartbeat_interval, 1ms, 1min},
    {"election_timeout", &ProtocolOptions::election_timeout, 10ms, 10min},
    {"leader_probation", &ProtocolOptions::leader_probation, 10ms, 1h},
    {"lock_timeout", &ProtocolOptions::lock_timeout, 10ms, 1h},
    {"send_timeout", &ProtocolOptions::send_timeout, 10ms, 1h},
    {"slow_request_threshold", &ProtocolOptions::slow_request_threshold, 10ms, 1h},
};
constexpr Option<uint64_t> kCountOptions[] = {
    {"attempt_expiry_epochs", &ProtocolOptions::attempt_expiry_epochs, 100, 100'000'000},
};
constexpr size_t kMaxBufferBytes = size_t{64} << 30;
constexpr Option<size_t> kByteOptions[] = {
    {"max_unconfirmed_bytes", &ProtocolOptions::max_unconfirmed_bytes, 4096, kMaxBufferBytes},
    {"max_cached_epoch_bytes", &ProtocolOptions::max_cached_epoch_bytes, 0, kMaxBufferBytes},
    {"max_in_flight_bytes", &ProtocolOptions::max_in_flight_bytes, 4096, kMaxBufferBytes},
};

TableReader::Names get_protocol_keys() {
  TableReader::Names keys = {"scheduling"};
  for (const auto& option : kDurationOptions) keys.emplace_back(option.key);
  for (const auto& option : kCountOptions) keys.emplace_back(option.key);
  for (const auto& option : kByteOptions) keys.emplace_back(option.key);
  return keys;
}

SchedulingRules read_scheduling_table(const TableReader& protocol) {
  TableReader::Names keys;
  for (const auto& [name, member] : get_scheduling_rule_names()) keys.push_back(name);
  const TableReader table = protocol.get_table("scheduling", keys);
  SchedulingRules rules;
  for (const auto& [name, member] : get_scheduling_rule_names()) {
    rules.*member = table.get_boolean(name, rules.*member);
  }
  return rules;
}

}  // namespace

const std::map<std::string, bool SchedulingRules::*>& get_scheduling_rule_names() {
  static const std::map<std::string, bool SchedulingRules::*> kNames = {
      {"nearest_origin", &SchedulingRules::nearest_origin},
      {"hot_decider", &SchedulingRules::hot_decider},
      {"drain", &SchedulingRules::drain},
      {"early_provisional", &SchedulingRules::early_provisional},
      {"durable_votes", &SchedulingRules::durable_votes},
      {"lag_isolation", &SchedulingRules::lag_isolation},
  };
  return kNames;
}

ProtocolOptions read_protocol_table(const TableReader& root) {
  const TableReader table = root.get_table("protocol", get_protocol_keys());
  ProtocolOptions options;
  options.scheduling = read_scheduling_table(table);
  for (const auto& [key, member, min, max] : kDurationOptions) {
    options.*member = table.get_duration(key, min, max, options.*member);
  }
  for (const auto& [key, member, min, max] : kCountOptions) {
    options.*member = table.get_integer(key, min, max, options.*member);
  }
  for (const auto& [key, member, min, max] : kByteOptions) {
    options.*member = table.get_byte_count(key, min, max, options.*member);
  }
  if (options.election_timeout < 2 * options.heartbeat_interval) {
    table.report_error(
        table.has_key("election_timeout") ? "election_timeout" : "heartbeat_interval",
        fmt::format("election_timeout ({}) must be at least twice heartbeat_interval ({})",
                    format_duration(options.election_timeout), format_duration(options.heartbeat_interval)));
  }
  return options;
}

void check_protocol_options(const ProtocolOptions& options) {
  const toml::table document = parse_toml_text(format_protocol_table(options), "<options>");
  read_protocol_table(TableReader(document, {"protocol"}));
}

std::string format_protocol_table(const ProtocolOptions& options) {
  const ProtocolOptions defaults;
  std::string lines;
  for (const auto& [key, member, min, max] : kDurationOptions) {
    if (options.*member == defaults.*member) continue;
    lines += fmt::format("{} = \"{}\"\n", key, format_duration(options.*member));
  }
  for (const auto& [key, member, min, max] : kCountOptions) {
    if (options.*member != defaults.*member) lines += fmt::format("{} = {}\n", key, options.*member);
  }
  for (const auto& [key, member, min, max] : kByteOptions) {
    if (options.*member == defaults.*member) continue;
    lines += fmt::format("{} = \"{}\"\n", key, format_byte_count(options.*member));
  }
  for (const auto& [name, member] : get_scheduling_rule_names()) {
    if (options.scheduling.*member == defaults.scheduling.*member) continue;
    lines += fmt::format("scheduling.{} = {}\n", name, options.scheduling.*member);
  }
  return lines.empty() ? "" : "\n[protocol]\n" + lines;
}

}  // namespace tideline
