#include "admin/status_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/move_status.h"
#include "admin/node_versions.h"
#include "admin/text_table.h"
#include "model/topology_change.h"

namespace tideline {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

constexpr int kStatusFormatVersion = 1;
constexpr size_t kMaxListedProblemCount = 16;
constexpr double kBytesPerMebibyte = 1 << 20;

double convert_to_milliseconds(uint64_t microseconds) { return static_cast<double>(microseconds) / 1000; }

std::string get_state_name(const NodeReport& node) {
  if (node.has_unresponsive_worker) return "unresponsive";
  if (node.is_inactive())
    return std::string(node.membership ? get_membership_name(*node.membership) : "unregistered");
  if (node.status && node.status->state() == v1::NodeStatus::SERVING && node.is_draining)
    return node.is_drained ? "drained" : "draining";
  return node.status ? absl::AsciiStrToLower(v1::NodeStatus::State_Name(node.status->state()))
                     : "unreachable";
}

Row make_node_row(const NodeReport& node) {
  Row row = {node.site, node.name, node.address, get_state_name(node)};
  if (!node.status) return row;
  uint64_t leader_count = 0;
  uint64_t lag_us = 0;
  uint64_t unconfirmed_count = 0;
  for (const v1::ReplicaStatus& replica : node.status->replicas()) {
    leader_count += replica.role() == v1::ReplicaStatus::LEADER ? 1 : 0;
    lag_us = std::max(lag_us, replica.replication_lag_us());
    unconfirmed_count += replica.unconfirmed_write_count();
  }
  row.push_back(fmt::format("{}/{}", leader_count, node.status->replicas_size()));
  for (const uint64_t value :
       {lag_us / 1000, unconfirmed_count, node.get_counter("commits"), node.get_counter("rollbacks")}) {
    row.push_back(fmt::to_string(value));
  }
  for (const uint64_t byte_count : {node.status->resident_memory_bytes(), node.status->disk_used_bytes()}) {
    row.push_back(fmt::format("{:.0f}", static_cast<double>(byte_count) / kBytesPerMebibyte));
  }
  row.push_back(node.status->version());
  row.push_back(format_cluster_versions(*node.status));
  return row;
}

Row make_shard_row(const ShardReport& shard) {
  const v1::ReplicaStatus& leader = shard.get_leader_status();
  Row row = {fmt::to_string(shard.shard), shard.leader.empty() ? "none" : shard.leader,
             shard.preferred_leader};
  for (const uint64_t value :
       {uint64_t{shard.term}, shard.durable_index, leader.replication_lag_us() / 1000,
        leader.unconfirmed_write_count(), leader.undecided_prepare_count(), shard.waiter_count}) {
    row.push_back(fmt::to_string(value));
  }
  return row;
}

std::string format_health(const ClusterStatus& status, bool is_healthy) {
  if (!status.has_answer()) {
    return "unknown: no node answered; if the cluster uses TLS, --tls-dir must have its admin certificate\n";
  }
  const auto led_count =
      std::ranges::count_if(status.shards, [](const auto& shard) { return !shard.leader.empty(); });
  const auto displaced_count = std::ranges::count_if(status.shards, [](const ShardReport& shard) {
    return !shard.leader.empty() && !shard.preferred_leader.empty() && shard.leader != shard.preferred_leader;
  });
  const std::string text = fmt::format("{}: {} of {} shards have a leader",
                                       is_healthy ? "healthy" : "degraded", led_count, status.shards.size());
  return text +
         (displaced_count > 0 ? fmt::format(", {} not on the preferred node\n", displaced_count) : "\n");
}

std::string format_list(std::string_view prefix, const std::vector<std::string>& items) {
  std::string text;
  for (size_t index = 0; index < std::min(items.size(), kMaxListedProblemCount); ++index) {
    text += fmt::format("{}{}\n", prefix, absl::CEscape(items[index]));
  }
  if (items.size() > kMaxListedProblemCount)
    text += fmt::format("{}and {} more\n", prefix, items.size() - kMaxListedProblemCount);
  return text;
}

std::string format_summary(const ClusterStatus& status) {
  const std::vector<std::string> problems = status.list_problems();
  return format_health(status, problems.empty()) + format_list("  ", problems) +
         format_list("  warning: ", status.list_warnings());
}

Json make_node_json(const NodeReport& node) {
  Json json = {
      {"name", node.name}, {"site", node.site}, {"address", node.address}, {"state", get_state_name(node)}};
  if (!node.status) {
    json["error"] = node.error;
    return json;
  }
  const v1::NodeStatus& status = *node.status;
  json["version"] = status.version();
  json["topology_version"] = node.topology_version;
  json["cluster_versions"] = status.cluster_version() == 0
                                 ? Json()
                                 : Json{{"active", status.cluster_version()},
                                        {"oldest", status.oldest_cluster_version()},
                                        {"newest", status.newest_cluster_version()}};
  json["outage"] = status.outage() == v1::NodeStatus::NO_OUTAGE
                       ? Json()
                       : Json(absl::AsciiStrToLower(v1::NodeStatus::Outage_Name(status.outage())));
  json["certificate_remaining_seconds"] =
      status.has_certificate_remaining_seconds() ? Json(status.certificate_remaining_seconds()) : Json();
  json["uptime_ms"] = status.uptime_us() / 1000;
  json["cpu_time_ms"] = status.cpu_time_us() / 1000;
  json["resident_memory_bytes"] = status.resident_memory_bytes();
  json["disk_used_bytes"] = status.disk_used_bytes();
  json["disk_available_bytes"] = status.disk_available_bytes();
  json["pending_send_count"] = status.pending_send_count();
  json["counters"] = std::map<std::string, uint64_t>(status.counters().begin(), status.counters().end());
  json["links"] = Json::array();
  for (const v1::LinkStatus& link : status.links()) {
    json["links"].push_back({{"node", link.node_name()},
                             {"is_connected", link.is_connected()},
                             {"round_trip_ms", convert_to_milliseconds(link.round_trip_us())}});
  }
  return json;
}

Json make_topology_json(const Topology& topology) {
  Json json = {{"version", topology.version}, {"cluster_version", topology.cluster_version}};
  for (const Topology::Node& node : topology.nodes) {
    json["nodes"].push_back({{"name", node.name},
                             {"site", topology.sites[node.site].name},
                             {"membership", get_membership_name(node.membership)},
                             {"is_draining", node.is_draining},
                             {"is_drained", node.is_drained}});
  }
  for (const Topology::Shard& shard : topology.shards) {
    Json entry = {{"home_site", topology.sites[shard.home_site].name}, {"is_pinned", shard.is_pinned}};
    for (const NodeId node : shard.replicas) entry["replicas"].push_back(topology.nodes[node].name);
    for (const SiteId site : shard.permitted_sites)
      entry["permitted_sites"].push_back(topology.sites[site].name);
    if (shard.permitted_sites.empty()) entry["permitted_sites"].push_back(kAllSites);
    json["shards"].push_back(std::move(entry));
  }
  return json;
}

Json make_shard_json(const ShardReport& shard) {
  Json replicas = Json::array();
  for (const auto& [node_name, replica] : shard.replicas) {
    replicas.push_back({{"node", node_name},
                        {"role", absl::AsciiStrToLower(v1::ReplicaStatus::Role_Name(replica.role()))},
                        {"last_index", replica.last_index()},
                        {"applied_index", replica.applied_index()},
                        {"impairment", replica.impairment() == v1::ReplicaStatus::NO_IMPAIRMENT
                                           ? Json()
                                           : Json(get_impairment_name(replica))},
                        {"is_recovering", replica.is_recovering()},
                        {"is_unverified", replica.is_unverified()},
                        {"has_history_conflict", replica.has_history_conflict()},
                        {"is_receiving_snapshot", replica.is_receiving_snapshot()}});
  }
  Json learners = Json::array();
  for (const ReplicaReport& learner : shard.learners) learners.push_back(learner.node_name);
  const v1::ReplicaStatus& leader = shard.get_leader_status();
  return {{"shard", shard.shard},
          {"leader", shard.leader.empty() ? Json() : Json(shard.leader)},
          {"preferred_leader", shard.preferred_leader.empty() ? Json() : Json(shard.preferred_leader)},
          {"term", shard.term},
          {"durable_index", shard.durable_index},
          {"is_blocking", shard.is_blocking()},
          {"replication_lag_ms", convert_to_milliseconds(leader.replication_lag_us())},
          {"stalled_ms", convert_to_milliseconds(shard.stalled_for.count())},
          {"unconfirmed_write_count", leader.unconfirmed_write_count()},
          {"undecided_prepare_count", leader.undecided_prepare_count()},
          {"waiter_count", shard.waiter_count},
          {"replicas", replicas},
          {"learners", learners}};
}

}  // namespace

