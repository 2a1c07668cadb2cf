#include "protocol/commit/append_limit.h"

#include <gtest/gtest.h>

#include <deque>

namespace tideline {
namespace {

class AppendLimitTest : public testing::Test {
 protected:
  // Shards 0 and 1 have the home 0. No node stores both shard 0 and shard 4.
  AppendLimitTest() {
    topology_.shards = {{.replicas = {0, 1, 2}},
                        {.replicas = {0, 1, 2}},
                        {.replicas = {1, 2, 0}},
                        {.replicas = {2, 0, 1}},
                        {.replicas = {3, 4, 5}}};
  }

  // Appends to the first `key_count` items of one partition of `shard`.
  void add_appends(ShardId shard, int key_count) {
    std::string& partition = strings_.emplace_back("p");
    while (topology_.find_shard(partition) != shard) partition += 'p';
    for (int index = 0; index < key_count; ++index) {
      operations_.push_back({.kind = OperationKind::kAppend,
                             .partition = partition,
                             .item = strings_.emplace_back(std::to_string(index))});
    }
  }
  uint32_t compute_limit() const {
    return compute_home_append_mebibytes(operations_, topology_, uint64_t{48} << 20);
  }

  Topology topology_;
  std::deque<std::string> strings_;
  std::vector<Operation> operations_;
};

TEST_F(AppendLimitTest, AppendsThatFitEveryNodeHaveNoLimit) {
  for (const ShardId shard : {0, 1, 2, 4}) add_appends(shard, 100);
  EXPECT_EQ(compute_limit(), 0U);
}

TEST_F(AppendLimitTest, RepeatedKeyCountsOnce) {
  for (int round = 0; round < 16; ++round) {
    for (const ShardId shard : {0, 1, 2, 3}) add_appends(shard, 4);
  }
  EXPECT_EQ(compute_limit(), 0U);
}

TEST_F(AppendLimitTest, HomeWithFewKeysLeavesItsShareToTheOthers) {
  for (const ShardId shard : {0, 1, 2}) add_appends(shard, 16);
  add_appends(3, 2);
  EXPECT_EQ(compute_limit(), 30U);
  add_appends(3, 16);
  EXPECT_EQ(compute_limit(), 16U);
}

}  // namespace
}  // namespace tideline
