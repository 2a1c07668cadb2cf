#include <fmt/format.h>

#include <map>
#include <set>
#include <thread>

#include "storage/memory_budget.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

using ::testing::HasSubstr;

std::string encode_bytes(std::string_view bytes) { return encode(Value::make_bytes(bytes)); }

class StoreTest : public ::testing::Test {
 protected:
  StoreTest() { restart_node(); }

  void restart_node() {
    node_.reopen();
    node_.get_store().set_serving(true);
  }

  // Like a worker: waits for the end of a backlog, and starts a checkpoint when one is due.
  void run_worker_iteration() {
    wait_until([&] {
      node_.poll_store();
      if (node_.get_store().is_checkpoint_due())
        node_.get_store().start_checkpoint({++checkpoint_index_, ""});
      return !node_.get_store().is_backlogged();
    });
  }

  TestNode node_;
  EpochIndex checkpoint_index_ = 0;
};

TEST_F(StoreTest, ARestartKeepsExactlyTheRowsBeforeTheLastCheckpoint) {
  node_.put_bytes("p", "a", "saved");
  node_.save_checkpoint(5, "metadata");
  node_.put_bytes("p", "a", "lost");
  node_.put_bytes("p", "b", "lost");
  restart_node();
  EXPECT_EQ(node_.replicas[0].checkpoint.index, 5U);
  EXPECT_EQ(node_.replicas[0].checkpoint.metadata, "metadata");
  EXPECT_EQ(node_.read_row(make_key("p", "a")), encode_bytes("saved"));
  EXPECT_EQ(node_.read_row(make_key("p", "b")), encode(Value{}));
}

// Far more results than MemoryBudget::completed_reads, which the worker does not take at first.
class LargeScanTest : public StoreTest {
 protected:
  static constexpr ReadId kScanCount = 100;
  static constexpr size_t kValueBytes = size_t{1} << 20;

  void SetUp() override {
    node_.config.options.memory_budget_bytes = MemoryBudget::kMinTotalBytes;
    restart_node();
    node_.put_bytes("p", "a", make_random_bytes(kValueBytes, 1));
    for (ReadId id = 0; id < kScanCount; ++id)
      node_.get_store().start_scan(id, {.partition = "p", .max_entries = 1, .max_bytes = kValueBytes});
    node_.poll_store();
    wait_until([&] { return get_scan_count() >= 2; });
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }

  double get_scan_count() const { return node_.get_statistic("store_scans_total"); }
};

TEST_F(LargeScanTest, ThreadsWaitUntilTheWorkerTakesTheResults) {
  EXPECT_LT(get_scan_count(), 10);
  std::set<ReadId> completed_ids;
  for (ReadId count = 0; count < kScanCount; ++count) {
    const auto read = std::get<ReadCompleted>(node_.wait_for_event());
    EXPECT_GT(read.bytes.size(), kValueBytes);
    completed_ids.insert(read.id);
  }
  EXPECT_EQ(completed_ids.size(), kScanCount);
}

TEST_F(LargeScanTest, StorageClosesWhileThreadsWait) {
  restart_node();
  EXPECT_EQ(node_.read_row(make_key("p", "b")), encode(Value{}));
}

struct CheckpointFault {
  const char* name;
  const char* path_suffix;
  bool is_sync;
};

class CheckpointFaultTest : public StoreTest, public ::testing::WithParamInterface<CheckpointFault> {};

