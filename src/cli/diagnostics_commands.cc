// `tideline top` and `locate`.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "admin/admin_credentials.h"
#include "admin/cluster_rates.h"
#include "admin/text_table.h"
#include "cli/admin_clients.h"
#include "cli/commands.h"
#include "cli/connection_flags.h"
#include "cli/unit_flags.h"
#include "model/limits.h"

namespace tideline {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

constexpr Duration kMinSampleDuration = std::chrono::milliseconds(100);
constexpr Duration kMaxSampleDuration = std::chrono::minutes(1);
constexpr int kMaxRowCount = 1000;

struct TopFlags {
  ConnectionFlags connection;
  // Empty stands for all three.
  std::vector<std::string> groupings;
  Duration duration = std::chrono::seconds(2);
  uint32_t row_limit = 15;
  bool prints_json = false;
};

struct LocateFlags {
  ConnectionFlags connection;
  std::string partition;
  bool prints_json = false;
};

// One line of `top`. `keys` has the members that precede the rates.
struct LoadRow {
  Json keys;
  LoadRate rate;
};

// The result has a topology.
ClusterStatus collect_status(const ConnectionFlags& flags) {
  ClusterStatus status = make_admin_client(flags).collect_status();
  if (status.has_answer() && status.topology) return status;
  const NodeReport& node = status.nodes.front();
  throw std::runtime_error(fmt::format("no node reported the topology; {}: {}", node.address, node.error));
}

// Returns an empty name if the shard has no leader.
std::string get_leader_name(const ClusterStatus& status, ShardId shard) {
  return shard < status.shards.size() ? status.shards[shard].leader : "";
}

// As in `export`, a name that is not UTF-8 becomes the member partition_base64.
Json encode_partition(Json object) {
  if (!object.contains("partition")) return object;
  const auto name = object["partition"].get<std::string>();
  if (google::protobuf::internal::IsStructurallyValidUTF8(name)) return object;
  object.erase("partition");
  object["partition_base64"] = absl::Base64Escape(name);
  return object;
}

// Returns the `row_limit` entries of `rates` with the most transactions, in descending order.
std::vector<LoadRow> select_rows(const auto& rates, size_t row_limit, const auto& make_keys) {
  std::vector<LoadRow> rows;
  rows.reserve(rates.size());
  for (const auto& [key, rate] : rates) rows.push_back({make_keys(key), rate});
  std::ranges::stable_sort(rows, std::greater(),
                           [](const LoadRow& row) { return row.rate.transactions_per_second; });
  rows.resize(std::min(rows.size(), row_limit));
  return rows;
}

std::vector<LoadRow> list_rows(const ClusterRates& load, const ClusterStatus& status,
                               std::string_view grouping, size_t row_limit) {
  if (grouping == "partition") {
    return select_rows(load.partitions, row_limit, [&](const std::string& partition) {
      return Json{{"partition", partition}, {"shard", int{status.topology->find_shard(partition)}}};
    });
  }
  if (grouping == "shard") {
    return select_rows(load.shards, row_limit, [&](ShardId shard) {
      return Json{{"shard", int{shard}}, {"leader", get_leader_name(status, shard)}};
    });
  }
  return select_rows(load.clients, row_limit, [](const std::pair<std::string, std::string>& client) {
    return Json{{"client", client.first}, {"host", client.second}};
  });
}

Json add_rates(Json object, const LoadRate& rate) {
  object["transactions_per_second"] = std::round(rate.transactions_per_second * 100) / 100;
  object["writes_per_second"] = std::round(rate.writes_per_second * 100) / 100;
  return object;
}

std::string format_rate(double rate) { return fmt::format("{:.{}f}", rate, rate > 0 && rate < 10 ? 1 : 0); }

std::string format_load_table(const std::vector<LoadRow>& rows, const LoadRate& total) {
  std::vector<Row> table(1);
  for (const auto& key : rows[0].keys.items()) table[0].push_back(absl::AsciiStrToUpper(key.key()));
  table[0].insert(table[0].end(), {"TRANSACTIONS/S", "WRITES/S", "SHARE"});
  for (const auto& [keys, rate] : rows) {
    Row& row = table.emplace_back();
    for (const Json& key : keys) {
      const std::string text = key.is_string() ? key.get<std::string>() : key.dump();
      row.push_back(text.empty() ? "-" : text);
    }
    row.insert(row.end(),
               {format_rate(rate.transactions_per_second), format_rate(rate.writes_per_second),
                fmt::format("{:.1f}%", 100 * rate.transactions_per_second / total.transactions_per_second)});
  }
  return format_table(table, rows[0].keys.size());
}

void run_top(const TopFlags& flags) {
  if (flags.duration < kMinSampleDuration || flags.duration > kMaxSampleDuration) {
    throw std::runtime_error(fmt::format("--duration is {}; expected {} to {}",
                                         format_duration(flags.duration), format_duration(kMinSampleDuration),
                                         format_duration(kMaxSampleDuration)));
  }
  const ConnectionTarget target = flags.connection.resolve_target();
  const ClusterStatus status = collect_status(flags.connection);
  const ClusterRates load = sample_cluster_rates(
      status, make_admin_credentials(target.tls_directory, target.identity, target.get_access_rules()),
      flags.duration);
  Json document = add_rates({}, load.total);
  std::string text =
      fmt::format("{} transactions/s, of which {} write\n", format_rate(load.total.transactions_per_second),
                  format_rate(load.total.writes_per_second));
  for (const std::string& grouping :
       flags.groupings.empty() ? Row{"partition", "shard", "client"} : flags.groupings) {
    const std::vector<LoadRow> rows = list_rows(load, status, grouping, flags.row_limit);
    Json& entries = document[grouping + "s"] = Json::array();
    for (const LoadRow& row : rows) entries.push_back(add_rates(encode_partition(row.keys), row.rate));
    if (!rows.empty()) text += "\n" + format_load_table(rows, load.total);
  }
  document["errors"] = load.errors;
  for (const auto& [node_name, error] : load.errors)
    text += fmt::format("warning: the clients of {} are missing: {}\n", node_name, absl::CEscape(error));
  fmt::print("{}",
             flags.prints_json ? document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n" : text);
}

void run_locate(const LocateFlags& flags) {
  if (flags.partition.empty() || flags.partition.size() > kMaxPartitionBytes) {
    throw std::runtime_error(
        fmt::format("PARTITION has {} bytes; expected 1 to {}", flags.partition.size(), kMaxPartitionBytes));
  }
  const ClusterStatus status = collect_status(flags.connection);
  const Topology& topology = *status.topology;
  const ShardId shard = topology.find_shard(flags.partition);
  const Topology::Shard& placement = topology.shards[shard];
  const std::string& home_site = topology.sites[placement.home_site].name;
  const bool has_prefix = std::ranges::any_of(topology.routes, [&](const Topology::Route& route) {
    return flags.partition.starts_with(route.prefix);
  });
  const std::string leader = get_leader_name(status, shard);

  Json copies = Json::array();
  Row copy_names;
  for (const NodeId node_id : placement.list_holders()) {
    const Topology::Node& node = topology.nodes[node_id];
    const bool is_outgoing = topology.find_replica_index(shard, node_id) < 0;
    copies.push_back(
        {{"node", node.name}, {"site", topology.sites[node.site].name}, {"is_outgoing", is_outgoing}});
    copy_names.push_back(node.name + (is_outgoing ? " (outgoing)" : ""));
  }
  if (flags.prints_json) {
    const Json document = {{"partition", flags.partition}, {"shard", int{shard}}, {"home_site", home_site},
                           {"has_prefix", has_prefix},     {"leader", leader},    {"copies", copies}};
    fmt::print("{}\n", encode_partition(document).dump());
    return;
  }
  fmt::print("{}", format_table({{"partition", flags.partition},
                                 {"shard", fmt::to_string(int{shard})},
                                 {"home", home_site + (has_prefix ? "" : " (by hash: no prefix matches)")},
                                 {"leader", leader.empty() ? "none" : leader},
                                 {"copies", fmt::to_string(fmt::join(copy_names, ", "))}},
                                /*text_column_count=*/2));
}

CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& description, auto& flags) {
  CLI::App& command = *app.add_subcommand(name, description);
  flags.connection.add_cluster_options(command);
  command.add_flag("--json", flags.prints_json, "Print one line of JSON");
  return command;
}

}  // namespace

void add_diagnostics_commands(CLI::App& app) {
  const auto top_flags = std::make_shared<TopFlags>();
  CLI::App& top = add_command(
      app, "top", "List the partitions, shards and clients with the most transactions", *top_flags);
  top.add_option("--by", top_flags->groupings, "List only these; may be repeated")
      ->check(CLI::IsMember({"partition", "shard", "client"}));
  add_duration_option(top, "--duration", top_flags->duration, "How long to sample");
  top.add_option("--limit", top_flags->row_limit, "Rows of each list")
      ->check(make_range_check(1, kMaxRowCount))
      ->capture_default_str();
  top.callback([=] { run_top(*top_flags); });

  const auto locate_flags = std::make_shared<LocateFlags>();
  CLI::App& locate = add_command(
      app, "locate", "Print the shard of a partition, and its home, leader and copies", *locate_flags);
  locate.add_option("PARTITION", locate_flags->partition, "It need not have rows")->required();
  locate.callback([=] { run_locate(*locate_flags); });
}

}  // namespace tideline
