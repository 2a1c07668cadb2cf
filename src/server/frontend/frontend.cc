#include "server/frontend/frontend.h"

#include <fmt/core.h>
#include <grpcpp/ext/proto_server_reflection_plugin.h>
#include <unistd.h>

#include <mutex>

#include "server/frontend/feed_directory.h"
#include "server/frontend/replica_service.h"
#include "server/frontend/retention_service.h"
#include "server/frontend/stream_guard.h"
#include "server/monitoring/diagnostics_service.h"
#include "server/runtime/memory_plan.h"
#include "server/topology/topology_service.h"

namespace tideline {
namespace {

// Covers the handshakes of TLS and HTTP/2. Until then, a connection without a certificate counts against the
// limit.
constexpr int kHandshakeTimeoutMs = 10'000;
// A connection is closed if its client does not answer a ping in time.
constexpr int kKeepaliveIntervalMs = 10'000;
constexpr int kKeepaliveTimeoutMs = 20'000;
// Threads for Admin and reflection, which exist only during calls.
constexpr int kMaxSynchronousThreadCount = 64;
constexpr auto kShutdownTimeout = std::chrono::milliseconds(300);

void configure_transport(grpc::ServerBuilder& builder, uint64_t memory_budget_bytes) {
  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, kHandshakeTimeoutMs);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveIntervalMs);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kKeepaliveTimeoutMs);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  // Clients may ping as often as their failover needs.
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  builder.SetMaxReceiveMessageSize(static_cast<int>(kMaxRequestMessageBytes));
  // gRPC applies the size limit to a compressed message only after it has inflated all of it.
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  // Near its quota gRPC shrinks its flow-control windows, and then cancels calls. Nothing else bounds an
  // oversized request, because gRPC applies the size limit only to a whole message.
  const uint64_t quota_bytes = MemoryPlan(memory_budget_bytes).get_grpc_bytes();
  builder.SetResourceQuota(
      grpc::ResourceQuota().Resize(quota_bytes).SetMaxThreads(kMaxSynchronousThreadCount));
}

}  // namespace

Frontend::Frontend(NodeMonitor& monitor)
    : runtime_(monitor.get_runtime()), monitor_(monitor), admin_service_(monitor, services_.authorizer) {
  services_.monitor = &monitor;
}

Frontend::~Frontend() {
  listener_.reset();
  if (server_ != nullptr) server_->Shutdown(std::chrono::system_clock::now() + kShutdownTimeout);
  threads_.clear();
  for (const auto& queue : queues_) {
    queue->Shutdown();
    void* tag = nullptr;
    bool is_ok = false;
    while (queue->Next(&tag, &is_ok)) continue;
  }
}

absl::Status Frontend::start_serving() {
  static std::once_flag reflection_flag;
  std::call_once(reflection_flag, grpc::reflection::InitProtoReflectionServerBuilderPlugin);
  const auto credentials = services_.authorizer.make_credentials(
      runtime_.get_config(), find_node_tls_files(runtime_.get_config(), runtime_.get_options().node),
      runtime_.get_node_config().data_directory, [this] { return runtime_.get_current_topology(); },
      Authorizer::NodeCallers::kAccepted);
  if (!credentials.ok()) return credentials.status();
  const absl::StatusOr<size_t> connection_limit = compute_connection_limit(sysconf(_SC_OPEN_MAX));
  if (!connection_limit.ok()) return connection_limit.status();
  const std::span<FrontendStatistics> statistics = monitor_.get_frontends();

  grpc::ServerBuilder builder;
  configure_transport(builder, runtime_.get_node_config().resources.memory_budget_bytes);
  std::vector<std::unique_ptr<grpc::experimental::ServerInterceptorFactoryInterface>> interceptor_factories;
  interceptor_factories.push_back(make_stream_guard_factory(services_.authorizer));
  interceptor_factories.push_back(make_audit_interceptor_factory());
  builder.experimental().SetInterceptorCreators(std::move(interceptor_factories));
  auto acceptor = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD, *credentials);
  builder.RegisterService(&services_.api).RegisterService(&services_.health).RegisterService(&admin_service_);
  feed_directory_ =
      std::make_unique<FeedDirectory>(runtime_.get_config().cluster_id, services_.authorizer,
                                      monitor_.get_feed_servers(), runtime_.get_peer_exchange());
  replica_service_ = make_replica_service(runtime_, services_.authorizer, *feed_directory_);
  builder.RegisterService(replica_service_.get()).RegisterService(feed_directory_.get());
  topology_service_ = make_topology_service(monitor_, services_.authorizer);
  builder.RegisterService(topology_service_.get());
  retention_service_ = make_retention_service(runtime_, services_.authorizer);
  builder.RegisterService(retention_service_.get());
  diagnostics_service_ = make_diagnostics_service(monitor_, services_.authorizer);
  builder.RegisterService(diagnostics_service_.get());
  while (queues_.size() < statistics.size()) queues_.push_back(builder.AddCompletionQueue());
  server_ = builder.BuildAndStart();
  if (server_ == nullptr)
    return absl::FailedPreconditionError("cannot start the gRPC server; see its log lines");
  auto listener =
      start_client_listener({.address = runtime_.get_node_config().client.listen,
                             .max_connection_count = *connection_limit,
                             .acknowledgement_timeout = std::chrono::milliseconds(kKeepaliveTimeoutMs),
                             .authorizer = &services_.authorizer},
                            std::move(acceptor), monitor_.get_connections());
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  for (size_t index = 0; index < queues_.size(); ++index) {
    threads_.push_back(std::make_unique<FrontendThread>(runtime_, services_, static_cast<uint16_t>(index),
                                                        *queues_[index], statistics[index]));
  }
  return absl::OkStatus();
}

}  // namespace tideline
