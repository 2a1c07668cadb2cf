// Serves the change feed, and keeps telling the nodes where.
#pragma once

#include <grpcpp/server.h>

#include "archive/feed/feed_service.h"
#include "server/frontend/client_listener.h"

namespace tideline::archive {

// The certificate of `node` and the grants, as last loaded.
struct FeedAccess {
  // Throws if the certificates are invalid.
  FeedAccess(const ClusterConfig& config, NodeId node);

  // See Server::reload_access.
  absl::Status reload_rules(const AccessRules& rules);

  const std::string node_name;
  Authorizer authorizer;
  const std::shared_ptr<grpc::ServerCredentials> credentials;
};

class FeedServer {
 public:
  // It listens on the host of the client address of `access.node_name`. If `port` is 0, the system chooses
  // one. Throws if it cannot listen.
  FeedServer(ReplicaClient& client, const Archive& archive, FeedAccess& access, uint16_t port);
  ~FeedServer();

  const std::string& get_address() const { return address_; }
  // Extends the announcements to added nodes.
  void set_node_count(size_t node_count) { loop_.value().extend_tasks(node_count); }

 private:
  FeedService service_;
  std::unique_ptr<grpc::Server> server_;
  ConnectionStatistics connection_statistics_;
  std::unique_ptr<ClientListener> listener_;
  std::string address_;
  std::optional<TaskLoop> loop_;
};

}  // namespace tideline::archive
