// How streams share the steps of a reader.
#include <gtest/gtest.h>

#include "archive/archive_error.h"
#include "archive/feed/catch_up_pool.h"
#include "archive/feed/memory_limits.h"

namespace tideline::archive {
namespace {

constexpr uint64_t kSecond = 1'000'000;
constexpr uint64_t kGapClock = 1000 * kSecond;
constexpr Duration kTimeout = std::chrono::seconds(60);

// Each step has one transaction, which is a second after the last, and takes a quarter of the pool's memory.
class FakeSource final : public StepSource {
 public:
  explicit FakeSource(uint64_t after_clock) : after_clock_(after_clock) {}

  std::optional<uint64_t> get_start_clock() const override { return after_clock_; }
  uint64_t get_search_progress() const override { return 0; }
  uint64_t get_update_count() const override { return step_count_; }
  FeedStep take_step(Duration /*timeout*/) override {
    const uint64_t clock = after_clock_ + ++step_count_ * kSecond;
    if (clock == kGapClock) throw LogGapError("gap");
    return {.ordered = {{{.clock = clock}, 1, "", "change"}},
            .resolved_clock = clock,
            .ordered_bytes = kMaxLaggingStepBytes / 4};
  }

 private:
  const uint64_t after_clock_;
  std::atomic<uint64_t> step_count_ = 0;
};

class CatchUpPoolTest : public testing::Test {
 protected:
  std::shared_ptr<SharedFeed> acquire_feed(uint64_t seconds, bool needs_exact_start = false) {
    return pool.acquire_feed(seconds * kSecond, needs_exact_start);
  }

  CatchUpPool pool{[](uint64_t after_clock) { return std::make_unique<FakeSource>(after_clock); }};
};

TEST_F(CatchUpPoolTest, StreamsAtNearbyCursorsSelectTheRearmostFeed) {
  const auto first_feed = acquire_feed(103);
  EXPECT_EQ(acquire_feed(105), first_feed);
  const auto rear_feed = acquire_feed(100);
  EXPECT_NE(rear_feed, first_feed);
  EXPECT_EQ(acquire_feed(103), rear_feed);
  EXPECT_EQ(acquire_feed(103, /*needs_exact_start=*/true), first_feed);
  EXPECT_EQ(acquire_feed(200)->get_after_clock(), 200 * kSecond);
}

TEST_F(CatchUpPoolTest, AFeedAdvancesWithItsFastestStreamAndDropsTheStepsOfSlowerOnes) {
  const auto feed = acquire_feed(100);
  uint64_t slow_number = feed->find_first_step(100 * kSecond, /*is_ordered=*/true).value();
  uint64_t fast_number = slow_number;
  EXPECT_EQ(feed->read_step(fast_number, kTimeout), feed->read_step(slow_number, kTimeout));
  for (uint64_t seconds = 102; seconds <= 110; ++seconds)
    ASSERT_EQ(feed->read_step(fast_number, kTimeout)->resolved_clock, seconds * kSecond);
  EXPECT_LE(feed->get_source().get_update_count(), 11);
  EXPECT_EQ(feed->read_step(slow_number, kTimeout), nullptr);
  EXPECT_EQ(acquire_feed(107), feed);
  EXPECT_EQ(acquire_feed(105)->get_after_clock(), 105 * kSecond);
}

TEST_F(CatchUpPoolTest, NoStreamJoinsAFailedFeed) {
  const auto feed = acquire_feed(999);
  uint64_t number = 0;
  EXPECT_THROW(feed->read_step(number, kTimeout), LogGapError);
  EXPECT_NE(acquire_feed(1001), feed);
}

TEST_F(CatchUpPoolTest, LimitsTheFeedsAndNotTheStreams) {
  std::vector<std::shared_ptr<SharedFeed>> feeds;
  while (feeds.size() < kMaxCatchUpFeedCount) feeds.push_back(acquire_feed(100 + 10 * feeds.size()));
  EXPECT_EQ(acquire_feed(1), nullptr);
  EXPECT_EQ(acquire_feed(101), feeds.front());
  feeds.pop_back();
  while (acquire_feed(1) == nullptr) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

}  // namespace
}  // namespace tideline::archive
