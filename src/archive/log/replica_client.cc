#include "archive/log/replica_client.h"

#include <grpcpp/grpcpp.h>

#include <future>
#include <thread>

#include "admin/admin_credentials.h"
#include "admin/topology_client.h"
#include "archive/archive_error.h"
#include "base/clock.h"
#include "base/throw_on_error.h"
#include "config/stored_config.h"
#include "model/token.h"
#include "rpc/channel_target.h"
#include "server/access/access_reload.h"
#include "tideline/client.h"
#include "tideline/v1/replica.grpc.pb.h"

namespace tideline::archive {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(3);
// After a timeout, callers prefer other nodes for this long. It is also the timeout of their calls to this
// one meanwhile, so that a large epoch can pass a slow link.
constexpr Duration kUnresponsivePeriod = std::chrono::seconds(30);
constexpr Duration kBusyRetryDelay = std::chrono::milliseconds(10);
constexpr int kReconnectDelayMs = 500;
constexpr Duration kPollGatherDelay = std::chrono::milliseconds(1);
constexpr int kMaxPollSize = 256;

// One call of PollEpochs, which the thread with its first request makes.
struct SharedPoll {
  v1::PollEpochsRequest request;
  // Each thread takes its own element, once `completion` is ready.
  absl::StatusOr<v1::PollEpochsResponse> response;
  std::promise<void> promise;
  std::shared_future<void> completion = promise.get_future();
};

v1::ReadEpochsRequest make_read_request(const std::optional<EpochIdentity>& after) {
  v1::ReadEpochsRequest request;
  if (after) {
    request.mutable_after()->set_term(after->term);
    request.mutable_after()->set_term_id(after->term_id);
    request.mutable_after()->set_index(after->index);
  }
  return request;
}

EpochBatch take_batch(v1::ReadEpochsResponse& response, EpochIndex after_index) {
  EpochBatch batch{response.applied_index(), std::move(*response.mutable_metadata())};
  for (v1::ReadEpochsResponse::Epoch& epoch : *response.mutable_epochs())
    batch.epochs.push_back({++after_index, epoch.term(),
                            std::make_shared<const std::string>(std::move(*epoch.mutable_payload()))});
  return batch;
}

}  // namespace

struct ReplicaClient::Connection {
  bool is_unresponsive() const { return read_monotonic_clock() < unresponsive_until.load(); }

  template <typename Request>
  Request address_request(ShardId shard, Request request) const {
    request.mutable_replica()->set_cluster_id(cluster_id);
    request.mutable_replica()->set_shard(shard);
    request.mutable_replica()->set_newest_cluster_version(kNewestClusterVersion);
    return request;
  }

  template <typename Request, typename Response>
  absl::StatusOr<Response> call_method(grpc::Status (v1::Replica::Stub::*method)(grpc::ClientContext*,
                                                                                 const Request&, Response*),
                                       ShardId shard, Request request) {
    return call_method(method, address_request(shard, std::move(request)));
  }

  template <typename Request, typename Response>
  absl::StatusOr<Response> call_method(grpc::Status (v1::Replica::Stub::*method)(grpc::ClientContext*,
                                                                                 const Request&, Response*),
                                       const Request& request) {
    const auto deadline =
        std::chrono::system_clock::now() + (is_unresponsive() ? kUnresponsivePeriod : kCallTimeout);
    while (true) {
      grpc::ClientContext context;
      context.set_deadline(deadline);
      const std::stop_callback cancel_call(stop_token, [&] { context.TryCancel(); });
      Response response;
      const grpc::Status status = ((*stub).*method)(&context, request, &response);
      if (status.ok()) return response;
      const std::string message = fmt::format("{}: {}", node_name, status.error_message());
      const grpc::StatusCode code = status.error_code();
      if (code == grpc::PERMISSION_DENIED || code == grpc::UNAUTHENTICATED) throw std::runtime_error(message);
      if (code == grpc::DEADLINE_EXCEEDED) unresponsive_until = read_monotonic_clock() + kUnresponsivePeriod;
      if (code != grpc::RESOURCE_EXHAUSTED) return absl::Status(static_cast<absl::StatusCode>(code), message);
      std::this_thread::sleep_for(kBusyRetryDelay);
    }
  }

  absl::Status send_announcement(v1::AnnounceFeedRequest request) const {
    request.set_cluster_id(cluster_id);
    request.set_has_failed_access_reload(has_failed_access_reload());
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + kCallTimeout);
    v1::AnnounceFeedResponse response;
    const grpc::Status status = stub->AnnounceFeed(&context, request, &response);
    return {static_cast<absl::StatusCode>(status.error_code()), status.error_message()};
  }

  std::string cluster_id;
  std::string node_name;
  std::string address;
  std::stop_token stop_token;
  std::unique_ptr<v1::Replica::Stub> stub;
  std::atomic<Time> unresponsive_until = Time::min();
  std::mutex poll_mutex;
  // The poll that still takes requests, if any.
  std::shared_ptr<SharedPoll> open_poll;
};

