// The service Feed on an archiver.
#pragma once

#include "archive/feed/live_feed.h"
#include "archive/feed/shared_clock_reader.h"
#include "server/frontend/authorization.h"
#include "tideline/v1/feed.grpc.pb.h"

namespace tideline::archive {

// Streams that keep up share one LiveFeed. A stream that is behind has its own reader until it has caught up.
class FeedService final : public v1::Feed::Service {
 public:
  static constexpr int kMaxStreamCount = 256;

  // It prefers the replicas at `site`.
  FeedService(ReplicaClient& client, const Archive& archive, SiteId site, Authorizer& authorizer);

  grpc::Status ReadFeed(grpc::ServerContext* context, const v1::FeedRequest* request,
                        grpc::ServerWriter<v1::FeedBatch>* writer) override;
  // Ends the LiveFeed and clears the cache if no stream uses them, so that a feed without consumers costs
  // nothing.
  void release_idle_feed();

 private:
  class Stream;

  std::shared_ptr<const LiveFeed> acquire_live_feed();

  SharedArchive archive_;
  const LogSources sources_;
  Authorizer& authorizer_;
  SharedClockReader clock_reader_;
  std::atomic<int> lagging_stream_count_ = 0;
  std::mutex mutex_;
  std::shared_ptr<const LiveFeed> live_feed_;
  Time last_use_time_;
};

}  // namespace tideline::archive
