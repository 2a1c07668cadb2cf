#include "server/provisioning.h"

#include "server/runtime/memory_plan.h"
#include "server/runtime/node_runtime.h"
#include "storage/migration/migration.h"

namespace tideline {
namespace {

absl::Status migrate_node(const ClusterConfig& config, NodeId node, MissingVolumes missing_volumes) {
  const Topology topology = config.make_topology();
  const MemoryPlan plan(config.nodes[node].resources.memory_budget_bytes);
  return migrate_data_directory({.location = make_storage_location(config, topology, node),
                                 .options = {.memory_budget_bytes = plan.get_storage_bytes()},
                                 .local_witness_name = config.get_local_witness_name(node)},
                                missing_volumes);
}

}  // namespace

absl::Status initialize_data_directory(const ClusterConfig& config, NodeId node) {
  const Topology topology = config.make_topology();
  return NodeStorage::create_storage(make_storage_location(config, topology, node), encode(NodeRecord()));
}

absl::Status declare_data_lost(const ClusterConfig& config, NodeId node) {
  if (absl::Status status = migrate_node(config, node, MissingVolumes::kExpect); !status.ok()) return status;
  const Topology topology = config.make_topology();
  return NodeStorage::declare_loss(make_storage_location(config, topology, node));
}

absl::Status save_site_waiver(const ClusterConfig& config, NodeId node, const SiteWaiver& waiver) {
  if (absl::Status status = migrate_node(config, node, MissingVolumes::kRefuse); !status.ok()) return status;
  const Topology topology = config.make_topology();
  return NodeStorage::waive_sites(make_storage_location(config, topology, node),
                                  config.get_local_witness_name(node), waiver);
}

}  // namespace tideline
