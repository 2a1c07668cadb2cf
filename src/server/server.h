// One Tideline node: its storage, peer transport, protocol workers, gRPC front end and metrics endpoint.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <functional>
#include <memory>

#include "base/cluster_version.h"
#include "config/cluster_config.h"
#include "model/ids.h"
#include "server/server_limits.h"

namespace tideline {

struct ServerOptions {
  // The index in ClusterConfig::nodes, which holds the node's addresses, data directory and resources.
  NodeId node = 0;
  // Allows listen addresses other than loopback without TLS.
  bool is_insecure = false;
  ServerLimits limits;
  // The data directory may raise `active`.
  ClusterVersions versions;
  // Called, from any thread, when the node learns that it is being removed. Its owner should then stop it.
  std::function<void()> on_removal = [] {};
};

// A running node.
class Server {
 public:
  // A planned stop: refuses new sends, hands over leadership, answers the sends in flight and joins the
  // threads. It takes about ServerLimits::drain_timeout at most, even if every other node is down.
  virtual ~Server() = default;

  // Reads the certificates again, and applies them and `rules`, also to open connections. If either is
  // invalid, nothing changes.
  virtual absl::Status reload_access(const AccessRules& rules) = 0;
  // Takes the addresses of the other nodes from `config`, a later version of the cluster file.
  virtual absl::Status reload_addresses(const ClusterConfig& config) = 0;
  // See delay_stop_while_needed.
  virtual void delay_stop(absl::FunctionRef<bool(Duration)> wait_for_cancellation) = 0;
};

// Recovers the data directory, binds the addresses and starts the threads. The node serves transactions once
// its peers have answered, or after a second; until then its health check reports NOT_SERVING.
absl::StatusOr<std::unique_ptr<Server>> start_server(const ClusterConfig& config, ServerOptions options);

// Runs the node until SIGTERM, SIGINT or its removal, with logfmt log lines on stderr. Call it before the
// process starts any other thread, because threads inherit its signal mask. Throws ConfigError as
// check_memory_budget does.
absl::Status run_server(const ClusterConfig& config, ServerOptions options);

}  // namespace tideline
