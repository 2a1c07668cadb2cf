// The feeds of the streams that are behind. Decoding all shards takes far longer than selecting the share of
// one consumer, so streams at nearby cursors share one.
#pragma once

#include <atomic>

#include "archive/feed/shared_feed.h"
#include "archive/tasks.h"

namespace tideline::archive {

// Thread-safe.
class CatchUpPool {
 public:
  // A stream joins a feed that is at most this many microseconds behind its cursor.
  static constexpr uint64_t kMaxJoinDistance = 5'000'000;

  using SourceFactory = std::function<std::unique_ptr<StepSource>(uint64_t after_clock)>;

  explicit CatchUpPool(SourceFactory make_source);

  size_t get_feed_count() const { return feed_count_; }
  // Returns the rearmost feed in use that has all transactions above `clock`, so that the streams which start
  // together select the same. With `needs_exact_start`, its after_clock must be `clock`. Otherwise it returns
  // a new feed, or null if there are kMaxCatchUpFeedCount.
  std::shared_ptr<SharedFeed> acquire_feed(uint64_t clock, bool needs_exact_start);

 private:
  void remove_unused_feeds();

  const SourceFactory make_source_;
  std::atomic<size_t> feed_count_ = 0;
  std::mutex mutex_;
  std::vector<std::shared_ptr<SharedFeed>> feeds_;
  // The destructor of a feed waits for its requests, and a stream must not be silent meanwhile.
  TaskLoop removal_loop_;
};

}  // namespace tideline::archive
