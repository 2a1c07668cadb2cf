#include "server/topology/topology_service.h"

#include <fmt/format.h>

#include "config/stored_config.h"
#include "model/placement_change.h"
#include "model/shard_split.h"
#include "model/topology_change.h"
#include "server/frontend/call.h"
#include "server/logging.h"
#include "server/topology/controller_thread.h"
#include "server/topology/topology_announcer.h"
#include "tideline/v1/topology.grpc.pb.h"

namespace tideline {
namespace {

using Request = v1::ChangeTopologyRequest;

constexpr Duration kMaxChangeTime = std::chrono::seconds(30);
// A DNS name and a port.
constexpr size_t kMaxAddressBytes = 260;
// The largest request is that of permit-sites, with a list of sites for each site.
constexpr size_t kMaxChangeRequestBytes = size_t{256} << 10;
constexpr size_t kMaxLoggedRequestBytes = 2048;

grpc::Status check_request_size(const google::protobuf::Message& request, size_t max_bytes) {
  const size_t byte_count = request.ByteSizeLong();
  if (byte_count <= max_bytes) return grpc::Status::OK;
  return {grpc::StatusCode::INVALID_ARGUMENT,
          fmt::format("the request has {} bytes; the limit is {}", byte_count, max_bytes)};
}

// The last quarter of the caller's time is for the answer's way back.
Time compute_deadline(const grpc::ServerContext& context) {
  const auto remaining_time =
      std::chrono::duration_cast<Duration>(context.deadline() - std::chrono::system_clock::now());
  return read_monotonic_clock() + std::min(kMaxChangeTime, remaining_time / 4 * 3);
}

absl::Status add_node(Topology& topology, const Request::NewNode& node, const ClusterConfig& address_config) {
  for (const std::string& name : {node.name(), node.site()}) {
    if (const std::string error = find_name_error(name.substr(0, kMaxAddressBytes)); !error.empty())
      return absl::InvalidArgumentError(error);
  }
  for (const std::string& text : {node.peer_address(), node.client_address()}) {
    const std::optional<Address> address = parse_address(text);
    if (!address || address->is_wildcard() || address->to_string() != text || text.size() > kMaxAddressBytes)
      return absl::InvalidArgumentError(
          fmt::format("{:?} is not a reachable HOST:PORT", text.substr(0, kMaxAddressBytes)));
    // A machine that was replaced at a new address has left its stored one free.
    for (Topology::Node& member : topology.nodes) {
      if (text == member.peer_address || text == member.client_address)
        update_addresses(address_config, member);
    }
  }
  return register_node(
      topology, {node.name(), node.site(), node.peer_address(), node.client_address(), node.is_dedicated()});
}

absl::Status set_permitted_sites(Topology& topology, const Request::PermittedSites& request) {
  std::map<std::string, std::vector<std::string>> site_names;
  for (const auto& [home_site, list] : request.by_home_site())
    site_names[home_site].assign(list.names().begin(), list.names().end());
  absl::Status status = permit_sites(topology, site_names);
  if (!status.ok() || !request.has_default_sites()) return status;
  const auto& default_names = request.default_sites().names();
  return restrict_other_sites(topology, site_names, {default_names.begin(), default_names.end()});
}

void describe_moves(const Topology& topology, const ControllerStatus& status, v1::MovesResponse& response) {
  response.set_has_controller(true);
  response.set_topology_version(topology.version);
  for (const auto& [shard, node] : status.nodes_without_split_space)
    (*response.mutable_nodes_without_split_space())[shard] = topology.nodes[node].name;
  for (const ActiveMove& move : status.active_moves) {
    v1::MovesResponse::ActiveMove& target = *response.add_active_moves();
    target.set_shard(move.shard);
    target.set_copied_bytes(move.copied_bytes);
    target.set_total_bytes(move.total_bytes);
  }
  for (const PlannedMove& move : status.queued_moves)
    ++(*response.mutable_queued_move_counts())[std::string(get_name(move.reason))];
  response.set_remaining_bytes(status.remaining_bytes);
  if (status.remaining_time)
    response.set_remaining_seconds(std::chrono::ceil<std::chrono::seconds>(*status.remaining_time).count());
  response.mutable_delays()->Add(status.delays.begin(), status.delays.end());
  response.set_planning_obstacle(status.planning_obstacle);
}

class TopologyService final : public v1::TopologyAdmin::Service {
 public:
  TopologyService(const NodeMonitor& monitor, Authorizer& authorizer)
      : runtime_(monitor.get_runtime()),
        authorizer_(authorizer),
        changer_(runtime_),
        controller_(monitor, changer_, authorizer),
        announcer_(runtime_) {}

