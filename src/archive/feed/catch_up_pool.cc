#include "archive/feed/catch_up_pool.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "archive/feed/memory_limits.h"

namespace tideline::archive {
namespace {

constexpr Duration kRemovalInterval = std::chrono::milliseconds(100);

bool is_in_use(const std::shared_ptr<SharedFeed>& feed) { return feed.use_count() > 1; }

}  // namespace

CatchUpPool::CatchUpPool(SourceFactory make_source)
    : make_source_(std::move(make_source)), removal_loop_(1, 1, [this](size_t, const std::stop_token&) {
        remove_unused_feeds();
        return kRemovalInterval;
      }) {}

std::shared_ptr<SharedFeed> CatchUpPool::acquire_feed(uint64_t clock, bool needs_exact_start) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<SharedFeed> rearmost_feed;
  for (const std::shared_ptr<SharedFeed>& feed : feeds_) {
    if (!is_in_use(feed) || feed->has_failed() || !feed->find_first_step(clock, /*is_ordered=*/true))
      continue;
    const uint64_t resolved_clock = feed->get_resolved_clock();
    if (needs_exact_start ? feed->get_after_clock() != clock : resolved_clock + kMaxJoinDistance < clock)
      continue;
    if (rearmost_feed == nullptr || resolved_clock < rearmost_feed->get_resolved_clock())
      rearmost_feed = feed;
  }
  if (rearmost_feed != nullptr || feed_count_ == kMaxCatchUpFeedCount) return rearmost_feed;
  ++feed_count_;
  absl::Cleanup restore_count = [this] { --feed_count_; };
  feeds_.push_back(std::make_shared<SharedFeed>(make_source_(clock), clock,
                                                [this] { return kMaxLaggingStepBytes / feed_count_; }));
  std::move(restore_count).Cancel();
  return feeds_.back();
}

void CatchUpPool::remove_unused_feeds() {
  std::unique_lock lock(mutex_);
  const auto unused = std::partition(feeds_.begin(), feeds_.end(), is_in_use);
  std::vector<std::shared_ptr<SharedFeed>> unused_feeds(std::make_move_iterator(unused),
                                                        std::make_move_iterator(feeds_.end()));
  feeds_.erase(unused, feeds_.end());
  lock.unlock();
  for (std::shared_ptr<SharedFeed>& feed : unused_feeds) {
    feed.reset();
    --feed_count_;
  }
}

}  // namespace tideline::archive
