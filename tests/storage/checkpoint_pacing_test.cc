#include "storage/log/checkpoint_pacing.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

TEST(CheckpointPacingTest, ShardsThatStartTogetherTakeTurnsAtEqualDistances) {
  constexpr uint64_t kPeriodBytes = 4000;
  constexpr ShardId kShardCount = 40;
  std::vector<PinnedLog> logs;
  for (ShardId shard = 0; shard < kShardCount; ++shard) logs.push_back({0, shard});
  uint64_t last_position = 0;
  for (uint64_t position = 1; position <= 3 * kPeriodBytes; ++position) {
    for (PinnedLog& log : logs) ASSERT_LE(++log.byte_count, kPeriodBytes + 1);
    if (const std::optional<ShardId> shard = pick_paced_checkpoint(logs, kPeriodBytes)) {
      ASSERT_NEAR(position - last_position, double{kPeriodBytes} / kShardCount, 1);
      last_position = position;
      logs[*shard].byte_count = 0;
    }
  }
  EXPECT_GT(last_position, 2 * kPeriodBytes);
}

TEST(CheckpointPacingTest, AsksForNothingWhileOtherCausesKeepTheShardsWithinThePeriod) {
  EXPECT_EQ(pick_paced_checkpoint({{100, 0}, {200, 1}, {300, 2}}, 600), std::nullopt);
  EXPECT_EQ(pick_paced_checkpoint({{600, 7}}, 600), std::nullopt);
  EXPECT_EQ(pick_paced_checkpoint({{601, 7}}, 600), 7);
}

}  // namespace
}  // namespace tideline
