// The cluster file: sites, nodes, shards and settings. docs/reference/configuration.md has the TOML format.
#pragma once

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "config/access_rules.h"
#include "config/address.h"
#include "config/config_error.h"
#include "config/controller_options.h"
#include "config/machine_limits.h"
#include "model/topology.h"
#include "protocol/options.h"

namespace tideline {

constexpr int kConfigFormatVersion = 1;
constexpr int kMaxThreadCount = 256;
constexpr int kMinDatagramBytes = 1200;
constexpr int kMaxDatagramBytes = 65'000;
// Small payments alone take a node to 150 MiB, and the largest requests to 240.
constexpr uint64_t kMinMemoryBudgetBytes = uint64_t{256} << 20;
// Cluster files of earlier releases may have a budget down to this. Only that node refuses to start.
constexpr uint64_t kMinParsedMemoryBudgetBytes = uint64_t{64} << 20;
constexpr uint64_t kMinLogRetentionBytes = uint64_t{1} << 20;
constexpr uint64_t kMaxResourceBytes = uint64_t{1} << 50;

struct SiteConfig {
  std::string name;
  // Partitions with one of these prefixes are hashed over the shards whose home is this site.
  std::vector<std::string> prefixes;
  // The sites of the other two replicas of the shards that this site leads.
  std::array<SiteId, kReplicaCount - 1> followers{};
  // Indexed by SiteId, and symmetric. Zero within a site and where the file gives none. Only the link
  // emulator and the benchmark use it; servers measure their round trips.
  std::vector<Duration> round_trips;
  // Replaces ClusterConfig::permitted_sites for the shards whose home is this site, unless it is empty.
  std::vector<std::string> permitted_sites;
};

struct Endpoint {
  // The address that the node binds.
  Address listen;
  // The address that others connect to.
  Address advertised;
};

// Returns the default budget: at most 8 GiB, and a quarter of the memory remains for the kernel's buffers.
uint64_t choose_memory_budget(uint64_t usable_memory_bytes);

// The defaults suit a node that has its machine or its cgroup to itself. See journal/decisions/scale-out.md.
struct NodeResources {
  // With fewer, the busiest worker limits a node whose other cores are idle. Each costs time at light load.
  int worker_threads = std::clamp(count_cores() / 2, std::min(count_cores(), 8), kMaxThreadCount);
  int frontend_threads = std::clamp(count_cores() / 4, 1, kMaxThreadCount);
  uint64_t memory_budget_bytes = choose_memory_budget(get_usable_memory_bytes());
  // The log that a node keeps for followers that are behind. Beyond it they get a snapshot.
  uint64_t log_retention_bytes = uint64_t{2} << 30;

  bool operator==(const NodeResources&) const = default;
};

struct NodeConfig {
  std::string name;
  SiteId site = 0;
  Endpoint peer;
  // gRPC, for clients and administration.
  Endpoint client;
  // Prometheus metrics over HTTP, if any.
  std::optional<Endpoint> metrics;
  std::filesystem::path data_directory;
  // The addresses at which this node reaches certain peers, such as ports of the link emulator.
  std::map<NodeId, Address> peer_overrides;
  // The default placement skips this node, so it holds only explicitly placed shards.
  bool is_dedicated = false;
  NodeResources resources;
};

// Throws ConfigError if `node` cannot keep its memory budget, or if the kernel would kill or throttle it
// before it reached that.
void check_memory_budget(const NodeConfig& node, const CgroupLimits& limits);

struct ClusterConfig {
  std::string cluster_id;
  std::vector<SiteConfig> sites;
  std::vector<NodeConfig> nodes;
  int shard_count = 64;
  // Replicas of explicitly placed shards, the preferred leader first.
  std::map<ShardId, std::array<NodeId, kReplicaCount>> shard_placements;
  // Places the leaders of all other shards at this site. The partition-to-shard mapping is unaffected.
  std::optional<SiteId> leader_site;
  // Holds the certificates. Empty without TLS.
  std::filesystem::path tls_directory;
  // The largest UDP payload between nodes, if it differs from the transport's default.
  std::optional<size_t> max_datagram_bytes;
  ProtocolOptions protocol;
  ControllerOptions controller;
  // The names of the sites that a shard may use, or kAllSites. If it is empty, each shard keeps to the sites
  // of its first replicas.
  std::vector<std::string> permitted_sites;
  // Set by apply_topology. Its ids are then those of `sites` and `nodes`.
  std::optional<Topology> stored_topology;
  AccessRules access;
  // The absolute path from which it was read, if any.
  std::filesystem::path file;

  std::vector<std::string> get_site_names() const;
  std::vector<std::string> get_node_names() const;
  // These throw ConfigError, which lists the valid names, if `name` is unknown.
  SiteId get_site_id(std::string_view name) const;
  NodeId get_node_id(std::string_view name) const;

  std::vector<NodeId> get_site_nodes(SiteId site) const;
  // Returns the site whose prefixes map to `shard`.
  SiteId get_home_site(ShardId shard) const;
  Duration get_round_trip(SiteId from, SiteId to) const;
  // Returns the address that node `from` connects to in order to reach node `to`.
  const Address& get_peer_address(NodeId from, NodeId to) const;
  // Returns the name of the shared memory in which `node` records its syncs. It is the same for every data
  // directory of the node, and differs between nodes that can run on one machine at the same time.
  std::string get_local_witness_name(NodeId node) const;
  // Returns the advertised client addresses ("host:port") of the nodes of `site`, then those of the other
  // sites by increasing round trip. Dedicated nodes are omitted.
  std::vector<std::string> get_client_endpoints(SiteId site) const;
  // Returns the argument of permit_sites.
  std::map<std::string, std::vector<std::string>> list_permitted_sites() const;
  // Returns stored_topology, or else that of a new cluster with this file.
  Topology make_topology() const;
};

// Both throw ConfigError with the file, the line and the cause. Relative paths in the text are resolved
// against the directory of `file`.
ClusterConfig read_cluster_config(const std::filesystem::path& file);
ClusterConfig parse_cluster_config(std::string_view text, const std::filesystem::path& file);

// Returns TOML text that parse_cluster_config reads back to the same configuration.
std::string format_cluster_config(const ClusterConfig& config);

// Returns virginia, oregon, frankfurt, tokyo and singapore, with prefixes ("virginia/"), followers and round
// trips. Each round trip is multiplied by `round_trip_scale`.
std::vector<SiteConfig> make_default_sites(double round_trip_scale = 1.0);

// Returns an empty string if `name` is valid for a cluster, a site or a node, and otherwise the reason.
std::string find_name_error(const std::string& name);

// Returns 128 random bits in hexadecimal.
std::string generate_cluster_id();

// The names of the scheduling rules, which are those of the members.
const std::map<std::string, bool SchedulingRules::*>& get_scheduling_rule_names();

}  // namespace tideline
