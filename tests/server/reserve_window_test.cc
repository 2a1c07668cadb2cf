#include "server/frontend/reserve_window.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

class ReserveWindowTest : public testing::Test {
 protected:
  static constexpr size_t kSendBytes = 1000;
  static constexpr uint32_t kCapacity = 1000;
  static constexpr ShardId kSlowShard = 63;

  // Adds sends to `shards` until one is refused, and returns their count.
  uint32_t fill_reserve(const ShardList& shards) {
    const uint32_t first_slot = next_slot_;
    while (reserve_.has_capacity(shards, kSendBytes)) reserve_.add_send(next_slot_++, shards, kSendBytes);
    return next_slot_ - first_slot;
  }

  ReserveWindow reserve_{{.send_count = 1'000'000, .bytes = 8 * kSendBytes * kCapacity}};
  uint32_t next_slot_ = 0;
};

TEST_F(ReserveWindowTest, SlowShardTakesHalfUntilItsSendsAreAnswered) {
  EXPECT_EQ(fill_reserve({kSlowShard}), kCapacity / 2);
  EXPECT_EQ(fill_reserve({0}), kCapacity / 4);
  for (uint32_t slot = 0; slot < next_slot_; ++slot) reserve_.remove_send(slot);
  EXPECT_EQ(fill_reserve({kSlowShard}), kCapacity / 2);
}

TEST_F(ReserveWindowTest, ShardThatSharesItsSendsWithASlowOneKeepsCapacity) {
  fill_reserve({0, kSlowShard});
  EXPECT_GT(fill_reserve({0}), kCapacity / 10);
  EXPECT_GT(fill_reserve({0, 1}), kCapacity / 20);
}

TEST_F(ReserveWindowTest, ManyShardSetsWithASlowShardLeaveCapacity) {
  for (ShardId shard = 1; shard < kSlowShard; ++shard) fill_reserve({shard, kSlowShard});
  EXPECT_GT(fill_reserve({0}), kCapacity / 10);
  EXPECT_LT(next_slot_, kCapacity);
}

TEST(ReserveWindow, BoundsTheCountOfEmptySends) {
  ReserveWindow reserve({.send_count = 80, .bytes = 80'000});
  uint32_t send_count = 0;
  for (ShardId shard = 0; shard < 64; ++shard) {
    if (reserve.has_capacity({shard}, 0)) reserve.add_send(send_count++, {shard}, 0);
  }
  EXPECT_EQ(send_count, 9);
}

}  // namespace
}  // namespace tideline
