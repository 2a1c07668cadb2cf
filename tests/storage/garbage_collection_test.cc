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

TEST_F(GarbageCollectionTest, APurgeReplacesAMergeThatCouldFillTheDisk) {
  for (int pass = 0; pass < 3; ++pass) write_rows();
  node_.file_system.available_bytes = kRowCount * kValueBytes;
  restart_node(std::chrono::milliseconds(40));
  wait_for_table_bytes(1.1 * kLiveBytes);
  for (int index = 0; index < kRowCount; ++index) delete_row("p", std::to_string(index));
  wait_for_table_bytes(0);
  EXPECT_EQ(node_.get_statistic("store_compacted_bytes_total"), 0);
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

// The deleted rows are 88% of the table, but 10% of its uncompressed bytes, by which samples weigh them.
TEST_F(GarbageCollectionTest, ALowDiskFreesDeletedRowsThatCompressWorseThanLiveRows) {
  for (int index = 0; index < 9 * kRowCount; ++index)
    node_.put_bytes("p", fmt::format("{}-text-{}", index / 9, index), std::string(kValueBytes, ' '));
  write_rows();
  node_.file_system.available_bytes = kRowCount * kValueBytes / 30;
  for (int index = 0; index < kRowCount; ++index) delete_row("p", std::to_string(index));
  node_.save_checkpoint(++checkpoint_index_);
  const uint64_t digest = node_.compute_digest();
  restart_node(std::chrono::milliseconds(40));
  node_.storage->set_disk_space_low(true);
  wait_for_table_bytes(kLiveBytes / 6);
  EXPECT_EQ(node_.compute_digest(), digest);
}

TEST_F(GarbageCollectionTest, APurgeYieldsToADueMergeAndThenResumes) {
  for (int pass = 0; pass < 2; ++pass) {
    for (const char* partition : {"a", "b", "c"}) {
      for (int index = 0; index < kRowCount; index += pass + 1)
        node_.put_bytes(partition, std::to_string(index), make_random_bytes(kValueBytes, ++write_count_));
    }
    node_.save_checkpoint(++checkpoint_index_);
  }
  const auto count_runs = [&] { return node_.read_manifest().runs[kItemFamily].size(); };
  // The merge of these runs is due, but has no space until the purge is writing its first table.
  node_.file_system.available_bytes = 0;
  for (size_t index = 0; index < get_tiering_rule(kItemFamily, /*jitter=*/0).min_run_count; ++index) {
    node_.put_bytes("small", "item", make_random_bytes(60'000, index));
    node_.save_checkpoint(++checkpoint_index_);
  }
  const uint64_t digest = node_.compute_digest();
  restart_node(std::chrono::hours(1));
  const size_t file_count = list_files(node_.get_store_directory(), ".sst").size();
  node_.file_system.set_blocked_suffix(".sst");
  node_.file_system.available_bytes = 100'000;
  node_.storage->set_disk_space_low(true);
  node_.get_store().set_serving(true);
  run_worker_until([&] { return list_files(node_.get_store_directory(), ".sst").size() > file_count; });
  node_.storage->set_disk_space_low(false);
  node_.file_system.available_bytes = kRowCount * kValueBytes;
  node_.save_checkpoint(++checkpoint_index_);
  node_.file_system.take_synced_paths();
  node_.file_system.set_blocked_suffix(std::nullopt);
  run_worker_until([&] { return !node_.storage->is_writing_tables(); });
  ASSERT_EQ(count_runs(), 3U);
  std::vector<std::string> tables = node_.file_system.take_synced_paths();
  std::erase_if(tables, [](const std::string& path) { return !path.ends_with(".sst"); });
  const uint64_t merged_file_id = node_.read_manifest().runs[kItemFamily][0].at(0).file_id;
  EXPECT_NE(Path(tables.back()).filename(), get_table_path("", merged_file_id));
  wait_for_table_bytes(3.1 * kLiveBytes);
  EXPECT_EQ(node_.compute_digest(), digest);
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
