#include "server/runtime/memory_plan.h"

#include <gmock/gmock.h>

#include "config/config_error.h"
#include "storage/memory_budget.h"

namespace tideline {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

TEST(MemoryPlanTest, StorageAndAllReplicasFitTheBudget) {
  constexpr size_t kReplicaCount = 39;
  for (const uint64_t budget_bytes : {1024 * kMebibyte, 2048 * kMebibyte, 8192 * kMebibyte}) {
    const MemoryPlan plan(budget_bytes);
    const size_t replica_bytes = plan.limit_options({}, kReplicaCount).max_unconfirmed_bytes;
    EXPECT_LT(plan.get_storage_bytes() + kReplicaCount * replica_bytes, budget_bytes);
    EXPECT_GT(plan.get_storage_bytes() + kReplicaCount * replica_bytes, budget_bytes / 10 * 9);
  }
}

TEST(MemoryPlanTest, BudgetMustHoldTheWriteBuffersOfAllReplicas) {
  const auto check_budget = [](uint64_t mebibytes, size_t replica_count) {
    check_replica_count({.name = "a-1", .resources = {.memory_budget_bytes = mebibytes * kMebibyte}},
                        replica_count);
  };
  EXPECT_NO_THROW(check_budget(64, 64));
  EXPECT_NO_THROW(check_budget(256, 120));
  EXPECT_NO_THROW(check_budget(8192, 4096));
  EXPECT_THAT([&] { check_budget(256, 600); }, testing::ThrowsMessage<ConfigError>(testing::HasSubstr(
                                                   "memory_budget of node a-1 is 256MiB, which is too small "
                                                   "for its 600 shard replicas; raise it to 1GiB")));
  EXPECT_NO_THROW(check_budget(1024, 600));
}

TEST(MemoryPlanTest, LowerConfiguredLimitsStay) {
  const ProtocolOptions options =
      MemoryPlan(8192 * kMebibyte).limit_options({.max_unconfirmed_bytes = 4096}, 1);
  EXPECT_EQ(options.max_unconfirmed_bytes, 4096U);
  EXPECT_EQ(options.max_in_flight_bytes, ProtocolOptions().max_in_flight_bytes);
}

TEST(MemoryPlanTest, TheSmallestBudgetHoldsStorageAndALargeTransaction) {
  const MemoryPlan plan(64 * kMebibyte);
  EXPECT_EQ(plan.get_storage_bytes(), MemoryBudget::kMinTotalBytes);
  EXPECT_EQ(plan.limit_options({}, 1000).max_unconfirmed_bytes, 8 * kMebibyte);
}

}  // namespace
}  // namespace tideline