  grpc::Status GetTopology(grpc::ServerContext* context, const v1::GetTopologyRequest* request,
                           v1::TopologyResponse* response) override {
    grpc::Status permission = authorizer_.check_caller(*context, CertificateRole::kNode).status;
    if (!permission.ok()) return permission;
    // An archiver whose spool is full makes no call of the service Replica, but still follows the topology.
    if (request->newest_cluster_version() < kNewestClusterVersion)
      runtime_.get_outdated_reader().record_call(context->peer(), read_monotonic_clock());
    describe_topology(request->min_version(), *response);
    return permission;
  }

  grpc::Status ChangeTopology(grpc::ServerContext* context, const Request* request,
                              v1::TopologyResponse* response) override {
    grpc::Status status = authorizer_.check_caller(*context, CertificateRole::kAdmin).status;
    if (status.ok()) status = check_request_size(*request, kMaxChangeRequestBytes);
    if (status.ok()) status = check_serving(runtime_);
    if (status.ok()) status = check_cluster_id(request->cluster_id());
    if (!status.ok()) return status;
    log_event("topology change requested",
              {{"request", request->ShortDebugString().substr(0, kMaxLoggedRequestBytes)},
               {"client", context->peer()}});
    status = make_grpc_status(changer_.change_topology(
        [&](Topology& topology) { return apply_change(*request, topology); }, compute_deadline(*context)));
    if (status.ok()) describe_topology(/*min_version=*/0, *response);
    return status;
  }

  grpc::Status GetMoves(grpc::ServerContext* context, const v1::GetMovesRequest* request,
                        v1::MovesResponse* response) override {
    grpc::Status status = authorizer_.check_caller(*context, CertificateRole::kAdmin).status;
    if (status.ok() && request->reads_stored_topology())
      status = make_grpc_status(changer_.read_stored_topology(compute_deadline(*context)));
    if (!status.ok()) return status;
    const std::shared_ptr<const Topology> topology = runtime_.get_current_topology();
    if (const auto moves = controller_.get_status(*topology)) describe_moves(*topology, *moves, *response);
    return grpc::Status::OK;
  }

  grpc::Status OfferTopology(grpc::ServerContext* context, const v1::OfferTopologyRequest* request,
                             v1::OfferTopologyResponse* /*response*/) override {
    grpc::Status status = authorizer_.check_caller(*context, CertificateRole::kNode).status;
    const std::optional<CertificateIdentity> caller = find_caller_identity(*context);
    // Unlike a node, an admin cannot know that a topology is confirmed.
    if (status.ok() && caller && caller->role != CertificateRole::kNode)
      status = {grpc::StatusCode::PERMISSION_DENIED, "only a node may offer a topology"};
    if (status.ok()) status = check_request_size(*request, kMaxValueBytes + kMaxChangeRequestBytes);
    if (status.ok()) status = check_cluster_id(request->cluster_id());
    if (!status.ok()) return status;
    const std::optional<Topology> topology = decode_topology(request->topology());
    if (!topology) return {grpc::StatusCode::INVALID_ARGUMENT, "this release cannot decode the topology"};
    if (caller && !topology->has_node(topology->find_node(caller->name)))
      return {grpc::StatusCode::PERMISSION_DENIED, fmt::format("the topology has no node {}", caller->name)};
    if (!runtime_.get_current_topology()->has_random_incarnation())
      status = make_grpc_status(check_added_nodes(*topology));
    if (status.ok() && !runtime_.is_running()) status = check_serving(runtime_);
    return status.ok() ? make_grpc_status(adopt_offer(*topology, compute_deadline(*context))) : status;
  }

 private:
  // An earlier cluster with the same id and cluster file has the same fingerprint, so without a random
  // incarnation its topology is a valid successor. Only the operator's cluster file then shows that the added
  // nodes belong to this cluster.
  absl::Status check_added_nodes(const Topology& offered) const {
    const std::shared_ptr<const Topology> present = runtime_.get_current_topology();
    for (const Topology::Node& node : offered.nodes) {
      if (node.is_removed() || present->find_node(node.name) != kNoNode) continue;
      // The argument has no stored address, so only the cluster file can supply one.
      if (!runtime_.get_client_address({.name = node.name}).empty()) continue;
      return absl::FailedPreconditionError(
          fmt::format("the cluster file of node {} does not list node {}; if both belong to one cluster, "
                      "update that file and reload it",
                      runtime_.get_node_config().name, node.name));
    }
    return absl::OkStatus();
  }

