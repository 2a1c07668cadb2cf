// Reads and validates the cluster file.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "config/cluster_config.h"
#include "config/controller_table.h"
#include "config/protocol_table.h"
#include "config/table_reader.h"
#include "model/topology_change.h"

namespace tideline {
namespace {

using Names = TableReader::Names;

constexpr size_t kMaxNameBytes = 63;

const Names kRootKeys = {"format_version",
                         "cluster_id",
                         "shard_count",
                         "leader_site",
                         "tls_directory",
                         "max_datagram_bytes",
                         "resources",
                         "protocol",
                         "sites",
                         "nodes",
                         "shards",
                         "permitted_sites",
                         "controller",
                         "clients",
                         "revoked_serials",
                         "require_site_prefix",
                         "allow_all_without_grants"};
const Names kResourceKeys = {"worker_threads", "frontend_threads", "memory_budget", "log_retention"};
const Names kSiteKeys = {"name", "prefixes", "followers", "round_trips", "permitted_sites"};
const Names kNodeKeys = {"name",           "site",           "peer_address",    "peer_listen",
                         "client_address", "client_listen",  "metrics_address", "metrics_listen",
                         "data_directory", "peer_overrides", "dedicated",       "resources"};
const Names kShardKeys = {"id", "replicas"};

std::string quote_text(const std::string& text) { return '"' + absl::Utf8SafeCEscape(text) + '"'; }

std::string read_name(const TableReader& table, std::string_view key) {
  std::string name = table.get_string(key);
  if (const std::string error = find_name_error(name); !error.empty()) table.report_error(key, error);
  return name;
}

Names read_unique_names(const std::vector<TableReader>& tables) {
  Names names;
  for (const TableReader& table : tables) {
    std::string name = read_name(table, "name");
    if (std::ranges::count(names, name) > 0) table.report_error("name", "duplicate name " + quote_text(name));
    names.push_back(std::move(name));
  }
  return names;
}

Address read_address(const TableReader& table, const std::string& key) {
  const std::string text = table.get_string(key);
  const std::optional<Address> address = parse_address(text);
  if (!address) {
    table.report_error(
        key, quote_text(text) + " is not an address; expected HOST:PORT with a port from 1 to 65535");
  }
  return *address;
}

// Returns a name for the machine of the node in `table`.
std::string read_host(const TableReader& table) {
  const Address address = read_address(table, "peer_address");
  return address.is_loopback() ? "localhost" : address.host;
}

NodeResources read_resources(const TableReader& parent, const NodeResources& defaults) {
  const TableReader table = parent.get_table("resources", kResourceKeys);
  return {
      static_cast<int>(table.get_integer("worker_threads", 1, kMaxThreadCount, defaults.worker_threads)),
      static_cast<int>(table.get_integer("frontend_threads", 1, kMaxThreadCount, defaults.frontend_threads)),
      table.get_byte_count("memory_budget", kMinParsedMemoryBudgetBytes, kMaxResourceBytes,
                           defaults.memory_budget_bytes),
      table.get_byte_count("log_retention", kMinLogRetentionBytes, kMaxResourceBytes,
                           defaults.log_retention_bytes),
  };
}

class ConfigReader {
 public:
  ConfigReader(const toml::table& document, const std::filesystem::path& file)
      : root_(document, kRootKeys),
        base_directory_(std::filesystem::absolute(file).parent_path()),
        site_tables_(root_.get_tables("sites", kSiteKeys)),
        node_tables_(root_.get_tables("nodes", kNodeKeys)),
        site_names_(read_unique_names(site_tables_)),
        node_names_(read_unique_names(node_tables_)) {
    config_.file = std::filesystem::absolute(file);
  }

  ClusterConfig read_config() && {
    root_.get_integer("format_version", kConfigFormatVersion, kConfigFormatVersion, kConfigFormatVersion);
    config_.cluster_id = read_name(root_, "cluster_id");
    config_.shard_count =
        static_cast<int>(root_.get_integer("shard_count", 1, kMaxShardCount, config_.shard_count));
    if (root_.has_key("tls_directory")) config_.tls_directory = read_path(root_, "tls_directory");
    if (root_.has_key("max_datagram_bytes")) {
      config_.max_datagram_bytes =
          root_.get_integer("max_datagram_bytes", kMinDatagramBytes, kMaxDatagramBytes);
    }
    config_.protocol = read_protocol_table(root_);
    config_.access = read_access_rules(root_);
    config_.controller = read_controller_table(root_);
    read_sites();
    config_.permitted_sites = read_permitted_sites(root_);
    if (root_.has_key("leader_site")) config_.leader_site = root_.get_name_index("leader_site", site_names_);
    read_nodes();
    for (const TableReader& table : root_.get_tables("shards", kShardKeys)) read_placement(table);
    if (std::ssize(config_.shard_placements) < config_.shard_count) check_sites_have_nodes();
    return std::move(config_);
  }

