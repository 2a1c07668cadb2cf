#include "archive/feed/feed_server.h"

#include <grpcpp/ext/proto_server_reflection_plugin.h>
#include <grpcpp/grpcpp.h>
#include <sys/resource.h>

#include "archive/archive_error.h"
#include "base/throw_on_error.h"
#include "server/frontend/feed_directory.h"
#include "server/frontend/stream_guard.h"
#include "server/runtime/node_runtime.h"
#include "storage/topology_file.h"

namespace tideline::archive {
namespace {

constexpr int kHandshakeTimeoutMs = 10'000;
// A connection ends if its consumer is gone. That also ends a write that waits for it.
constexpr int kKeepaliveIntervalMs = 30'000;
constexpr int kKeepaliveTimeoutMs = 60'000;
// A connection without a stream ends after this time, so that such connections cannot keep all slots.
constexpr int kIdleConnectionTimeoutMs = 5'000;
constexpr int kMaxRequestBytes = 64 << 10;

// The other descriptors are for the spool, the store and the nodes.
size_t compute_max_connection_count() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<size_t>(limit.rlim_cur / 4, 4 * FeedService::kMaxStreamCount);
}

NodeConfig get_node_config(const ClusterConfig& config, const FeedAccess& access) {
  return config.nodes[config.get_node_id(access.node_name)];
}

// Returns the topology of `config` while the data directory of `node` has none.
std::shared_ptr<const Topology> read_node_topology(const ClusterConfig& config, NodeId node) {
  const auto saved = read_topology_file(config.nodes[node].data_directory, config.cluster_id, {});
  return std::make_shared<const Topology>(saved.ok() && *saved ? (*saved)->topology : config.make_topology());
}

}  // namespace

FeedAccess::FeedAccess(const ClusterConfig& config, NodeId node)
    : node_name(config.nodes[node].name),
      credentials(get_value_or_throw(authorizer.make_credentials(
          config, find_node_tls_files(config, node), config.nodes[node].data_directory,
          [config, node] { return read_node_topology(config, node); },
          // An archiver offers nodes nothing, so it need not track their removals.
          Authorizer::NodeCallers::kRefused))) {}

absl::Status FeedAccess::reload_rules(const AccessRules& rules) {
  return authorizer.reload_policy(rules, [](const TlsFiles& /*files*/) { return absl::OkStatus(); });
}

FeedServer::FeedServer(ReplicaClient& client, const Archive& archive, FeedAccess& access, uint16_t port)
    : service_(client, archive, get_node_config(*client.get_config(), access).site, access.authorizer) {
  const Endpoint endpoint = get_node_config(*client.get_config(), access).client;
  // A proxy at the advertised address of a local cluster forwards only the node's own port.
  const bool is_local = port == 0 && endpoint.listen.is_loopback() && endpoint.advertised.is_loopback();
  const Address listen_address{(is_local ? endpoint.advertised : endpoint.listen).host, port};
  grpc::reflection::InitProtoReflectionServerBuilderPlugin();
  grpc::ServerBuilder builder;
  auto acceptor = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD, access.credentials);
  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, kHandshakeTimeoutMs);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveIntervalMs);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kKeepaliveTimeoutMs);
  builder.AddChannelArgument(GRPC_ARG_MAX_CONNECTION_IDLE_MS, kIdleConnectionTimeoutMs);
  builder.SetMaxReceiveMessageSize(kMaxRequestBytes);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  // One more thread accepts calls.
  builder.SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(FeedService::kMaxStreamCount + 1));
  std::vector<std::unique_ptr<grpc::experimental::ServerInterceptorFactoryInterface>> interceptor_factories;
  interceptor_factories.push_back(make_stream_guard_factory(access.authorizer));
  builder.experimental().SetInterceptorCreators(std::move(interceptor_factories));
  server_ = builder.RegisterService(&service_).BuildAndStart();
  if (server_ == nullptr) throw_error("cannot start the gRPC server of the change feed");
  auto listener =
      start_client_listener({.address = listen_address,
                             .max_connection_count = compute_max_connection_count(),
                             .acknowledgement_timeout = std::chrono::milliseconds(kKeepaliveTimeoutMs),
                             .authorizer = &access.authorizer},
                            std::move(acceptor), connection_statistics_);
  if (!listener.ok())
    throw_error("cannot serve the change feed: {}", std::string(listener.status().message()));
  listener_ = *std::move(listener);
  address_ = Address{endpoint.advertised.host, listener_->get_port()}.to_string();

  const auto announce_feed = [this, &client, &access](size_t index) {
    const std::shared_ptr<const ClusterConfig> config = client.get_config();
    // The next announcement repeats one that has failed.
    client
        .announce_feed(static_cast<NodeId>(index), address_,
                       config->nodes[index].site == get_node_config(*config, access).site)
        .IgnoreError();
  };
  const size_t node_count = client.get_config()->nodes.size();
  run_in_parallel(node_count, kRequestThreadCount, announce_feed);
  loop_.emplace(node_count, kRequestThreadCount, [this, announce_feed](size_t index, const std::stop_token&) {
    announce_feed(index);
    service_.release_idle_feed();
    return FeedDirectory::kAnnouncementInterval;
  });
}

FeedServer::~FeedServer() {
  listener_.reset();
  server_->Shutdown(std::chrono::system_clock::now());
}

}  // namespace tideline::archive
