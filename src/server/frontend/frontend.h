// The gRPC server of a node, with its front-end threads.
#pragma once

#include <absl/status/status.h>
#include <grpcpp/grpcpp.h>

#include <memory>
#include <span>
#include <vector>

#include "server/frontend/admin_service.h"
#include "server/frontend/frontend_thread.h"

namespace tideline {

class Frontend {
 public:
  explicit Frontend(NodeRuntime& runtime);
  // Gives clients a moment to receive their last answers, and closes the connections. If `start` succeeded,
  // the runtime's workers must have stopped.
  ~Frontend();

  // Binds the node's client address.
  absl::Status start_serving();
  // Indexed by thread.
  std::span<const FrontendStatistics> get_statistics() const { return statistics_; }

 private:
  NodeRuntime& runtime_;
  std::vector<FrontendStatistics> statistics_;
  FrontendServices services_;
  AdminService admin_service_;
  std::vector<std::unique_ptr<grpc::ServerCompletionQueue>> queues_;
  std::unique_ptr<grpc::Server> server_;
  std::vector<std::unique_ptr<FrontendThread>> threads_;
};

}  // namespace tideline
