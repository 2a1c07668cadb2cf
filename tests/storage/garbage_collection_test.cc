#include <fmt/format.h>

#include "storage/io/checksum.h"
#include "storage/store/compaction_policy.h"
#include "storage/store/version_set.h"
#include "storage/table/manifest.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

class GarbageCollectionTest : public ::testing::Test {
 protected:
  static constexpr int kRowCount = 400;
  static constexpr size_t kValueBytes = 10'000;
  static constexpr double kLiveBytes = kRowCount * kValueBytes;

  // The store reviews its garbage four times per snapshot_timeout, so at first it never counts as idle.
  GarbageCollectionTest() { restart_node(std::chrono::hours(1)); }

  void restart_node(std::chrono::milliseconds snapshot_timeout) {
    node_.config.options.snapshot_timeout = snapshot_timeout;
    node_.reopen();
  }

  void write_rows() {
    for (int index = 0; index < kRowCount; ++index)
      node_.put_bytes("p", std::to_string(index), make_random_bytes(kValueBytes, ++write_count_));
    node_.save_checkpoint(++checkpoint_index_);
  }

  void delete_row(std::string_view partition, std::string_view item) {
    node_.get_store().write_row(make_key(partition, item), Value{});
  }

  // Polls and checkpoints like a worker.
  void run_worker_until(const std::function<bool()>& condition) {
    wait_until([&] {
      node_.poll_store();
      if (node_.get_store().is_checkpoint_due())
        node_.get_store().start_checkpoint({++checkpoint_index_, ""});
      return condition();
    });
  }

  void wait_for_table_bytes(double max_bytes) {
    run_worker_until([&] { return node_.get_statistic("store_table_bytes") <= max_bytes; });
  }

  TestNode node_;
  EpochIndex checkpoint_index_ = 0;
  uint64_t write_count_ = 0;
};

TEST_F(GarbageCollectionTest, AnIdleStoreFreesTheSpaceOfOverwrittenRowsAfterARestart) {
  for (int pass = 0; pass < 3; ++pass) write_rows();
  const uint64_t digest = node_.compute_digest();
  EXPECT_EQ(node_.get_statistic("store_compactions_total"), 0);
  restart_node(std::chrono::milliseconds(40));
  wait_for_table_bytes(1.1 * kLiveBytes);
  EXPECT_EQ(node_.compute_digest(), digest);
}

TEST_F(GarbageCollectionTest, ACompactionThatCouldFillTheDiskWaits) {
  for (int pass = 0; pass < 3; ++pass) write_rows();
  node_.file_system.available_bytes = kRowCount * kValueBytes;
  restart_node(std::chrono::milliseconds(40));
  const auto end_time = std::chrono::steady_clock::now() + std::chrono::milliseconds(500);
  run_worker_until([&] { return std::chrono::steady_clock::now() > end_time; });
  EXPECT_EQ(list_files(node_.get_store_directory(), ".sst").size(), 3U);
  // Without live rows, it needs no space.
  for (int index = 0; index < kRowCount; ++index) delete_row("p", std::to_string(index));
  wait_for_table_bytes(0);
}

