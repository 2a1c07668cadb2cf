// Compactions on a volume with little free space.
#include "storage/store/compaction_space.h"

#include <thread>

#include "storage/store/compaction_policy.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr size_t kValueBytes = 64 << 10;
constexpr size_t kRowsPerRun = 16;
constexpr uint64_t kRunBytes = kRowsPerRun * kValueBytes;

class CompactionSpaceTest : public ::testing::Test {
 protected:
  CompactionSpaceTest() {
    // A table then ends after two runs' rows.
    node_.config.options.memory_budget_bytes = 32 * kRunBytes;
    node_.reopen();
  }

  // The last run makes a compaction of all of them due.
  void write_runs(const std::string& metadata = "") {
    for (size_t index = 0; index < due_run_count_ * kRowsPerRun; ++index) {
      node_.put_bytes("p", std::to_string(index % kRowsPerRun) + "-" + std::to_string(index),
                      make_random_bytes(kValueBytes, index));
      if ((index + 1) % kRowsPerRun == 0) node_.save_checkpoint(index, metadata);
    }
  }

  size_t count_runs() { return node_.read_manifest().runs[kItemFamily].size(); }
  size_t count_table_files() const { return list_files(node_.get_store_directory(), ".sst").size(); }
  void wait_for_compaction() {
    wait_until([&] {
      node_.poll_store();
      return node_.get_statistic("store_compactions_total") > 0;
    });
  }

  const size_t due_run_count_ = get_tiering_rule(kItemFamily, /*jitter=*/0).min_run_count;
  TestNode node_;
};

TEST_F(CompactionSpaceTest, ADueCompactionWaitsForSpaceAndThenNeedsNoFurtherWrite) {
  node_.file_system.available_bytes = kRunBytes;
  write_runs();
  node_.config.options.snapshot_timeout = 40ms;
  node_.reopen();
  node_.get_store().set_serving(true);
  std::this_thread::sleep_for(1s);
  ASSERT_EQ(count_table_files(), due_run_count_);
  node_.file_system.available_bytes = 100 * kRunBytes;
  wait_for_compaction();
  EXPECT_LT(count_runs(), due_run_count_);
}

TEST_F(CompactionSpaceTest, ThePartOfACompactionThatFitsRuns) {
  node_.file_system.available_bytes = due_run_count_ * kRunBytes;
  write_runs();
  wait_for_compaction();
  EXPECT_EQ(count_runs(), due_run_count_ / 2 + 1);
}

TEST_F(CompactionSpaceTest, ACompactionLeavesSpaceForTheWriteBuffers) {
  node_.file_system.available_bytes = (due_run_count_ + 2) * kRunBytes;
  for (size_t index = 0; index < 2 * kRowsPerRun; ++index) {
    node_.get_store(1).write_row(make_key("p", std::to_string(index)),
                                 Value::make_bytes(make_random_bytes(kValueBytes, index)));
  }
  write_runs();
  wait_for_compaction();
  EXPECT_GT(count_runs(), 1);
}

TEST_F(CompactionSpaceTest, ACompactionLeavesSpaceForItsManifest) {
  node_.file_system.available_bytes = (due_run_count_ + 2) * kRunBytes;
  write_runs(/*metadata=*/std::string(3 * kRunBytes, 'm'));
  wait_for_compaction();
  EXPECT_GT(count_runs(), 1);
}

// Half of the rows are garbage.
TEST_F(CompactionSpaceTest, GarbageIsFreedIfOnlyTheLiveRowsFit) {
  node_.file_system.available_bytes = kRunBytes * 5 / 4;
  node_.storage->set_disk_space_low(true);
  for (size_t index = 0; index < 2 * kRowsPerRun; ++index) {
    node_.put_bytes("p", std::to_string(index % kRowsPerRun), make_random_bytes(kValueBytes, index));
    if ((index + 1) % kRowsPerRun == 0) node_.save_checkpoint(index);
  }
  node_.get_store().set_serving(true);
  wait_until([&] { return count_runs() == 1; });
}

TEST_F(CompactionSpaceTest, TheNodeReportsUnfinishedCheckpointsAndCompactions) {
  node_.file_system.available_bytes = 0;
  write_runs();
  const auto expect_report = [&](const auto& start_job) {
    wait_until([&] { return !node_.storage->is_writing_tables(); });
    node_.file_system.set_blocked_suffix(".sst");
    start_job();
    EXPECT_NO_THROW(wait_until([&] { return node_.storage->is_writing_tables(); }));
    node_.file_system.set_blocked_suffix(std::nullopt);
    wait_until([&] { return !node_.storage->is_writing_tables(); });
  };
  expect_report([&] {
    node_.file_system.available_bytes = 100 * kRunBytes;
    node_.get_store().set_serving(true);
  });
  expect_report([&] {
    node_.put_bytes("p", "item", "value");
    node_.get_store().start_checkpoint({.index = 1000});
  });
}

TEST_F(CompactionSpaceTest, ARunningCompactionRemovesItsOutputWhenTheSpaceIsGone) {
  node_.file_system.available_bytes = 0;
  write_runs();
  const uint64_t digest = node_.compute_digest();
  node_.file_system.set_blocked_suffix(".sst");
  node_.file_system.available_bytes = 100 * kRunBytes;
  node_.get_store().set_serving(true);
  EXPECT_NO_THROW(wait_until([&] { return count_table_files() > due_run_count_; }));
  node_.file_system.available_bytes = 0;
  node_.file_system.set_blocked_suffix(std::nullopt);
  wait_until([&] { return count_table_files() <= due_run_count_; });
  EXPECT_EQ(count_runs(), due_run_count_);
  EXPECT_EQ(node_.compute_digest(), digest);
}

TEST(CompactionMarginTest, TheMarginGrowsWithAnOutputThatExceedsItsEstimate) {
  TestNode node;
  StopSignal stop_signal([](const StorageError& error) { ADD_FAILURE() << error.what(); });
  StoreContext context(node.file_system, stop_signal, MemoryBudget(MemoryBudget::kMinTotalBytes));
  context.disk_reserve_bytes = 512 << 20;
  CompactionSpace space(context, node.config.location.directory);
  ASSERT_EQ(space.try_reserve_output(0), SpaceLedger::Result::kGranted);
  node.file_system.available_bytes = 11 << 20;
  EXPECT_TRUE(space.renew_reservation(40 << 20));
  node.file_system.available_bytes = 10 << 20;
  EXPECT_FALSE(space.renew_reservation(41 << 20));
}

}  // namespace
}  // namespace tideline