TEST_P(CheckpointFaultTest, StopsTheNodeAndKeepsThePreviousCheckpoint) {
  node_.put_bytes("p", "a", "old");
  node_.save_checkpoint(1);
  node_.put_bytes("p", "a", make_random_bytes(1 << 20, 1));
  GetParam().is_sync ? node_.file_system.fail_sync(GetParam().path_suffix, ENOSPC)
                     : node_.file_system.fail_write(GetParam().path_suffix, ENOSPC);
  node_.get_store().start_checkpoint({2, ""});
  EXPECT_THAT(node_.wait_for_failure().ToString(), HasSubstr("No space left on device"));
  restart_node();
  EXPECT_EQ(node_.replicas[0].checkpoint.index, 1U);
  EXPECT_EQ(node_.read_row(make_key("p", "a")), encode_bytes("old"));
  EXPECT_EQ(list_files(node_.get_store_directory(), ".sst").size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(StoreTest, CheckpointFaultTest,
                         ::testing::Values(CheckpointFault{"TableWrite", ".sst", false},
                                           CheckpointFault{"TableSync", ".sst", true},
                                           CheckpointFault{"DirectorySync", "shard-0", true},
                                           CheckpointFault{"ManifestWrite", "manifest.tmp", false},
                                           CheckpointFault{"ManifestSync", "manifest.tmp", true}),
                         [](const auto& info) { return info.param.name; });

TEST_F(StoreTest, ACheckpointSyncsItsTablesThenTheirNamesThenTheManifest) {
  using ::testing::EndsWith;
  node_.save_checkpoint(1);
  node_.file_system.take_synced_paths();
  node_.put_bytes("p", "a", "value");
  node_.save_checkpoint(2);
  EXPECT_THAT(node_.file_system.take_synced_paths(),
              ::testing::ElementsAre(EndsWith(".sst"), EndsWith("shard-0"), EndsWith("manifest.tmp"),
                                     EndsWith("shard-0")));
}

TEST_F(StoreTest, ACheckpointWaitsForTheEarlierLogRecordsOfItsShard) {
  node_.append_epoch(0, 1, 1, "epoch");
  node_.get_store(0).start_checkpoint({1, ""});
  // Shard 1 has no unsynced records, and its later checkpoints finish first.
  for (EpochIndex index = 1; index <= 5; ++index) node_.save_checkpoint(index, "", 1);
  EXPECT_FALSE(path_exists(node_.get_store_directory() / "manifest"));
  node_.sync_log();
  wait_until([&] { return path_exists(node_.get_store_directory() / "manifest"); });
}

TEST_F(StoreTest, ADamagedManifestOrAMissingOrTruncatedTableIsCorruptionAtOpen) {
  const Path directory = node_.get_store_directory();
  const std::function<void()> damages[] = {[&] { flip_byte(directory / "manifest", 12); },
                                           [&] { remove_path(list_files(directory, ".sst").at(0)); },
                                           [&] { resize_file(list_files(directory, ".sst").at(0), 10); }};
  for (const auto& damage : damages) {
    node_.close();
    remove_path(node_.config.location.directory);
    ASSERT_TRUE(NodeStorage::create_storage(node_.config.location, "record").ok());
    restart_node();
    node_.put_bytes("p", "a", "value");
    node_.save_checkpoint(1);
    node_.close();
    damage();
    node_.reopen();
    EXPECT_TRUE(node_.is_rebuilt());
  }
}

TEST_F(StoreTest, ADamagedPageStopsTheNodeWhichThenRebuilds) {
  node_.put_bytes("p", "a", make_random_bytes(1000, 1));
  node_.save_checkpoint(1);
  flip_byte(list_files(node_.get_store_directory(), ".sst").at(0), 500);
  restart_node();
  node_.get_store().start_read(1, make_key("p", "a"));
  node_.poll_store();
  EXPECT_EQ(node_.wait_for_failure().code(), absl::StatusCode::kDataLoss);
  node_.reopen();
  EXPECT_TRUE(node_.is_rebuilt());
}

TEST_F(StoreTest, AScanReadsNoPageOfARunWhoseItemsItDoesNotReach) {
  const auto write_run = [&](EpochIndex index) {
    for (const std::string& item :
         {std::string("balance"), fmt::format("h/{:016}", index), std::string("savings")})
      node_.put_bytes("p", item, make_random_bytes(1000, index));
    node_.save_checkpoint(index);
  };
  write_run(1);
  // Any read of the older run's page now stops the node.
  flip_byte(list_files(node_.get_store_directory(), ".sst").at(0), 500);
  write_run(2);
  restart_node();
  const std::string newest_item = fmt::format("h/{:016}", 2);
  const std::string expected = encode(newest_item) + encode_bytes(make_random_bytes(1000, 2));
  EXPECT_EQ(node_.scan_rows({"p", "h/", "h0", /*is_reverse=*/true, 1, SIZE_MAX}), expected);
  EXPECT_EQ(node_.scan_rows({"p", newest_item, "h0", /*is_reverse=*/false, 2, SIZE_MAX}), expected);

  node_.get_store().start_scan(1, {"p", "h/", "h0", /*is_reverse=*/true, 2, SIZE_MAX});
  node_.poll_store();
  EXPECT_EQ(node_.wait_for_failure().code(), absl::StatusCode::kDataLoss);
}

TEST_F(StoreTest, TheFiltersOfOldTimeOrderedRequestsDoNotDisplaceThoseOfItems) {
  node_.config.options.memory_budget_bytes = MemoryBudget::kMinTotalBytes;
  restart_node();
  for (ShardId shard = 1; shard < TestNode::kShardCount; ++shard) node_.get_store(shard).set_serving(true);
  // At two bytes each, the filters of these requests alone exceed the store's share.
  const size_t request_count =
      MemoryBudget(MemoryBudget::kMinTotalBytes).filters / TestNode::kShardCount * 3 / 5;
  for (size_t index = 0; index < request_count; ++index) {
    const std::string id = fmt::format("{:07}", index);
    node_.get_store().write_row(make_key("p", id, RowKind::kRequest), Value::make_integer(1));
    if (index % 4 == 0) node_.put_bytes(id, "a", make_random_bytes(8, index));
    if (index % 1000 == 0) run_worker_iteration();
  }
  node_.save_checkpoint(++checkpoint_index_);
  int unknown_count = 0;
  for (int index = 0; index < 1000; ++index)
    unknown_count += node_.get_store().read_cached(make_key(std::to_string(index), "absent")) ? 0 : 1;
  EXPECT_LT(unknown_count, 500);
}

TEST_F(StoreTest, MemoryProvesThatNewRequestIdsAreAbsent) {
  for (int index = 0; index < 30'000; ++index) {
    node_.get_store().write_row(make_key("p", make_random_bytes(16, index), RowKind::kRequest),
                                Value::make_integer(1));
    if (index % 10'000 == 5'000) node_.save_checkpoint(index);
  }
  int unknown_count = 0;
  for (int index = 0; index < 40'000; ++index) {
    const auto value =
        node_.get_store().read_cached(make_key("p", make_random_bytes(16, index), RowKind::kRequest));
    if (value) {
      ASSERT_EQ(value->is_present(), index < 30'000);
    }
    if (!value && index >= 30'000) ++unknown_count;
  }
  EXPECT_LT(unknown_count, 100);
}

TEST_F(StoreTest, OnlyARequestIdAfterAllStoredOnesIsTakenAsAbsent) {
  const RowKey stored_key = make_key("p", "id-2", RowKind::kRequest);
  const auto check_requests = [&] {
    EXPECT_EQ(node_.get_store().read_cached(make_key("p", "id-3", RowKind::kRequest)), Value{});
    EXPECT_NE(node_.get_store().read_cached(stored_key), Value{});
  };
  node_.get_store().write_row(stored_key, Value::make_integer(1));
  check_requests();
  node_.file_system.set_blocked_suffix(".sst");
  node_.get_store().start_checkpoint({1, ""});
  check_requests();
  node_.file_system.set_blocked_suffix(std::nullopt);
  wait_until([&] { return node_.get_statistic("store_checkpoints_total") == 1; });
  node_.poll_store();
  check_requests();
  restart_node();
  check_requests();
}

TEST_F(StoreTest, ABackgroundReadFillsTheCache) {
  // Too large for a resident table.
  const std::string value = make_random_bytes(2000, 1);
  node_.put_bytes("p", "a", value);
  node_.save_checkpoint(1);
  restart_node();
  EXPECT_EQ(node_.get_store().read_cached(make_key("p", "a")), std::nullopt);
  node_.read_row(make_key("p", "a"));
  EXPECT_EQ(node_.get_store().read_cached(make_key("p", "a")), Value::make_bytes(value));
}

TEST_F(StoreTest, ABackgroundReadDoesNotCacheAValueThatWasOverwrittenMeanwhile) {
  for (const RowKind kind : {RowKind::kItem, RowKind::kStampedItem}) {
    const std::string item = kind == RowKind::kItem ? "item" : "stamped item";
    node_.get_store().start_read(1, make_key("p", item));
    node_.get_store().write_row(make_key("p", item, kind), Value::make_integer(2));
    node_.wait_for_event();
    EXPECT_EQ(node_.get_store().read_cached(make_key("p", item)), Value::make_integer(2));
  }
}

TEST_F(StoreTest, CompactionRemovesOverwrittenAndDeletedRows) {
  const std::string value = make_random_bytes(50'000, 1);
  for (EpochIndex index = 1; index <= 40; ++index) {
    node_.put_bytes("p", std::to_string(index), value);
    node_.get_store().write_row(make_key("p", std::to_string(index - 1)), Value{});
    node_.put_bytes("p", "-", "first");
    node_.put_bytes("p", "z", "last");
    node_.save_checkpoint(index);
  }
  wait_until([&] {
    node_.poll_store();
    return list_files(node_.get_store_directory(), ".sst").size() <= 8;
  });
  EXPECT_EQ(node_.scan_rows({"p", "", "", false, 100, SIZE_MAX}),
            encode(Entry{"-", Value::make_bytes("first")}, Entry{"40", Value::make_bytes(value)},
                   Entry{"z", Value::make_bytes("last")}));
}

TEST_F(StoreTest, TheDigestDependsOnEveryPartOfARow) {
  std::set<uint64_t> digests = {node_.compute_digest()};
  const std::pair<RowKey, Value> rows[] = {{make_key("p", "a"), Value::make_integer(1)},
                                           {make_key("p", "a"), Value::make_integer(2)},
                                           {make_key("p", "b"), Value::make_integer(1)},
                                           {make_key("q", "a"), Value::make_integer(1)},
                                           {make_key("p", "a", RowKind::kRequest), Value::make_integer(1)}};
  for (const auto& [key, value] : rows) {
    node_.get_store().write_row(key, value);
    EXPECT_TRUE(digests.insert(node_.compute_digest()).second);
    node_.get_store().write_row(key, Value{});
  }
  EXPECT_TRUE(digests.contains(node_.compute_digest()));
}

TEST_F(StoreTest, AScanOfManyBufferedRowsReturnsTheNewestValues) {
  std::map<std::string, std::string> values;
  for (int index = 0; index < 3000; ++index) {
    const std::string item = fmt::format("row/{}", index * 7919 % 700);
    node_.put_bytes("p", item, values[item] = std::to_string(index));
  }
  for (const bool is_reverse : {false, true}) {
    std::vector<std::pair<std::string, std::string>> rows(values.begin(), values.end());
    if (is_reverse) std::ranges::reverse(rows);
    std::string expected;
    for (const auto& [item, value] : rows) append_encoded(expected, Entry{item, Value::make_bytes(value)});
    EXPECT_EQ(node_.scan_rows({"p", "", "", is_reverse, 1000, SIZE_MAX}), expected);
  }
}

TEST_F(StoreTest, RepeatedScansMakeACheckpointDueOnlyIfTheyPassManyBufferedTombstones) {
  for (int index = 0; index < 20'000; ++index) node_.put_bytes("p", std::to_string(index), "");
  for (int count = 0; count < 200; ++count) node_.scan_rows({"p", "", "", true, 20, SIZE_MAX});
  EXPECT_FALSE(node_.get_store().is_checkpoint_due());
  for (int index = 0; index < 20'000; ++index)
    node_.get_store().write_row(make_key("p", std::to_string(index)), Value{});
  for (int count = 0; count < 200; ++count) node_.scan_rows({"p", "", "", true, 20, SIZE_MAX});
  EXPECT_TRUE(node_.get_store().is_checkpoint_due());
}

TEST_F(StoreTest, AStalledFlushBacklogsTheStoreAndWakesItsWorkerAfterwards) {
  node_.file_system.set_blocked_suffix(".sst");
  const std::string value(100'000, 'v');
  for (int index = 0; !node_.get_store().is_backlogged(); ++index) {
    ASSERT_LT(index * value.size(), node_.config.options.memory_budget_bytes / 2);
    node_.put_bytes("p", std::to_string(index), value);
    node_.poll_store();
    if (node_.get_store().is_checkpoint_due()) node_.get_store().start_checkpoint({++checkpoint_index_, ""});
  }
  const size_t wake_count = node_.wake_count;
  node_.poll_store();
  node_.file_system.set_blocked_suffix(std::nullopt);
  wait_until([&] { return node_.wake_count > wake_count; });
  run_worker_iteration();
}

TEST_F(StoreTest, KeepsToItsMemoryBudgetWithFarMoreData) {
  constexpr size_t kBudgetBytes = size_t{32} << 20;
  constexpr int kRowCount = 600'000;
  node_.config.options.memory_budget_bytes = kBudgetBytes;
  restart_node();
  const auto make_value = [](int index) { return make_random_bytes(index % 4 == 0 ? 1000 : 8, index); };
  for (int index = 0; index < kRowCount; ++index) {
    node_.put_bytes(fmt::format("account/{}", index), "item", make_value(index));
    if (index % 500 != 0) continue;
    run_worker_iteration();
    double memory_bytes = 0;
    for (const char* name : {"write_buffer", "row_cache", "filter", "open_table"}) {
      memory_bytes += node_.get_statistic(fmt::format("store_{}_bytes", name));
    }
    ASSERT_LE(memory_bytes, kBudgetBytes * 0.9);
  }
  EXPECT_GT(node_.get_statistic("store_table_bytes"), 4 * kBudgetBytes);
  for (int index = 0; index < kRowCount; index += 211) {
    const std::string partition = fmt::format("account/{}", index);
    const auto cached_value = node_.get_store().read_cached(make_key(partition, "item"));
    if (cached_value) {
      ASSERT_EQ(cached_value->bytes, make_value(index));
    }
    ASSERT_EQ(node_.read_row(make_key(partition, "item")), encode_bytes(make_value(index)));
  }
}

}  // namespace
}  // namespace tideline