TEST_F(GarbageCollectionTest, AnIdleStoreFreesFewLargeRowsAmongManySmallOnes) {
  for (int index = 0; index < 20'000; ++index) node_.put_bytes("small", std::to_string(index), "value");
  write_rows();
  restart_node(std::chrono::milliseconds(40));
  for (int index = 0; index < kRowCount; ++index) delete_row("p", std::to_string(index));
  wait_for_table_bytes(kLiveBytes / 10);
  EXPECT_EQ(node_.scan_rows({"p", "", "", false, 1, SIZE_MAX}), "");
  EXPECT_EQ(node_.read_row(make_key("small", "7")), encode(Value::make_bytes("value")));
}

TEST_F(GarbageCollectionTest, ABusyStoreCompactsOnceMostOfItIsGarbage) {
  for (int index = 0; index < 20; ++index)
    node_.put_bytes("p", std::to_string(index), make_random_bytes(1 << 20, index));
  node_.save_checkpoint(++checkpoint_index_);
  for (int index = 0; index < 20; ++index) delete_row("p", std::to_string(index));
  node_.save_checkpoint(++checkpoint_index_);
  wait_for_table_bytes(0);
}

TEST_F(GarbageCollectionTest, RowsThatAreReplacedDuringACompactionCountAsGarbage) {
  for (int pass = 0; pass < 2; ++pass) write_rows();
  restart_node(std::chrono::milliseconds(40));
  run_worker_until([&] { return list_files(node_.get_store_directory(), ".sst").size() != 2; });
  for (int index = 0; index < kRowCount; ++index) delete_row("p", std::to_string(index));
  node_.save_checkpoint(++checkpoint_index_);
  wait_for_table_bytes(0);
}

TEST_F(GarbageCollectionTest, AFlushKeepsOnlyTheTombstonesThatOlderRunsMayNeed) {
  node_.get_store().set_serving(true);
  for (const char* item : {"-", "5", "z"}) node_.put_bytes("p", item, "value");
  node_.save_checkpoint(1);
  const double initial_bytes = node_.get_statistic("store_flushed_bytes_total");
  for (int index = 0; index < 10'000; ++index) delete_row("p", std::to_string(index));
  node_.save_checkpoint(2);
  EXPECT_LT(node_.get_statistic("store_flushed_bytes_total") - initial_bytes, 2000);
  EXPECT_EQ(node_.read_row(make_key("p", "5")), encode(Value{}));
}

TEST_F(GarbageCollectionTest, ScansThatPassTombstonesCauseACompaction) {
  constexpr int kQueueLength = 20'000;
  write_rows();
  for (int index = 0; index < kQueueLength; ++index)
    node_.put_bytes("queue", fmt::format("{:05}", index), "");
  node_.save_checkpoint(++checkpoint_index_);
  for (int index = 0; index < kQueueLength; ++index) delete_row("queue", fmt::format("{:05}", index));
  node_.save_checkpoint(++checkpoint_index_);
  restart_node(std::chrono::milliseconds(40));
  // The queue is too small a part of the store for a compaction that frees space.
  run_worker_until([&] {
    EXPECT_EQ(node_.scan_rows({"queue", "", "", false, 1, SIZE_MAX}), "");
    return node_.get_statistic("store_compactions_total") > 0;
  });
  EXPECT_EQ(node_.read_manifest().runs[kItemFamily].size(), 1U);
}

// Known issue 139. The deleted rows are 88% of the table, but 10% of its uncompressed bytes.
// The compaction would start only if they were 70% of the sample.
TEST_F(GarbageCollectionTest, ExpectedFailureIfDeletedRowsCompressWorseThanLiveRows) {
  for (int index = 0; index < 9 * kRowCount; ++index)
    node_.put_bytes("p", fmt::format("text-{}", index), std::string(kValueBytes, ' '));
  write_rows();
  node_.file_system.available_bytes = kRowCount * kValueBytes / 3;
  for (int index = 0; index < kRowCount; ++index) delete_row("p", std::to_string(index));
  node_.save_checkpoint(++checkpoint_index_);
  node_.close();

  StopSignal stop_signal([](const StorageError& error) { ADD_FAILURE() << error.what(); });
  StoreContext context(node_.file_system, stop_signal, MemoryBudget(MemoryBudget::kMinTotalBytes));
  context.file_owner = node_.read_owner();
  context.is_disk_space_low = true;
  VersionSet versions(context, node_.get_store_directory(), /*jitter=*/0, [](const Version&) {});
  versions.record_usage(/*is_idle=*/true, /*skipped_tombstone_count=*/0);
  versions.refresh_version();
  wait_until([&] { return context.counters.unfinished_table_job_count == 0; });
  const uint64_t run_bytes = versions.get_version()->runs[kItemFamily].back().get_size();
  ASSERT_GT(run_bytes, kRowCount * kValueBytes) << "the deleted rows were freed: remove known issue 139";
  // The live rows would fit twice.
  EXPECT_LT(run_bytes - kRowCount * kValueBytes, node_.file_system.available_bytes / 2);
}

TEST(FullCompactionPolicyTest, ABusyStoreToleratesMoreGarbageThanAnIdleOne) {
  constexpr uint64_t kUnitBytes = uint64_t{1} << 30;
  const auto is_due = [](uint64_t garbage_tenths, bool is_idle) {
    return is_full_compaction_due(
        {.total_bytes = 10 * kUnitBytes, .garbage_bytes = garbage_tenths * kUnitBytes, .is_idle = is_idle});
  };
  EXPECT_FALSE(is_due(3, /*is_idle=*/true));
  EXPECT_TRUE(is_due(4, /*is_idle=*/true));
  EXPECT_FALSE(is_due(6, /*is_idle=*/false));
  EXPECT_TRUE(is_due(7, /*is_idle=*/false));
}

TEST(FullCompactionPolicyTest, AnIdleStoreOnALowDiskWaitsForNoFurtherGarbage) {
  constexpr uint64_t kUnitBytes = uint64_t{1} << 30;
  const auto is_due = [](uint64_t garbage_percent, bool is_idle) {
    return is_full_compaction_due({.total_bytes = 100 * kUnitBytes,
                                   .garbage_bytes = garbage_percent * kUnitBytes,
                                   .is_idle = is_idle,
                                   .is_disk_low = true});
  };
  EXPECT_TRUE(is_due(6, /*is_idle=*/true));
  EXPECT_FALSE(is_due(5, /*is_idle=*/true));
  EXPECT_FALSE(is_due(30, /*is_idle=*/false));
}

}  // namespace
}  // namespace tideline
