#include <gtest/gtest.h>

#include <random>

#include "base/hash.h"
#include "model/shard_split.h"

namespace tideline {
namespace {

constexpr int kPartitionCount = 2000;

Topology make_topology(size_t bucket_count) {
  Topology topology{.sites = {{"a"}}, .nodes = {{"a"}, {"b"}, {"c"}}, .version = 1};
  topology.shards.assign(bucket_count, {.replicas = {0, 1, 2}});
  return topology;
}

std::string make_partition(uint64_t index) { return fmt::format("account/{}", index % kPartitionCount); }

std::vector<ShardId> find_owners(const Topology& topology) {
  std::vector<ShardId> owners(kPartitionCount);
  for (int index = 0; index < kPartitionCount; ++index)
    owners[index] = topology.find_shard(make_partition(index));
  return owners;
}

TEST(SplitTreeTest, ASplitMovesHalfOfItsParentAndNothingElse) {
  Topology topology = make_topology(2);
  const std::vector<ShardId> before = find_owners(topology);
  ASSERT_TRUE(split_shard(topology, 1).ok());
  const std::vector<ShardId> after = find_owners(topology);
  for (int index = 0; index < kPartitionCount; ++index)
    EXPECT_EQ(topology.splits.find_bucket(after[index]), before[index]);
  EXPECT_NEAR(std::ranges::count(after, ShardId(1)), std::ranges::count(after, ShardId(2)),
              kPartitionCount / 20.0);
}

TEST(SplitTreeTest, OnlyTheSetOfTheOwnerContainsAPartition) {
  Topology topology = make_topology(1);
  std::mt19937_64 random(1);
  while (topology.shards.size() < 60) {
    std::ignore = random() % 2 == 0 ? split_shard(topology, random() % topology.shards.size())
                                    : split_partition(topology, make_partition(random()));
  }
  const Topology decoded = decode_topology(encode(topology)).value_or(make_topology(1));
  const std::vector<ShardId> owners = find_owners(decoded);
  const std::string system_partition(kMaxPartitionBytes + 1, 's');
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    const PartitionSet owned = topology.splits.compute_partitions(shard);
    EXPECT_EQ(owned.contains(system_partition, hash_bytes(system_partition)), shard == 0);
    for (int index = 0; index < kPartitionCount; ++index) {
      const std::string partition = make_partition(index);
      ASSERT_EQ(owned.contains(partition, hash_bytes(partition)), owners[index] == shard) << partition;
    }
  }
}

TEST(SplitTreeTest, APartitionGetsOnlyOneShardWhichCannotSplit) {
  Topology topology = make_topology(3);
  ASSERT_TRUE(split_partition(topology, "merchant").ok());
  ASSERT_TRUE(split_partition(topology, "merchant").ok());
  EXPECT_EQ(topology.shards.size(), 4);
  EXPECT_EQ(topology.find_shard("merchant"), 3);
  EXPECT_EQ(split_shard(topology, 3).message(),
            "shard 3 has only the partition \"merchant\", which cannot be split");
  EXPECT_EQ(split_shard(topology, 4).message(), "shard 4 does not exist; expected 0 to 3");
  EXPECT_EQ(split_partition(topology, "").message(), "the partition has 0 bytes; expected 1 to 1024");
}

TEST(SplitTreeTest, SplitsEndAtOneTagAndAtTheShardLimit) {
  Topology topology = make_topology(1);
  while (split_shard(topology, 0).ok()) continue;
  EXPECT_EQ(topology.shards.size(), 33);
  EXPECT_TRUE(decode_topology(encode(topology)).has_value());
  topology = make_topology(kMaxShardCount);
  EXPECT_EQ(split_shard(topology, 0).message(), "the cluster has the maximum of 4096 shards");
}

TEST(SplitTreeTest, ASuccessorKeepsAllSplits) {
  const Topology first = make_topology(2);
  Topology second = first;
  ASSERT_TRUE(split_shard(second, 0).ok());
  second.version = 2;
  EXPECT_TRUE(second.is_successor_of(first));
  Topology other = first;
  ASSERT_TRUE(split_shard(other, 1).ok());
  other.version = 3;
  EXPECT_FALSE(other.is_successor_of(second));
}

TEST(SplitTreeTest, ASplitThatTakesNothingIsMalformed) {
  Topology topology = make_topology(2);
  topology.splits.add_split({.parent = 0, .child = 1, .first_tag = 0});
  EXPECT_FALSE(decode_topology(encode(topology)).has_value());
}

}  // namespace
}  // namespace tideline
