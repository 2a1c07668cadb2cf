// Accepts the connections of clients and passes them to gRPC. gRPC's own listener has no limit on their
// number, stops for good after EMFILE, and gives no access to their socket options.
#pragma once

#include <absl/status/statusor.h>
#include <grpcpp/server_builder.h>

#include <memory>

#include "config/address.h"
#include "server/frontend/handshake_budget.h"
#include "server/monitoring/frontend_statistics.h"

namespace tideline {

class Authorizer;

// Returns how many clients may connect to a process that may open `descriptor_limit` files. Fails if storage
// and peers would leave too few.
absl::StatusOr<size_t> compute_connection_limit(size_t descriptor_limit);

struct ClientListenerOptions {
  Address address;
  // A further connection replaces an unauthenticated one, or is closed at once, so that its client fails
  // over.
  size_t max_connection_count = 0;
  // A connection ends if its client acknowledges no data for this long.
  std::chrono::milliseconds acknowledgement_timeout{0};
  // New connections wait while it has no balance. Only TLS handshakes use it up.
  std::shared_ptr<HandshakeBudget> handshake_budget = std::make_shared<HandshakeBudget>();
  // While more than half of the connections are in use, those whose callers it refuses are closed.
  const Authorizer* authorizer = nullptr;
};

// Destruction closes the listening sockets, and leaves the connections to gRPC.
class ClientListener {
 public:
  virtual ~ClientListener() = default;

  virtual uint16_t get_port() const = 0;
};

// The server of `acceptor` has started, and must not shut down before the listener is destroyed.
absl::StatusOr<std::unique_ptr<ClientListener>> start_client_listener(
    const ClientListenerOptions& options,
    std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor,
    ConnectionStatistics& statistics);

}  // namespace tideline
