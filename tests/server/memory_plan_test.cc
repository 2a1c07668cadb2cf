#include "server/runtime/memory_plan.h"

#include <gmock/gmock.h>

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

TEST(MemoryPlanTest, SmallBudgetLeavesMemoryForFragmentation) {
  EXPECT_EQ(MemoryPlan(256 * kMebibyte).get_storage_bytes(), 32 * kMebibyte);
  EXPECT_EQ(MemoryPlan(512 * kMebibyte).get_storage_bytes(), 144 * kMebibyte);
  EXPECT_EQ(MemoryPlan(1024 * kMebibyte).get_storage_bytes(), 464 * kMebibyte);
}

TEST(MemoryPlanTest, BudgetLimitsTheReplicasThatEnlargeTheWriteBuffers) {
  EXPECT_EQ(MemoryPlan(64 * kMebibyte).get_max_replica_count(), 81U);
  EXPECT_EQ(MemoryPlan(256 * kMebibyte).get_max_replica_count(), 133U);
  EXPECT_EQ(MemoryPlan(1024 * kMebibyte).get_max_replica_count(), 637U);
  EXPECT_GE(MemoryPlan(8192 * kMebibyte).get_max_replica_count(), 4096U);
}

TEST(MemoryPlanTest, StoredAppendsFitTheSmallestBudgetWithAReplica) {
  ClusterConfig config;
  config.nodes.resize(9, {.resources = {.memory_budget_bytes = 8192 * kMebibyte}});
  Topology topology;
  topology.shards = {{.replicas = {0, 1, 2}}, {.replicas = {1, 2, 0}}};
  const auto compute_limit_mib = [&] { return compute_append_limit(config, topology, 0) / kMebibyte; };
  EXPECT_EQ(compute_limit_mib(), 656U);
  config.nodes[8].resources.memory_budget_bytes = 256 * kMebibyte;
  EXPECT_EQ(compute_limit_mib(), 656U);
  topology.shards.push_back({.replicas = {0, 1, 8}});
  EXPECT_EQ(compute_limit_mib(), 48U);
  // The configuration lacks node 9.
  topology.shards.back() = {.replicas = {0, 1, 9}};
  EXPECT_EQ(compute_limit_mib(), 656U);
}

TEST(MemoryPlanTest, EveryBudgetAdmitsTheLargestAppendsOnTwoShardsOfAHome) {
  EXPECT_EQ(MemoryPlan(256 * kMebibyte).limit_options({}, 1).memory_limits.appended_bytes, 32 * kMebibyte);
  EXPECT_EQ(MemoryPlan(8192 * kMebibyte).limit_options({}, 1).memory_limits.appended_bytes / kMebibyte, 222U);
}

TEST(MemoryPlanTest, SnapshotsGetTheirOwnPoolIfThatOfTheEpochsIsSmall) {
  EXPECT_EQ(MemoryPlan(512 * kMebibyte).limit_options({}, 1).memory_limits.bulk_packet_bytes, 32 * kMebibyte);
  EXPECT_EQ(MemoryPlan(8192 * kMebibyte).limit_options({}, 1).memory_limits.bulk_packet_bytes, 0U);
}

TEST(MemoryPlanTest, StreamLimitGrowsWithTheBudget) {
  EXPECT_EQ(MemoryPlan(256 * kMebibyte).limit_frontend({}).max_stream_count, 4096U);
  EXPECT_EQ(MemoryPlan(8192 * kMebibyte).limit_frontend({}).max_stream_count, 32'768U);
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
