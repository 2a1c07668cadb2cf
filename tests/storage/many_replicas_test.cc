// The write buffers of a node with many replicas and a small budget.
#include <gtest/gtest.h>

#include "storage/memory_budget.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

TEST(ManyReplicasTest, OneTransactionOnEachShardCausesNoCheckpoint) {
  constexpr ShardId kShardCount = 120;
  TestNode node;
  node.topology.shards.resize(kShardCount, node.topology.shards[0]);
  node.config.location.directory += "-with-many-shards";
  ASSERT_EQ(NodeStorage::create_storage(node.config.location, TestNode::kInitialRecord), absl::OkStatus());
  node.config.options.memory_budget_bytes = MemoryBudget::kMinTotalBytes;
  node.reopen();
  for (ShardId shard = 0; shard < kShardCount; ++shard) {
    ShardStore& store = node.get_store(shard);
    store.set_serving(true);
    for (const RowKind kind : {RowKind::kItem, RowKind::kRequest})
      store.write_row(make_key("partition", "name", kind), Value::make_bytes("value"), {});
  }
  for (ShardId shard = 0; shard < kShardCount; ++shard) {
    ASSERT_FALSE(node.get_store(shard).is_checkpoint_due()) << shard;
    ASSERT_FALSE(node.get_store(shard).is_backlogged()) << shard;
  }
}

}  // namespace
}  // namespace tideline
