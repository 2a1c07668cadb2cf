// The write buffers of a node with many replicas and a small budget.
#include <gtest/gtest.h>

#include "storage/memory_budget.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

class ManyReplicasTest : public testing::Test {
 protected:
  static constexpr ShardId kShardCount = 120;

  // By default, each write buffer then has almost 256 KiB.
  void write_to_each_shard(ShardId shard_count = kShardCount, size_t value_bytes = size_t{120} << 10) {
    const std::string value(value_bytes, 'v');
    node_.topology.shards.resize(shard_count, node_.topology.shards[0]);
    node_.config.location.directory += "-with-many-shards";
    ASSERT_EQ(NodeStorage::create_storage(node_.config.location, TestNode::kInitialRecord), absl::OkStatus());
    node_.config.options.memory_budget_bytes = MemoryBudget::kMinTotalBytes;
    node_.reopen();
    for (ShardId shard = 0; shard < shard_count; ++shard) {
      ShardStore& store = node_.get_store(shard);
      store.set_serving(true);
      for (const RowKind kind : {RowKind::kItem, RowKind::kRequest})
        store.write_row(make_key("partition", "name", kind), Value::make_bytes(value), {});
    }
  }

  void expect_no_checkpoint() {
    for (ShardId shard = 0; shard < node_.topology.shards.size(); ++shard) {
      ASSERT_FALSE(node_.get_store(shard).is_checkpoint_due()) << shard;
      ASSERT_FALSE(node_.get_store(shard).is_backlogged()) << shard;
    }
  }

  TestNode node_;
};

TEST_F(ManyReplicasTest, OneTransactionOnEachShardCausesNoCheckpoint) {
  ASSERT_NO_FATAL_FAILURE(write_to_each_shard());
  expect_no_checkpoint();
}

TEST_F(ManyReplicasTest, ReplicasBeyondTheEnlargedBuffersCauseNoCheckpoint) {
  node_.config.options.max_buffered_replica_count = 81;
  ASSERT_NO_FATAL_FAILURE(write_to_each_shard(600, /*value_bytes=*/5));
  expect_no_checkpoint();
}

TEST_F(ManyReplicasTest, ReplicasBeyondTheLimitDoNotEnlargeTheWriteBuffers) {
  node_.config.options.max_buffered_replica_count = kShardCount / 4;
  ASSERT_NO_FATAL_FAILURE(write_to_each_shard());
  int due_count = 0;
  for (ShardId shard = 0; shard < kShardCount; ++shard)
    due_count += node_.get_store(shard).is_checkpoint_due() ? 1 : 0;
  EXPECT_GT(due_count, 0);
}

}  // namespace
}  // namespace tideline
