// The building blocks of the runtime, without a cluster.
#include <gmock/gmock.h>

#include "server/frontend/send_window.h"
#include "server/monitoring/frontend_statistics.h"
#include "server/runtime/answer_queue.h"

namespace tideline {
namespace {

TEST(SendWindowTest, FollowsTheSizeOfRecentResults) {
  SendWindow window({.send_count = 100, .bytes = 10'000}, 5000);
  window.add_send(10, true);
  window.add_send(10, false);
  EXPECT_FALSE(window.is_full());
  window.add_send(10, true);
  EXPECT_TRUE(window.is_full());
  window.record_result_size(8);
  EXPECT_FALSE(window.is_full());
  window.record_result_size(1 << 20);
  window.remove_send(10, true);
  EXPECT_TRUE(window.is_full());
  window.remove_send(10, true);
  EXPECT_FALSE(window.is_full());
}

TEST(AnswerQueueTest, WakesAnArmedConsumerOnce) {
  AnswerQueue queue;
  int wakeup_count = 0;
  const auto wake_consumer = [&] { ++wakeup_count; };
  ASSERT_TRUE(queue.arm_wakeup(wake_consumer));
  EXPECT_FALSE(queue.disarm_wakeup());
  ASSERT_TRUE(queue.arm_wakeup(wake_consumer));
  queue.push_batch({});
  queue.push_batch({});
  EXPECT_TRUE(queue.disarm_wakeup());
  EXPECT_EQ(wakeup_count, 1);
  EXPECT_FALSE(queue.arm_wakeup(wake_consumer));
}

TEST(LatencyHistogramTest, BucketsIncludeTheirUpperBound) {
  LatencyHistogram histogram;
  for (const int64_t latency : {0L, 250L, 251L, 500L, 501L, 1L << 40})
    histogram.record_latency(Duration(latency));
  EXPECT_EQ(histogram.buckets[0].get_value(), 2);
  EXPECT_EQ(histogram.buckets[1].get_value(), 2);
  EXPECT_EQ(histogram.buckets[2].get_value(), 1);
  EXPECT_EQ(histogram.buckets.back().get_value(), 1);
}

}  // namespace
}  // namespace tideline
