#include "protocol/messaging/cluster_view.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kPartitionHash = 77;

TEST(ClusterViewTest, DecayingRateOfASplitShardNeitherReplacesNorErasesThatOfItsChild) {
  ClusterView view(/*node_count=*/1, /*shard_count=*/2, 1s);
  view.record_hot_partitions({0, {{kPartitionHash, 900}}});
  view.record_hot_partitions({1, {{kPartitionHash, 1000}}});
  view.record_hot_partitions({0, {{kPartitionHash, 3}}});
  EXPECT_EQ(view.get_exact_access_rate(kPartitionHash), 1000);
  view.record_hot_partitions({0, {}});
  EXPECT_EQ(view.get_exact_access_rate(kPartitionHash), 1000);
  view.record_hot_partitions({1, {{kPartitionHash, 40}}});
  EXPECT_EQ(view.get_exact_access_rate(kPartitionHash), 40);
  view.record_hot_partitions({1, {}});
  EXPECT_EQ(view.get_exact_access_rate(kPartitionHash), 0);
}

}  // namespace
}  // namespace tideline
