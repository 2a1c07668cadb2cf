// Serves the change feed, and keeps telling the nodes where.
#pragma once

#include <grpcpp/server.h>

#include "archive/feed/feed_service.h"

namespace tideline::archive {

class FeedServer {
 public:
  // It listens on the host of the client address of `node`, with that node's certificate. If `port` is 0, the
  // system chooses one. Throws if it cannot listen.
  FeedServer(ReplicaClient& client, const Archive& archive, NodeId node, uint16_t port);
  ~FeedServer();

  const std::string& get_address() const { return address_; }
  // See Server::reload_access.
  absl::Status reload_access(const AccessRules& rules);

 private:
  Authorizer authorizer_;
  FeedService service_;
  std::unique_ptr<grpc::Server> server_;
  std::string address_;
  std::optional<TaskLoop> loop_;
};

}  // namespace tideline::archive
