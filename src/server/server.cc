#include "server/server.h"

#include <absl/synchronization/mutex.h>
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/descriptor_limit.h"
#include "base/throw_on_error.h"
#include "server/access/access_reload.h"
#include "server/frontend/frontend.h"
#include "server/logging.h"
#include "server/monitoring/metrics.h"
#include "server/monitoring/metrics_endpoint.h"
#include "server/runtime/node_runtime.h"
#include "server/runtime/process_allocator.h"
#include "server/stop_delay.h"
#include "server/stop_signals.h"
#include "server/topology/node_setup.h"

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
      : runtime_(config, std::move(options)), monitor_(runtime_), frontend_(monitor_) {}
  ~NodeServer() override {
    monitor_.stop_monitoring();
    runtime_.drain_and_stop_workers();
  }

  absl::Status reload_access(const AccessRules& rules) override {
    const absl::Status status = frontend_.get_authorizer().reload_policy(
        rules, [this](const TlsFiles& files) { return runtime_.reload_certificates(files); });
    return status.ok() ? monitor_.read_certificate_expiry() : status;
  }

  absl::Status reload_addresses(const ClusterConfig& config) override {
    return runtime_.reload_addresses(config);
  }

  void delay_stop(absl::FunctionRef<bool(Duration)> wait_for_cancellation) override {
    delay_stop_while_needed(runtime_, wait_for_cancellation);
  }

  absl::Status start_components() {
    absl::Status status = runtime_.start_node();
    if (status.ok()) status = monitor_.start_monitoring();
    if (status.ok()) status = frontend_.start_serving();
    const std::optional<Endpoint>& metrics = runtime_.get_node_config().metrics;
    if (!status.ok() || !metrics) return status;
    auto endpoint = start_metrics_endpoint(metrics->listen, [this] { return format_metrics(monitor_); });
    if (!endpoint.ok()) return endpoint.status();
    metrics_endpoint_ = *std::move(endpoint);
    return absl::OkStatus();
  }

 private:
  NodeRuntime runtime_;
  NodeMonitor monitor_;
  Frontend frontend_;
  std::unique_ptr<MetricsEndpoint> metrics_endpoint_;
};

void reload_node_addresses(const std::filesystem::path& file, Server& server) {
  try {
    throw_on_error(server.reload_addresses(read_cluster_config(file)));
  } catch (const std::runtime_error& error) {
    log_event("the previous addresses of the nodes stay", {{"cause", error.what()}});
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<Server>> start_server(const ClusterConfig& config, ServerOptions options) {
  if (absl::Status status = check_listen_addresses(config, options); !status.ok()) return status;
  // Debian builds Abseil with a deadlock detector, which records a stack trace for the locks that gRPC takes.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  const absl::StatusOr<NodeSetup> setup = load_node_setup(config, options.node, options.versions);
  if (!setup.ok()) return setup.status();
  options.node = setup->node;
  options.versions.active = std::max(options.versions.active, setup->cluster_version);
  auto server = std::make_unique<NodeServer>(setup->config, std::move(options));
  if (absl::Status status = server->start_components(); !status.ok()) return status;
  return server;
}

absl::Status run_server(const ClusterConfig& config, ServerOptions options) {
  const NodeConfig& node = config.nodes[options.node];
  check_memory_budget(node, read_cgroup_limits());
  configure_process_allocator(node.resources.memory_budget_bytes);
  raise_descriptor_limit();
  const sigset_t signals = configure_signals();
  configure_process_logging(node.name);
  log_event("starting", {{"version", TIDELINE_VERSION},
                         {"client_address", node.client.listen.to_string()},
                         {"data_directory", node.data_directory.string()},
                         {"worker_threads", node.resources.worker_threads},
                         {"memory_budget_bytes", node.resources.memory_budget_bytes}});
  options.on_removal = [] {
    log_event("removed from the cluster");
    kill(getpid(), SIGINT);
  };
  absl::StatusOr<std::unique_ptr<Server>> server = start_server(config, std::move(options));
  if (!server.ok()) {
    // The caller would block while it prints the error.
    if (!flush_logs()) std::_Exit(EXIT_FAILURE);
    return server.status();
  }

  const auto reload_file = [&] {
    reload_node_addresses(config.file, **server);
    reload_access_rules(config, [&](const AccessRules& rules) { return (*server)->reload_access(rules); });
  };
  const int signal_number = wait_for_stop_signal(signals, reload_file);
  // SIGINT skips the delay, or ends it.
  if (signal_number == SIGTERM)
    (*server)->delay_stop(
        [&](Duration timeout) { return poll_stop_signal(signals, timeout, reload_file) == SIGINT; });
  log_event("stopping", {{"signal", sigabbrev_np(signal_number)}});
  server->reset();
  log_event("stopped");
  flush_logs();
  return absl::OkStatus();
}

}  // namespace tideline
