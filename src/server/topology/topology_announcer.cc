#include "server/topology/topology_announcer.h"

#include <pthread.h>

#include <condition_variable>
#include <map>

#include "admin/admin_credentials.h"
#include "admin/admin_rpc.h"
#include "admin/topology_client.h"
#include "server/logging.h"
#include "tideline/v1/topology.grpc.pb.h"

namespace tideline {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(2);
// It also bounds how long the destructor waits for each call.
constexpr Duration kCallTimeout = std::chrono::seconds(2);

}  // namespace

TopologyAnnouncer::TopologyAnnouncer(NodeRuntime& runtime)
    : runtime_(runtime), thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

void TopologyAnnouncer::run_loop(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "announcer");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  while (!stop_condition.wait_for(lock, stop_token, kCheckInterval,
                                  [&] { return stop_token.stop_requested(); })) {
    const std::shared_ptr<const Topology> topology = runtime_.get_current_topology();
    if (topology->incarnation == kUnknownIncarnation) adopt_majority_topology(*topology, stop_token);
    // Every node has at least the first version.
    if (topology->original_fingerprint == 0) continue;
    const std::vector<LinkState> links = runtime_.get_peer_exchange().get_links();
    // A node with a higher id was added after this one.
    for (NodeId peer = 0; peer < runtime_.get_options().node && !stop_token.stop_requested(); ++peer) {
      if (topology->has_node(peer) && (peer >= links.size() || !links[peer].is_connected))
        offer_topology(*topology, topology->nodes[peer]);
    }
  }
}

void TopologyAnnouncer::adopt_majority_topology(const Topology& initial,
                                                const std::stop_token& stop_token) const {
  const std::vector<LinkState> links = runtime_.get_peer_exchange().get_links();
  std::map<ClusterIncarnation, size_t> node_counts;
  for (NodeId peer = 0; peer < initial.nodes.size() && !stop_token.stop_requested(); ++peer) {
    if (peer == runtime_.get_options().node || !links[peer].is_connected) continue;
    const std::shared_ptr<grpc::Channel> channel = connect_to_peer(initial.nodes[peer]);
    if (channel == nullptr) return;
    const TopologyReport report =
        fetch_topology_report(channel, initial.version + 1, kCallTimeout).value_or(TopologyReport());
    if (report.cluster_id != runtime_.get_config().cluster_id || !report.topology ||
        report.topology->nodes.size() <= initial.nodes.size() ||
        ++node_counts[report.topology->incarnation] <= initial.nodes.size() / 2)
      continue;
    if (const absl::Status status = runtime_.get_topology_cache().adopt_topology(*report.topology);
        !status.ok())
      log_error_event("cannot adopt the topology of most peers", {{"cause", std::string(status.message())}});
    return;
  }
}

std::shared_ptr<grpc::Channel> TopologyAnnouncer::connect_to_peer(const Topology::Node& peer) const try {
  return create_admin_channel(
      runtime_.get_client_address(peer),
      make_node_credentials(runtime_.get_config().tls_directory, runtime_.get_node_config().name,
                            runtime_.get_access_rules()));
} catch (const std::runtime_error& error) {
  log_event("cannot ask a peer for its topology", {{"peer", peer.name}, {"cause", error.what()}});
  return nullptr;
}

void TopologyAnnouncer::offer_topology(const Topology& topology, const Topology::Node& peer) const {
  const ClusterConfig& config = runtime_.get_config();
  const std::string& own_name = runtime_.get_node_config().name;
  const std::shared_ptr<grpc::Channel> channel = connect_to_peer(peer);
  if (channel == nullptr) return;
  const absl::StatusOr<TopologyReport> report =
      fetch_topology_report(channel, /*min_version=*/0, kCallTimeout);
  if (!report.ok() || report->cluster_id != config.cluster_id) return;
  // A peer withholds a topology of version 0 that it has not accepted.
  if (report->topology ? report->topology->find_node(own_name) != kNoNode : report->version > 0) return;
  v1::OfferTopologyRequest request;
  request.set_cluster_id(config.cluster_id);
  request.set_topology(encode(topology));
  v1::OfferTopologyResponse response;
  const grpc::Status status =
      call_method(channel, &v1::TopologyAdmin::Stub::OfferTopology, request, response, kCallTimeout);
  log_event("offered the topology to a peer that does not know this node",
            {{"peer", peer.name}, {"result", status.ok() ? "accepted" : describe_failure(status)}});
}

}  // namespace tideline