 private:
  std::filesystem::path read_path(const TableReader& table, std::string_view key) const {
    const std::string text = table.get_string(key);
    if (text.empty() || text.find('\0') != std::string::npos) {
      table.report_error(key, quote_text(text) + " is not a path");
    }
    if (text.starts_with('~')) table.report_error(key, "'~' is not expanded; use an absolute path");
    const std::filesystem::path path = (base_directory_ / text).lexically_normal();
    return path.has_filename() ? path : path.parent_path();
  }

  void read_sites() {
    if (site_names_.size() < kReplicaCount) {
      root_.report_error("sites",
                         fmt::format("found {} sites; at least {} are required, one for each replica",
                                     site_names_.size(), kReplicaCount));
    }
    for (const std::string& name : site_names_) {
      config_.sites.push_back({.name = name, .round_trips = std::vector<Duration>(site_names_.size())});
    }
    for (SiteId site = 0; site < site_names_.size(); ++site) {
      read_prefixes(site);
      read_followers(site);
      read_round_trips(site);
      config_.sites[site].permitted_sites = read_permitted_sites(site_tables_[site]);
    }
  }

  Names read_permitted_sites(const TableReader& table) const {
    if (!table.has_key("permitted_sites")) return {};
    Names names = table.get_strings("permitted_sites");
    if (names == Names{std::string(kAllSites)}) return names;
    const std::vector<size_t> sites = table.get_name_indexes("permitted_sites", site_names_);
    if (const size_t count = std::set(sites.begin(), sites.end()).size(); count < kReplicaCount) {
      table.report_error("permitted_sites",
                         fmt::format("expected at least {} different sites, or [\"{}\"] for all; found {}",
                                     kReplicaCount, kAllSites, count));
    }
    return names;
  }

  void read_prefixes(SiteId site) {
    const TableReader& table = site_tables_[site];
    config_.sites[site].prefixes = table.get_strings("prefixes", Names{site_names_[site] + "/"});
    for (const std::string& prefix : config_.sites[site].prefixes) {
      claim_value(table, "prefixes", "prefix " + quote_text(prefix), "site " + site_names_[site]);
    }
  }

  void read_followers(SiteId site) {
    const TableReader& table = site_tables_[site];
    std::vector<size_t> followers = {(site + 1) % site_names_.size(), (site + 2) % site_names_.size()};
    if (table.has_key("followers")) followers = table.get_name_indexes("followers", site_names_);
    if (followers.size() != kReplicaCount - 1) {
      table.report_error("followers", fmt::format("expected 2 sites, found {}", followers.size()));
    }
    check_distinct_sites(table, "followers", {site, followers[0], followers[1]});
    std::ranges::copy(followers, config_.sites[site].followers.begin());
  }

  void read_round_trips(SiteId site) {
    Names other_sites = site_names_;
    other_sites.erase(other_sites.begin() + site);
    const TableReader table = site_tables_[site].get_table("round_trips", other_sites);
    for (SiteId other = 0; other < site_names_.size(); ++other) {
      const std::string& key = site_names_[other];
      if (!table.has_key(key)) continue;
      const Duration round_trip = table.get_duration(key, Duration::zero(), std::chrono::seconds(60));
      const Duration reverse = config_.sites[other].round_trips[site];
      if (reverse != Duration::zero() && reverse != round_trip) {
        table.report_error(key, fmt::format("differs from the round trip that site {} gives", key));
      }
      config_.sites[site].round_trips[other] = config_.sites[other].round_trips[site] = round_trip;
    }
  }

  void read_nodes() {
    if (node_names_.size() > kMaxNodeCount) {
      root_.report_error("nodes",
                         fmt::format("found {} nodes; the limit is {}", node_names_.size(), kMaxNodeCount));
    }
    const NodeResources defaults = read_resources(root_, {});
    for (const TableReader& table : node_tables_) config_.nodes.push_back(read_node(table, defaults));
  }

  // The default placement needs them.
  void check_sites_have_nodes() const {
    for (SiteId site = 0; site < site_names_.size(); ++site) {
      if (std::ranges::any_of(
              config_.nodes, [&](const NodeConfig& node) { return node.site == site && !node.is_dedicated; }))
        continue;
      site_tables_[site].report_error(
          "name", fmt::format("site {} has no node that is not dedicated", site_names_[site]));
    }
  }

