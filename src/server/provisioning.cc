#include "server/provisioning.h"

#include <fmt/core.h>

#include "model/topology_change.h"
#include "server/runtime/memory_plan.h"
#include "server/runtime/node_runtime.h"
#include "server/topology/node_setup.h"
#include "storage/migration/migration.h"

namespace tideline {
namespace {

absl::Status migrate_node(const NodeSetup& setup, MissingVolumes missing_volumes) {
  const Topology topology = setup.config.make_topology();
  const MemoryPlan plan(setup.config.nodes[setup.node].resources.memory_budget_bytes);
  return migrate_data_directory({.location = make_storage_location(setup.config, topology, setup.node),
                                 .options = {.memory_budget_bytes = plan.get_storage_bytes()},
                                 .local_witness_name = setup.config.get_local_witness_name(setup.node)},
                                missing_volumes);
}

absl::Status create_directory(const ClusterConfig& config, NodeId node, const Topology& topology,
                              const ClusterVersions& versions) {
  const absl::StatusOr<NodeSetup> setup = make_node_setup(config, node, topology, versions);
  if (!setup.ok()) return setup.status();
  const absl::Status status = NodeStorage::create_storage(
      make_storage_location(setup->config, topology, setup->node), encode(NodeRecord()));
  return status.ok() ? save_node_setup(*setup) : status;
}

}  // namespace

absl::Status initialize_data_directory(const ClusterConfig& config, NodeId node,
                                       const ClusterVersions& versions) {
  Topology topology = config.make_topology();
  topology.version = 1;
  topology.cluster_version = versions.newest;
  if (topology.cluster_version >= kVersion6) topology.incarnation = kUnknownIncarnation;
  const absl::Status status = check_permitted_sites(topology);
  return status.ok() ? create_directory(config, node, topology, versions) : status;
}

absl::Status join_cluster(const ClusterConfig& config, NodeId node, const Topology& topology,
                          const ClusterVersions& versions) {
  const std::string& name = config.nodes[node].name;
  if (const NodeId id = topology.find_node(name); id != kNoNode && topology.nodes[id].is_active()) {
    return absl::FailedPreconditionError(fmt::format(
        "node {} is already a member of the cluster. If its data is lost, run `tideline rebuild`", name));
  }
  return create_directory(config, node, topology, versions);
}

absl::Status declare_data_lost(const ClusterConfig& config, NodeId node,
                               const std::function<std::optional<Topology>()>& fetch_topology,
                               const ClusterVersions& versions) {
  absl::StatusOr<NodeSetup> setup = load_node_setup(config, node, versions);
  if (setup.ok() && !setup->config.stored_topology && fetch_topology) {
    if (const std::optional<Topology> topology = fetch_topology())
      setup = make_node_setup(config, node, *topology, versions);
  }
  if (!setup.ok()) return setup.status();
  if (absl::Status status = migrate_node(*setup, MissingVolumes::kExpect); !status.ok()) return status;
  const Topology topology = setup->config.make_topology();
  const absl::Status status =
      NodeStorage::declare_loss(make_storage_location(setup->config, topology, setup->node));
  return status.ok() ? save_node_setup(*setup) : status;
}

absl::Status save_site_waiver(const ClusterConfig& config, NodeId node, const SiteWaiver& waiver,
                              const ClusterVersions& versions) {
  const absl::StatusOr<NodeSetup> setup = load_node_setup(config, node, versions);
  if (!setup.ok()) return setup.status();
  if (absl::Status status = migrate_node(*setup, MissingVolumes::kRefuse); !status.ok()) return status;
  SiteWaiver stored_waiver = waiver;
  for (SiteId& site : stored_waiver.sites) site = setup->config.get_site_id(config.sites[site].name);
  const Topology topology = setup->config.make_topology();
  return NodeStorage::waive_sites(make_storage_location(setup->config, topology, setup->node),
                                  setup->config.get_local_witness_name(setup->node), stored_waiver);
}

}  // namespace tideline
