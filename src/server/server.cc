#include "server/server.h"

#include <absl/synchronization/mutex.h>
#include <fmt/core.h>

#include <csignal>
#include <cstring>

#include "server/frontend/frontend.h"
#include "server/logging.h"
#include "server/monitoring/metrics.h"
#include "server/runtime/node_runtime.h"
#include "server/runtime/process_allocator.h"

namespace tideline {
namespace {

// The transport checks the peer address.
absl::Status check_listen_addresses(const ClusterConfig& config, const ServerOptions& options) {
  if (options.is_insecure || !config.tls_directory.empty()) return absl::OkStatus();
  const NodeConfig& node = config.nodes[options.node];
  for (const Endpoint& endpoint : {node.client, node.metrics.value_or(node.client)}) {
    if (endpoint.listen.is_loopback()) continue;
    return absl::FailedPreconditionError(fmt::format(
        "listen address {} is not loopback and TLS is not configured: configure TLS, or pass --insecure",
        endpoint.listen.to_string()));
  }
  return absl::OkStatus();
}

class NodeServer final : public Server {
 public:
  NodeServer(const ClusterConfig& config, ServerOptions options)
      : runtime_(config, std::move(options)),
        frontend_(runtime_),
        metrics_(runtime_, frontend_.get_statistics()) {}
  ~NodeServer() override { runtime_.drain_and_stop_workers(); }

  absl::Status start_components() {
    const std::optional<Endpoint>& metrics = runtime_.get_node_config().metrics;
    absl::Status status = runtime_.start_node();
    if (status.ok()) status = frontend_.start_serving();
    if (status.ok() && metrics) status = metrics_.start_serving(metrics->listen);
    return status;
  }

 private:
  NodeRuntime runtime_;
  Frontend frontend_;
  MetricsEndpoint metrics_;
};

}  // namespace

absl::Status initialize_data_directory(const ClusterConfig& config, NodeId node) {
  const Topology topology = config.make_topology();
  return NodeStorage::create_storage(make_storage_location(config, topology, node),
                                     PeerSessions::create_record(topology));
}

absl::StatusOr<std::unique_ptr<Server>> start_server(const ClusterConfig& config, ServerOptions options) {
  if (absl::Status status = check_listen_addresses(config, options); !status.ok()) return status;
  // Debian builds Abseil with a deadlock detector, which records a stack trace for the locks that gRPC takes.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  auto server = std::make_unique<NodeServer>(config, std::move(options));
  if (absl::Status status = server->start_components(); !status.ok()) return status;
  return server;
}

absl::Status run_server(const ClusterConfig& config, ServerOptions options) {
  configure_process_allocator(config.nodes[options.node].resources.memory_budget_bytes);
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);

  const NodeConfig& node = config.nodes[options.node];
  configure_process_logging(node.name);
  log_event("starting", {{"version", TIDELINE_VERSION},
                         {"client_address", node.client.listen.to_string()},
                         {"data_directory", node.data_directory.string()},
                         {"worker_threads", node.resources.worker_threads}});
  absl::StatusOr<std::unique_ptr<Server>> server = start_server(config, std::move(options));
  if (!server.ok()) return server.status();

  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  log_event("stopping", {{"signal", sigabbrev_np(signal_number)}});
  server->reset();
  log_event("stopped");
  return absl::OkStatus();
}

}  // namespace tideline