  // Shard 0 is authoritative, so `offered` is adopted only if shard 0 has not answered by `deadline`.
  absl::Status adopt_offer(const Topology& offered, Time deadline) {
    absl::Status status = changer_.read_stored_topology(deadline);
    const std::shared_ptr<const Topology> stored = runtime_.get_current_topology();
    // A node of a new cluster cannot tell that cluster's topology from an earlier one's.
    if (absl::IsUnavailable(status) && stored->incarnation != kUnknownIncarnation)
      return runtime_.get_topology_cache().adopt_topology(offered);
    if (!status.ok()) return status;
    if (*stored == offered || stored->is_successor_of(offered)) return absl::OkStatus();
    return absl::FailedPreconditionError(fmt::format(
        "shard 0 stores topology version {}, so the offered version {} is from another cluster with this id",
        stored->version, offered.version));
  }

  grpc::Status check_cluster_id(const std::string& requested_id) const {
    const std::string& cluster_id = runtime_.get_config().cluster_id;
    if (requested_id == cluster_id) return grpc::Status::OK;
    return {grpc::StatusCode::UNAVAILABLE,
            fmt::format("node {} of cluster {} answers there", runtime_.get_node_config().name, cluster_id)};
  }

  void describe_topology(uint64_t min_version, v1::TopologyResponse& response) const {
    const std::shared_ptr<const Topology> topology = runtime_.get_current_topology();
    response.set_cluster_id(runtime_.get_config().cluster_id);
    response.set_version(topology->version);
    response.set_newest_cluster_version(runtime_.get_options().versions.newest);
    response.set_outdated_reader_address(runtime_.get_outdated_reader().get_address(read_monotonic_clock()));
    response.set_requires_grants(authorizer_.requires_grants());
    // A derived topology stands for the cluster's only once the node has accepted it.
    if (topology->version == 0 && runtime_.get_incarnation() == kUnknownIncarnation) return;
    if (topology->version >= min_version) response.set_topology(encode(*topology));
  }

  // A session's version is the lower of the newest ones of its two nodes, and this node is checked too.
  std::vector<ClusterVersion> list_newest_versions() const {
    std::vector<ClusterVersion> versions;
    const std::vector<LinkState> links = runtime_.get_peer_exchange().get_links();
    const std::vector<PeerStatistics> peers = runtime_.get_peer_exchange().get_statistics();
    for (size_t node = 0; node < links.size(); ++node)
      versions.push_back(links[node].is_connected ? peers[node].negotiated_version : 0);
    versions[runtime_.get_options().node] = runtime_.get_options().versions.newest;
    return versions;
  }

  absl::Status apply_change(const Request& request, Topology& topology) const {
    switch (request.change_case()) {
      case Request::kAddNode:
        return add_node(topology, request.add_node(), runtime_.get_address_config());
      case Request::kMoveReplica: {
        const Request::ReplicaMove& move = request.move_replica();
        return move_replica(topology,
                            {move.shard(), move.source(), move.target(), move.makes_preferred_leader()});
      }
      case Request::kSplitShard:
        return split_shard_once(topology, request.split_shard().shard(), request.split_shard().shard_count());
      case Request::kSplitPartition:
        return split_partition(topology, request.split_partition());
      case Request::kAcknowledgeSplits:
        return acknowledge_splits(topology,
                                  {request.acknowledge_splits().shards().data(),
                                   static_cast<size_t>(request.acknowledge_splits().shards_size())});
      case Request::kUnpinShard:
        return unpin_shard(topology, request.unpin_shard());
      case Request::kDrainNode:
        return drain_node(topology, request.drain_node());
      case Request::kCancelDrain:
        return cancel_drain(topology, request.cancel_drain());
      case Request::kPrepareRemoval:
        return prepare_removal(topology, request.prepare_removal());
      case Request::kStopNode:
        return advance_removal(topology, request.stop_node(), NodeMembership::kLeaving);
      case Request::kRemoveNode:
        return advance_removal(topology, request.remove_node(), NodeMembership::kRemoved);
      case Request::kPermitSites:
        return set_permitted_sites(topology, request.permit_sites());
      case Request::kRaiseClusterVersion:
        if (request.raise_cluster_version() > runtime_.get_options().versions.newest) {
          return absl::FailedPreconditionError(
              fmt::format("node {} supports cluster versions up to {}, not {}; upgrade it first",
                          runtime_.get_node_config().name, runtime_.get_options().versions.newest,
                          request.raise_cluster_version()));
        }
        return raise_cluster_version(topology, static_cast<ClusterVersion>(request.raise_cluster_version()),
                                     list_newest_versions());
      default:
        return absl::InvalidArgumentError("the request has no change that this release knows");
    }
  }

  NodeRuntime& runtime_;
  Authorizer& authorizer_;
  TopologyChanger changer_;
  ControllerThread controller_;
  TopologyAnnouncer announcer_;
};

}  // namespace

std::unique_ptr<grpc::Service> make_topology_service(const NodeMonitor& monitor, Authorizer& authorizer) {
  return std::make_unique<TopologyService>(monitor, authorizer);
}

}  // namespace tideline
