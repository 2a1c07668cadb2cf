// The memory of a start does not depend on the epochs that the log has discarded.
#include <malloc.h>

#include <fstream>

#include "storage/test_node.h"

namespace tideline {
namespace {

constexpr size_t kEpochBytes = size_t{1} << 20;
constexpr EpochIndex kEpochCount = 96;

// Returns the peak of the resident memory since the last call.
size_t take_peak_resident_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  size_t kibibyte_count = 0;
  status >> kibibyte_count;
  std::ofstream("/proc/self/clear_refs") << "5";
  return kibibyte_count << 10;
}

// The parameter is true if the node has a new replica of the shard.
class RecoveryMemoryTest : public testing::TestWithParam<bool> {};

TEST_P(RecoveryMemoryTest, StartLoadsNoEpochsOfADeletedReplica) {
  TestNode node;
  node.config.options.log_retention_bytes = 2 * kEpochCount * kEpochBytes;
  node.reopen();
  for (EpochIndex index = 1; index <= kEpochCount; ++index) {
    node.append_epoch(0, index, 1, std::string(kEpochBytes, '.'));
    node.sync_log();
  }
  node.storage->delete_replica(0);
  wait_until([&] { return !path_exists(node.get_store_directory()); });
  if (GetParam()) {
    node.storage->create_replica(0, [](const StoredReplica& /*replica*/) {});
    wait_until([&] { return node.storage->list_shards().size() == TestNode::kShardCount; });
  }
  node.close();
  malloc_trim(0);
  take_peak_resident_bytes();
  const size_t initial_bytes = take_peak_resident_bytes();
  node.reopen();
  EXPECT_LT(take_peak_resident_bytes(), initial_bytes + kEpochCount * kEpochBytes * 2 / 3);
}

INSTANTIATE_TEST_SUITE_P(IsReplaced, RecoveryMemoryTest, testing::Bool());

}  // namespace
}  // namespace tideline
