// The gRPC server of a node, with its front-end threads.
#pragma once

#include <absl/status/status.h>
#include <grpcpp/grpcpp.h>

#include <memory>
#include <vector>

#include "server/frontend/admin_service.h"
#include "server/frontend/client_listener.h"
#include "server/frontend/frontend_thread.h"

namespace tideline {

class FeedDirectory;

class Frontend {
 public:
  explicit Frontend(NodeMonitor& monitor);
  // Gives clients a moment to receive their last answers, and closes the connections. If `start` succeeded,
  // the runtime's workers must have stopped.
  ~Frontend();

  // Binds the node's client address.
  absl::Status start_serving();
  Authorizer& get_authorizer() { return services_.authorizer; }

 private:
  NodeRuntime& runtime_;
  NodeMonitor& monitor_;
  FrontendServices services_;
  AdminService admin_service_;
  std::unique_ptr<FeedDirectory> feed_directory_;
  std::unique_ptr<grpc::Service> diagnostics_service_;
  std::unique_ptr<grpc::Service> replica_service_;
  std::unique_ptr<grpc::Service> topology_service_;
  std::unique_ptr<grpc::Service> retention_service_;
  std::vector<std::unique_ptr<grpc::ServerCompletionQueue>> queues_;
  std::unique_ptr<grpc::Server> server_;
  std::vector<std::unique_ptr<FrontendThread>> threads_;
  std::unique_ptr<ClientListener> listener_;
};

}  // namespace tideline
