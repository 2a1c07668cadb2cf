#include "server/topology/node_setup.h"

#include <fmt/core.h>

#include "config/stored_config.h"
#include "storage/grant_marker.h"
#include "storage/topology_file.h"

namespace tideline {

absl::StatusOr<NodeSetup> load_node_setup(const ClusterConfig& config, NodeId node,
                                          const ClusterVersions& versions) {
  const auto saved = read_topology_file(config.nodes[node].data_directory, config.cluster_id, versions);
  if (!saved.ok()) return saved.status();
  const std::optional<SavedTopology>& file = *saved;
  if (!file) return NodeSetup{config, node, config.make_topology().cluster_version};
  // The file may have a later cluster version than its topology, and read_topology_file has checked that.
  absl::StatusOr<NodeSetup> setup =
      make_node_setup(config, node, file->topology, {.oldest = 0, .newest = versions.newest});
  if (setup.ok()) setup->cluster_version = file->cluster_version;
  return setup;
}

absl::StatusOr<NodeSetup> make_node_setup(const ClusterConfig& config, NodeId node, const Topology& topology,
                                          const ClusterVersions& versions) {
  const std::string& name = config.nodes[node].name;
  const NodeId id = topology.find_node(name);
  std::string refusal;
  if (const std::string conflict = find_topology_conflict(config, topology); !conflict.empty()) {
    refusal =
        "the cluster was created with different nodes, shards, placement or routes than the cluster file "
        "has: " +
        conflict;
  } else if (id == kNoNode) {
    refusal = fmt::format(
        "the cluster has no node {}; run `tideline add-node` for it, and then `tideline join` "
        "with an empty data directory",
        name);
  } else if (topology.nodes[id].membership > NodeMembership::kActive) {
    refusal = fmt::format("node {} was removed from the cluster; add the machine under a new name", name);
  } else if (!versions.is_supported(topology.cluster_version)) {
    refusal = fmt::format("the cluster uses cluster version {}, but this release supports {} to {}",
                          topology.cluster_version, versions.oldest, versions.newest);
  }
  if (!refusal.empty()) return absl::FailedPreconditionError(refusal);
  return NodeSetup{apply_topology(config, topology), id, topology.cluster_version};
}

absl::Status save_node_setup(const NodeSetup& setup) {
  const std::filesystem::path& directory = setup.config.nodes[setup.node].data_directory;
  const Topology topology = setup.config.make_topology();
  if (topology.requires_grants) {
    if (absl::Status status = write_grant_marker(directory); !status.ok()) return status;
  }
  return write_topology_file(directory, setup.config.cluster_id, {setup.cluster_version, topology});
}

}  // namespace tideline
