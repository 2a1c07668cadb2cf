#include "archive/log/replica_client.h"

#include <grpcpp/grpcpp.h>

#include <future>
#include <thread>

#include "admin/admin_credentials.h"
#include "archive/archive_error.h"
#include "base/clock.h"
#include "base/throw_on_error.h"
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

  std::string cluster_id;
  std::string node_name;
  std::unique_ptr<v1::Replica::Stub> stub;
  std::atomic<Time> unresponsive_until = Time::min();
  std::mutex poll_mutex;
  // The poll that still takes requests, if any.
  std::shared_ptr<SharedPoll> open_poll;
};

ReplicaClient::ReplicaClient(const ClusterConfig& config, const std::string& identity)
    : config_(config), topology_(config.make_topology()), identity_(identity) {
  const std::shared_ptr<grpc::ChannelCredentials> credentials =
      make_admin_credentials(config.tls_directory, identity);
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kReconnectDelayMs);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kReconnectDelayMs);
  arguments.SetMaxReceiveMessageSize(-1);
  for (const NodeConfig& node : config.nodes) {
    Connection& connection = *connections_.emplace_back(std::make_unique<Connection>());
    connection.cluster_id = config.cluster_id;
    connection.node_name = node.name;
    connection.stub = v1::Replica::NewStub(grpc::CreateCustomChannel(
        make_channel_target(node.client.advertised.to_string()), credentials, arguments));
  }
}

ReplicaClient::~ReplicaClient() = default;

std::vector<NodeId> ReplicaClient::list_replicas(ShardId shard) const {
  const auto& replicas = topology_.shards[shard].replicas;
  std::vector<NodeId> nodes(replicas.begin() + 1, replicas.end());
  nodes.push_back(replicas[0]);
  return nodes;
}

bool ReplicaClient::is_unresponsive(NodeId node) const { return connections_[node]->is_unresponsive(); }

std::vector<NodeId> ReplicaClient::put_unresponsive_last(std::vector<NodeId> nodes) const {
  std::stable_partition(nodes.begin(), nodes.end(), [this](NodeId node) { return !is_unresponsive(node); });
  return nodes;
}

absl::StatusOr<EpochBatch> ReplicaClient::read_epochs(NodeId node, ShardId shard,
                                                      const std::optional<EpochIdentity>& after) {
  auto response =
      connections_[node]->call_method(&v1::Replica::Stub::ReadEpochs, shard, make_read_request(after));
  if (!response.ok()) return response.status();
  return take_batch(*response, after ? after->index : 0);
}

absl::StatusOr<EpochBatch> ReplicaClient::poll_epochs(NodeId node, ShardId shard,
                                                      const EpochIdentity& after) {
  Connection& connection = *connections_[node];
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

absl::StatusOr<std::string> ReplicaClient::open_checkpoint(NodeId node, ShardId shard, EpochIndex min_index) {
  v1::OpenCheckpointRequest request;
  request.set_min_index(min_index);
  auto response = connections_[node]->call_method(&v1::Replica::Stub::OpenCheckpoint, shard, request);
  if (!response.ok()) return response.status();
  return std::move(*response->mutable_manifest());
}

absl::StatusOr<std::string> ReplicaClient::read_table(NodeId node, ShardId shard, uint64_t table_id,
                                                      uint64_t offset) {
  v1::ReadTableRequest request;
  request.set_table_id(table_id);
  request.set_offset(offset);
  auto response = connections_[node]->call_method(&v1::Replica::Stub::ReadTable, shard, request);
  if (!response.ok()) return response.status();
  return std::move(*response->mutable_data());
}

absl::Status ReplicaClient::announce_feed(NodeId node, const std::string& address, bool is_local) {
  v1::AnnounceFeedRequest request;
  request.set_cluster_id(config_.cluster_id);
  request.set_address(address);
  request.set_is_local(is_local);
  request.set_has_failed_access_reload(has_failed_access_reload());
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + kCallTimeout);
  v1::AnnounceFeedResponse response;
  const grpc::Status status = connections_[node]->stub->AnnounceFeed(&context, request, &response);
  return {static_cast<absl::StatusCode>(status.error_code()), status.error_message()};
}

uint64_t ReplicaClient::read_fresh_clock(Duration timeout) const {
  client::Client client({.endpoints = config_.get_client_endpoints(0),
                         .tls = find_admin_tls_options(config_.tls_directory, identity_),
                         .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout),
                         .cluster_id = config_.cluster_id});
  // Any key serves, since a fresh read asks the leaders of all shards for their clocks.
  const client::Result result =
      client.execute(client::Transaction().get("backup", "clock"), {.read_mode = client::ReadMode::kFresh});
  if (result.token.empty())
    throw_error<UnavailableError>("cannot read the cluster's clock: {}", result.to_string());
  return get_value_or_throw(TokenCodec(config_.cluster_id).decode_token(result.token));
}

}  // namespace tideline::archive
