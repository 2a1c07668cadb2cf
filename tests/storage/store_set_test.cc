#include "storage/store_set.h"

#include "storage/test_node.h"

namespace tideline {
namespace {

TEST(StoreSetTest, ClosedStoreFreesItsContextAndHooksAfterItsLastTable) {
  TestNode node;
  node.reopen();
  node.put_bytes("partition", "item", "value");
  node.save_checkpoint(1);
  node.close();

  StopSignal stop_signal([](const StorageError& error) { ADD_FAILURE() << error.what(); });
  StoreContext context(node.file_system, stop_signal, MemoryBudget(MemoryBudget::kMinTotalBytes));
  context.file_owner.identity = node.read_owner().identity;
  StoreSet stores(context,
                  [](ShardId /*shard*/, const StorageError& error) { ADD_FAILURE() << error.what(); });
  const auto hook_state = std::make_shared<int>();
  std::shared_ptr<const Version> version =
      stores.open_store(0, node.get_store_directory(), 0, {.wake_worker = [hook_state] {}})
          .get_durable_version();
  std::weak_ptr<const StopSignal> store_signal;
  stores.visit_store(0, [&](DiskShardStore& /*store*/, const StoreContext& store_context) {
    store_signal = store_context.stop_signal.get_reference();
  });
  stores.close_store(0);
  EXPECT_EQ(hook_state.use_count(), 1);
  EXPECT_FALSE(store_signal.expired());
  version.reset();
  wait_until([&] { return store_signal.expired(); });
  context.stop_threads();
}

}  // namespace
}  // namespace tideline