  NodeConfig read_node(const TableReader& table, const NodeResources& defaults) {
    NodeConfig node;
    node.name = table.get_string("name");
    node.site = table.get_name_index("site", site_names_);
    node.peer = read_endpoint(table, "peer");
    node.client = read_endpoint(table, "client");
    if (table.has_key("metrics_address") || table.has_key("metrics_listen")) {
      node.metrics = read_endpoint(table, "metrics");
    }
    node.data_directory = read_path(table, "data_directory");
    claim_value(
        table, "data_directory",
        fmt::format("directory {} on host {}", node.data_directory.string(), node.peer.advertised.host),
        "node " + node.name);
    node.is_dedicated = table.get_boolean("dedicated", false);
    node.resources = read_resources(table, defaults);
    const TableReader overrides = table.get_table("peer_overrides", node_names_);
    for (NodeId peer = 0; peer < node_names_.size(); ++peer) {
      if (overrides.has_key(node_names_[peer]))
        node.peer_overrides[peer] = read_address(overrides, node_names_[peer]);
    }
    return node;
  }

  Endpoint read_endpoint(const TableReader& table, const std::string& service) {
    const std::string address_key = service + "_address";
    const std::string listen_key = service + "_listen";
    const Address address = read_address(table, address_key);
    if (address.is_wildcard()) {
      table.report_error(address_key,
                         fmt::format("others cannot connect to {}; give a reachable address here and "
                                     "the wildcard address in {}",
                                     address.to_string(), listen_key));
    }
    const std::string owner = fmt::format("{} of node {}", address_key, table.get_string("name"));
    // Nodes and commands connect to the peer and client addresses of all nodes, but only a local agent
    // scrapes a loopback metrics address, so each host may have the same one.
    if (service != "metrics" || !address.is_loopback())
      claim_value(table, address_key, "address " + address.to_string(), owner);
    if (address.is_loopback()) {
      claim_value(table, address_key,
                  fmt::format("address {} on host {}", address.to_string(), read_host(table)), owner);
    }
    return {table.has_key(listen_key) ? read_address(table, listen_key) : address, address};
  }

  void read_placement(const TableReader& table) {
    const auto shard = static_cast<ShardId>(table.get_integer("id", 0, config_.shard_count - 1));
    if (config_.shard_placements.contains(shard))
      table.report_error("id", fmt::format("duplicate shard {}", shard));
    const std::vector<size_t> replicas = table.get_name_indexes("replicas", node_names_);
    if (replicas.size() != kReplicaCount) {
      table.report_error("replicas",
                         fmt::format("expected {} nodes, found {}", kReplicaCount, replicas.size()));
    }
    std::vector<size_t> sites;
    for (const size_t node : replicas) sites.push_back(config_.nodes[node].site);
    check_distinct_sites(table, "replicas", sites);
    std::ranges::copy(replicas, config_.shard_placements[shard].begin());
  }

  void check_distinct_sites(const TableReader& table, std::string_view key,
                            const std::vector<size_t>& sites) const {
    for (const size_t site : sites) {
      if (std::ranges::count(sites, site) == 1) continue;
      table.report_error(key, fmt::format("two replicas of a shard would be at site {}", site_names_[site]));
    }
  }

  // Fails if `value`, such as "address 10.0.0.1:7400", already has an owner.
  void claim_value(const TableReader& table, std::string_view key, const std::string& value,
                   const std::string& owner) {
    const auto [entry, is_new] = value_owners_.emplace(value, owner);
    if (!is_new) table.report_error(key, fmt::format("duplicate {}, also used by {}", value, entry->second));
  }

  const TableReader root_;
  const std::filesystem::path base_directory_;
  const std::vector<TableReader> site_tables_;
  const std::vector<TableReader> node_tables_;
  const Names site_names_;
  const Names node_names_;
  std::map<std::string, std::string> value_owners_;
  ClusterConfig config_;
};

}  // namespace

// Names appear in file names, certificates and metric labels, so their alphabet is restricted.
std::string find_name_error(const std::string& name) {
  const bool has_valid_characters = std::ranges::all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  });
  if (has_valid_characters && !name.empty() && name.size() <= kMaxNameBytes && name[0] != '-') return {};
  return fmt::format(
      "{} is not a valid name; expected 1 to {} ASCII letters, digits, '_' or '-', not starting with '-'",
      quote_text(name), kMaxNameBytes);
}

ClusterConfig read_cluster_config(const std::filesystem::path& file) {
  return ConfigReader(read_toml_file(file), file).read_config();
}

ClusterConfig parse_cluster_config(std::string_view text, const std::filesystem::path& file) {
  return ConfigReader(parse_toml_text(text, file.string()), file).read_config();
}

}  // namespace tideline
