// The service Feed on a node, which only names the archivers that serve the change feed.
#pragma once

#include "server/monitoring/feed_servers.h"
#include "tideline/v1/feed.grpc.pb.h"
#include "tideline/v1/replica.pb.h"

namespace tideline {

class Authorizer;
class PeerExchange;

// Fails with UNAVAILABLE, so that the caller tries another server, if `request` names another cluster.
grpc::Status check_feed_cluster(const v1::FeedRequest& request, const std::string& cluster_id);

// Thread-safe.
class FeedDirectory final : public v1::Feed::Service {
 public:
  static constexpr Duration kAnnouncementInterval = FeedServers::kAnnouncementInterval;

  FeedDirectory(std::string cluster_id, Authorizer& authorizer, FeedServers& servers,
                PeerExchange& peer_exchange);

  grpc::Status add_server(const v1::AnnounceFeedRequest& request);
  grpc::Status ReadFeed(grpc::ServerContext* context, const v1::FeedRequest* request,
                        grpc::ServerWriter<v1::FeedBatch>* writer) override;

 private:
  const std::string cluster_id_;
  Authorizer& authorizer_;
  FeedServers& servers_;
  PeerExchange& peer_exchange_;
};

}  // namespace tideline
