#include "storage/log/sync_latency.h"

#include "storage/test_node.h"

namespace tideline {
namespace {

using std::chrono::milliseconds;

TEST(SyncLatency, FollowsSmallSyncsButNeitherAStallNorLargeWrites) {
  SyncLatency latency;
  for (int count = 0; count < 9; ++count) latency.record_sync(4096, milliseconds(1));
  for (int count = 0; count < 20; ++count) latency.record_sync(size_t{4} << 20, milliseconds(200));
  for (int count = 0; count < 4; ++count) latency.record_sync(4096, milliseconds(100));
  EXPECT_EQ(latency.get_estimate(), milliseconds(1));
  latency.record_sync(4096, milliseconds(100));
  EXPECT_EQ(latency.get_estimate(), milliseconds(100));
}

TEST(SyncLatency, IsMeasuredByTheLog) {
  TestNode node;
  node.reopen();
  for (EpochIndex index = 1; index <= 5; ++index) {
    node.append_epoch(0, index, 1, "epoch");
    node.sync_log();
  }
  EXPECT_GT(node.get_log().get_sync_latency(), Duration(0));
}

}  // namespace
}  // namespace tideline