struct ReplicaClient::View {
  ClusterConfig config;
  Topology topology;
  Credentials credentials;
  // Indexed by NodeId.
  std::vector<std::shared_ptr<Connection>> connections;
};

ReplicaClient::ReplicaClient(const ClusterConfig& config, const std::string& identity)
    : file_config_(config), identity_(identity) {
  set_credentials(read_credentials(config.access));
}

ReplicaClient::~ReplicaClient() = default;

ReplicaClient::Credentials ReplicaClient::read_credentials(const AccessRules& access) const {
  return {make_admin_credentials(file_config_.tls_directory, identity_, access),
          find_admin_tls_options(file_config_.tls_directory, identity_, access)};
}

ReplicaClient::Credentials ReplicaClient::get_credentials() const { return get_view()->credentials; }

void ReplicaClient::set_credentials(Credentials credentials) {
  const std::lock_guard lock(update_mutex_);
  credentials_ = std::move(credentials);
  reconnect_nodes(/*reuses_connections=*/false);
}

void ReplicaClient::set_addresses(const ClusterConfig& file) {
  const std::lock_guard lock(update_mutex_);
  for (const NodeConfig& node : file.nodes) reloaded_endpoints_[node.name] = node.client;
  reconnect_nodes(/*reuses_connections=*/true);
}

void ReplicaClient::reconnect_nodes(bool reuses_connections) {
  replace_view(view_ != nullptr ? view_->config : file_config_, reuses_connections);
  topology_client_ = std::make_unique<TopologyClient>(view_->config, credentials_.channel_credentials);
}

void ReplicaClient::refresh_topology() {
  const std::lock_guard lock(update_mutex_);
  const std::optional<Topology> topology = topology_client_->find_topology();
  if (!topology || topology->version < topology_version_) return;
  incarnation_ = topology->incarnation;
  if (topology->version == topology_version_) return;
  replace_view(apply_topology(file_config_, *topology), /*reuses_connections=*/true);
  topology_version_ = topology->version;
}

void ReplicaClient::replace_view(ClusterConfig config, bool reuses_connections) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kReconnectDelayMs);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kReconnectDelayMs);
  arguments.SetMaxReceiveMessageSize(-1);
  std::map<std::pair<std::string, std::string>, std::shared_ptr<Connection>> connections;
  if (reuses_connections) {
    for (const auto& connection : view_->connections)
      connections[{connection->node_name, connection->address}] = connection;
  }
  for (NodeConfig& node : config.nodes) {
    if (const auto entry = reloaded_endpoints_.find(node.name); entry != reloaded_endpoints_.end())
      node.client = entry->second;
  }
  auto view = std::make_shared<View>();
  for (const NodeConfig& node : config.nodes) {
    const std::string address = node.client.advertised.to_string();
    std::shared_ptr<Connection>& connection =
        view->connections.emplace_back(connections[{node.name, address}]);
    if (connection != nullptr) continue;
    connection = std::make_shared<Connection>();
    connection->cluster_id = config.cluster_id;
    connection->node_name = node.name;
    connection->address = address;
    connection->stop_token = stop_source_.get_token();
    connection->stub = v1::Replica::NewStub(
        grpc::CreateCustomChannel(make_channel_target(address), credentials_.channel_credentials, arguments));
  }
  view->credentials = credentials_;
  view->topology = config.make_topology();
  view->config = std::move(config);
  const std::lock_guard lock(view_mutex_);
  view_ = std::move(view);
}

std::shared_ptr<const ReplicaClient::View> ReplicaClient::get_view() const {
  const std::lock_guard lock(view_mutex_);
  return view_;
}

std::shared_ptr<ReplicaClient::Connection> ReplicaClient::get_connection(NodeId node) const {
  return get_view()->connections[node];
}

std::shared_ptr<const ClusterConfig> ReplicaClient::get_config() const {
  const std::shared_ptr<const View> view = get_view();
  return {view, &view->config};
}

std::shared_ptr<const Topology> ReplicaClient::get_topology() const {
  const std::shared_ptr<const View> view = get_view();
  return {view, &view->topology};
}

std::vector<NodeId> ReplicaClient::list_replicas(ShardId shard, const NodeFilter& is_preferred) const {
  const std::shared_ptr<const View> view = get_view();
  if (shard >= view->topology.shards.size()) return {};
  const auto& replicas = view->topology.shards[shard].replicas;
  std::vector<NodeId> nodes(replicas.begin() + 1, replicas.end());
  nodes.push_back(replicas[0]);
  // Until a move is complete, only these may have the shard's data.
  std::ranges::copy(view->topology.shards[shard].outgoing_nodes, std::back_inserter(nodes));
  if (is_preferred)
    std::stable_partition(nodes.begin(), nodes.end(),
                          [&](NodeId node) { return is_preferred(view->config, node); });
  return nodes;
}

bool ReplicaClient::is_unresponsive(NodeId node) const { return get_connection(node)->is_unresponsive(); }

std::vector<NodeId> ReplicaClient::put_unresponsive_last(std::vector<NodeId> nodes) const {
  std::stable_partition(nodes.begin(), nodes.end(), [this](NodeId node) { return !is_unresponsive(node); });
  return nodes;
}