std::string format_status_table(const ClusterStatus& status, bool lists_all_shards) {
  std::vector<Row> node_rows = {{"SITE", "NODE", "ADDRESS", "STATE", "LEADS", "LAG_MS", "UNCONFIRMED",
                                 "COMMITS", "ROLLBACKS", "RAM_MIB", "DISK_MIB", "RELEASE",
                                 "CLUSTER_VERSIONS"}};
  for (const NodeReport& node : status.nodes) node_rows.push_back(make_node_row(node));
  std::vector<Row> shard_rows = {
      {"SHARD", "LEADER", "PREFERRED", "TERM", "DURABLE", "LAG_MS", "UNCONFIRMED", "UNDECIDED", "WAITERS"}};
  for (const ShardReport& shard : status.shards) {
    if (lists_all_shards || (shard.is_blocking() && !shard.replicas.empty()))
      shard_rows.push_back(make_shard_row(shard));
  }
  std::string text = format_table(node_rows, /*text_column_count=*/4) + '\n';
  if (shard_rows.size() > 1) text += format_table(shard_rows, /*text_column_count=*/3) + '\n';
  return text + format_moves(status) + format_summary(status);
}

std::string format_status_json(const ClusterStatus& status) {
  const std::vector<std::string> problems = status.list_problems();
  Json json = {
      {"format_version", kStatusFormatVersion}, {"is_healthy", problems.empty()}, {"problems", problems},
      {"warnings", status.list_warnings()},     {"nodes", Json::array()},         {"shards", Json::array()}};
  for (const NodeReport& node : status.nodes) json["nodes"].push_back(make_node_json(node));
  for (const ShardReport& shard : status.shards) json["shards"].push_back(make_shard_json(shard));
  json["moves"] = make_moves_json(status);
  json["topology"] = status.topology ? make_topology_json(*status.topology) : Json();
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace tideline
