// The service Feed on an archiver.
#pragma once

#include "archive/feed/catch_up_pool.h"
#include "archive/feed/cluster_reader.h"
#include "archive/feed/shared_clock_reader.h"
#include "server/frontend/authorization.h"
#include "tideline/v1/feed.grpc.pb.h"

namespace tideline::archive {

// Streams that keep up share the live feed. The others use a CatchUpPool until they have caught up.
class FeedService final : public v1::Feed::Service {
 public:
  static constexpr int kMaxStreamCount = 256;

  // It prefers the replicas at `site`.
  FeedService(ReplicaClient& client, const Archive& archive, SiteId site, Authorizer& authorizer);

  grpc::Status ReadFeed(grpc::ServerContext* context, const v1::FeedRequest* request,
                        grpc::ServerWriter<v1::FeedBatch>* writer) override;
  // Ends the live feed and clears the cache if no stream uses them, so that a feed without consumers costs
  // nothing.
  void release_idle_feed();

 private:
  class Stream;

  std::shared_ptr<SharedFeed> acquire_live_feed();
  std::unique_ptr<StepSource> make_catch_up_reader(uint64_t after_clock);

  SharedArchive archive_;
  const LogSources sources_;
  Authorizer& authorizer_;
  SharedClockReader clock_reader_;
  CatchUpPool catch_up_pool_{std::bind_front(&FeedService::make_catch_up_reader, this)};
  std::mutex mutex_;
  std::shared_ptr<SharedFeed> live_feed_;
  Time last_use_time_;
};

}  // namespace tideline::archive
