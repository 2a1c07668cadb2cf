#include "protocol/split/dominance_meter.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tideline {
namespace {

TEST(DominanceMeter, FollowsTheShareOfTheBusiestPartition) {
  Random random(1);
  DominanceMeter meter;
  EXPECT_FALSE(meter.is_dominated());
  for (const int percentage : {0, 100, 45, 80, 0}) {
    for (int count = 0; count < 100'000; ++count)
      meter.record_write(random.draw_chance(percentage) ? 1 : random.draw_integer(2, 1000), 64 << 10);
    EXPECT_EQ(meter.is_dominated(), percentage >= 80) << percentage;
  }
}

}  // namespace
}  // namespace tideline