absl::StatusOr<EpochBatch> ReplicaClient::read_epochs(NodeId node, ShardId shard,
                                                      const std::optional<EpochIdentity>& after) {
  auto response =
      get_connection(node)->call_method(&v1::Replica::Stub::ReadEpochs, shard, make_read_request(after));
  if (!response.ok()) return response.status();
  return take_batch(*response, after ? after->index : 0);
}

absl::StatusOr<EpochBatch> ReplicaClient::poll_epochs(NodeId node, ShardId shard,
                                                      const EpochIdentity& after) {
  const std::shared_ptr<Connection> shared_connection = get_connection(node);
  Connection& connection = *shared_connection;
  std::unique_lock lock(connection.poll_mutex);
  if (connection.open_poll == nullptr || connection.open_poll->request.requests_size() == kMaxPollSize)
    connection.open_poll = std::make_shared<SharedPoll>();
  const std::shared_ptr<SharedPoll> poll = connection.open_poll;
  const std::shared_future<void> completion = poll->completion;
  const int index = poll->request.requests_size();
  *poll->request.add_requests() = connection.address_request(shard, make_read_request(after));
  lock.unlock();
  if (index == 0) {
    std::this_thread::sleep_for(kPollGatherDelay);
    lock.lock();
    if (connection.open_poll == poll) connection.open_poll = nullptr;
    lock.unlock();
    try {
      poll->response = connection.call_method(&v1::Replica::Stub::PollEpochs, poll->request);
      poll->promise.set_value();
    } catch (const std::runtime_error&) {
      poll->promise.set_exception(std::current_exception());
    }
  }
  completion.get();
  const absl::Status& status = poll->response.status();
  // INVALID_ARGUMENT concerns only the first request.
  if (!status.ok() && !absl::IsInvalidArgument(status)) return status;
  if (!status.ok() || index >= poll->response->responses_size() ||
      poll->response->responses(index).applied_index() == 0)
    return read_epochs(node, shard, after);
  return take_batch(*poll->response->mutable_responses(index), after.index);
}

absl::StatusOr<std::string> ReplicaClient::open_checkpoint(NodeId node, ShardId shard, EpochIndex min_index,
                                                           const std::optional<PurgeScope>& previous_purge) {
  v1::OpenCheckpointRequest request;
  request.set_min_index(min_index);
  if (previous_purge) {
    request.mutable_previous_purge()->set_write_clock(previous_purge->write_clock);
    request.mutable_previous_purge()->set_result_clock(previous_purge->result_clock);
  }
  auto response = get_connection(node)->call_method(&v1::Replica::Stub::OpenCheckpoint, shard, request);
  if (!response.ok()) return response.status();
  return std::move(*response->mutable_manifest());
}

absl::StatusOr<std::string> ReplicaClient::read_table(NodeId node, ShardId shard, uint64_t table_id,
                                                      uint64_t offset) {
  v1::ReadTableRequest request;
  request.set_table_id(table_id);
  request.set_offset(offset);
  auto response = get_connection(node)->call_method(&v1::Replica::Stub::ReadTable, shard, request);
  if (!response.ok()) return response.status();
  return std::move(*response->mutable_data());
}

absl::Status ReplicaClient::announce_feed(NodeId node, const std::string& address, bool is_local) {
  v1::AnnounceFeedRequest request;
  request.set_address(address);
  request.set_is_local(is_local);
  return get_connection(node)->send_announcement(std::move(request));
}

absl::Status ReplicaClient::announce_failed_reload(NodeId node, const std::string& location) {
  v1::AnnounceFeedRequest request;
  request.set_location(location);
  return get_connection(node)->send_announcement(std::move(request));
}

absl::Status ReplicaClient::report_archived_epochs(NodeId node, uint64_t archive_id,
                                                   const std::map<ShardId, EpochIndex>& last_indexes) {
  v1::ReportArchivedEpochsRequest request;
  request.set_cluster_id(get_cluster_id());
  request.set_archive_id(archive_id);
  for (const auto& [shard, index] : last_indexes) (*request.mutable_last_indexes())[shard] = index;
  return get_connection(node)->call_method(&v1::Replica::Stub::ReportArchivedEpochs, request).status();
}

uint64_t ReplicaClient::read_fresh_clock(Duration timeout) const {
  client::Client client({.endpoints = get_config()->get_client_endpoints(0),
                         .tls = get_credentials().tls,
                         .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout),
                         .cluster_id = get_cluster_id()});
  // Any key serves, since a fresh read asks the leaders of all shards for their clocks. The cluster may
  // require the prefix of a site.
  const std::shared_ptr<const Topology> topology = get_topology();
  const std::string prefix = topology->routes.empty() ? "" : topology->routes.front().prefix;
  const client::Result result =
      client.execute(client::Transaction().get(prefix.empty() ? "backup" : prefix, "clock"),
                     {.read_mode = client::ReadMode::kFresh});
  if (result.token.empty())
    throw_error<UnavailableError>("cannot read the cluster's clock: {}", result.to_string());
  return get_token_clock(result.token);
}

}  // namespace tideline::archive
