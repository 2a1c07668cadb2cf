#include "server/provisioning.h"

#include "server/runtime/node_runtime.h"

namespace tideline {

absl::Status initialize_data_directory(const ClusterConfig& config, NodeId node) {
  const Topology topology = config.make_topology();
  return NodeStorage::create_storage(make_storage_location(config, topology, node),
                                     PeerSessions::create_record(topology));
}

absl::Status declare_data_lost(const ClusterConfig& config, NodeId node) {
  const Topology topology = config.make_topology();
  return NodeStorage::declare_loss(make_storage_location(config, topology, node));
}

absl::Status waive_witness_sites(const ClusterConfig& config, NodeId node, const std::vector<SiteId>& sites) {
  const Topology topology = config.make_topology();
  return NodeStorage::waive_sites(make_storage_location(config, topology, node),
                                  config.get_local_witness_name(node), sites);
}

}  // namespace tideline
