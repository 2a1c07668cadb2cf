// The service Feed on a node, which only names the archivers that serve the change feed.
#pragma once

#include <map>
#include <mutex>

#include "base/time.h"
#include "tideline/v1/feed.grpc.pb.h"
#include "tideline/v1/replica.pb.h"

namespace tideline {

class Authorizer;

// Fails with UNAVAILABLE, so that the caller tries another server, if `request` names another cluster.
grpc::Status check_feed_cluster(const v1::FeedRequest& request, const std::string& cluster_id);

// Thread-safe.
class FeedDirectory final : public v1::Feed::Service {
 public:
  static constexpr Duration kAnnouncementInterval = std::chrono::seconds(1);

  FeedDirectory(std::string cluster_id, Authorizer& authorizer);

  grpc::Status add_server(const v1::AnnounceFeedRequest& request);
  grpc::Status ReadFeed(grpc::ServerContext* context, const v1::FeedRequest* request,
                        grpc::ServerWriter<v1::FeedBatch>* writer) override;

 private:
  struct Announcement {
    Time time;
    bool is_local = false;
  };

  // Returns the archivers of this site first.
  std::vector<std::string> list_servers();
  void remove_expired_servers();

  const std::string cluster_id_;
  Authorizer& authorizer_;
  std::mutex mutex_;
  // By address.
  std::map<std::string, Announcement> servers_;
};

}  // namespace tideline
