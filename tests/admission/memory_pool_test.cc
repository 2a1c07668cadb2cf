#include "admission/memory_pool.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

TEST(MemoryPoolTest, OneHolderStopsAtHalfOfTheLimit) {
  MemoryPool pool(100, 2);
  pool.add_bytes(0, 49);
  EXPECT_TRUE(pool.has_capacity(0));
  pool.add_bytes(0, 1);
  EXPECT_FALSE(pool.has_capacity(0));
  EXPECT_FALSE(pool.is_full());
}

TEST(MemoryPoolTest, HolderOfAnItemPastTheLimitDoesNotBlockTheOthers) {
  MemoryPool pool(100, 3);
  const MemoryCharge stalled_charge(pool, 0, 500);
  EXPECT_TRUE(pool.is_full(400));
  EXPECT_TRUE(pool.has_capacity(1));
  {
    const MemoryCharge second_charge(pool, 1, 500);
    EXPECT_FALSE(pool.has_capacity(2));
  }
  EXPECT_TRUE(pool.has_capacity(2));
  EXPECT_FALSE(pool.is_full(401));
}

TEST(MemoryPoolTest, OnlyOneHolderExceedsASmallPoolByTheLargestTransaction) {
  MemoryPool pool(kMaxTransactionBytes / 2, 2);
  EXPECT_TRUE(pool.allows_item(kMaxTransactionBytes));
  pool.add_bytes(0, kMaxTransactionBytes);
  EXPECT_FALSE(pool.allows_item(kMaxTransactionBytes));
  EXPECT_TRUE(pool.has_capacity(1) && pool.allows_item(kMaxValueBytes));
}

}  // namespace
}  // namespace tideline
