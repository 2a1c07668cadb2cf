// The background rewrite of the tables of earlier format versions.
#include <fstream>
#include <latch>
#include <set>
#include <thread>

#include "model/answer.h"
#include "storage/store/version_set.h"
#include "storage/table/table_writer.h"
#include "storage/test_node.h"
#include "storage/version_three_table.h"

namespace tideline {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

std::string make_stamped_item(uint64_t number) {
  std::string item = "h/";
  append_stamp_suffix(item, {1'800'000'000'000'000 + number, 63, 7}, 1);
  return item;
}

class TableRewriteTest : public ::testing::Test {
 protected:
  TableRewriteTest() { restart_without_maintenance(); }

  void restart_without_maintenance() {
    node_.config.options.snapshot_timeout = std::chrono::hours(1);
    node_.reopen();
  }
  void restart_with_maintenance() {
    node_.config.options.snapshot_timeout = std::chrono::milliseconds(40);
    node_.reopen();
  }

  // Each family gets two runs. The newer runs of items replace a row and delete another.
  void write_version_three_store() {
    for (const EpochIndex index : {1, 2}) {
      const std::string bytes = std::to_string(index);
      for (const std::string& item : {std::string("replaced"), make_stamped_item(1)})
        node_.put_bytes("p", item, bytes);
      for (const std::string& item : {std::string("deleted"), make_stamped_item(2)})
        node_.get_store().write_row(make_key("p", item), index == 1 ? Value::make_bytes(bytes) : Value{});
      node_.get_store().write_row(make_key("p", bytes, RowKind::kRequest), Value::make_bytes("outcome"));
      node_.save_checkpoint(index);
    }
    digest_ = node_.compute_digest();
    node_.close();
    Manifest manifest = node_.read_manifest();
    visit_table_infos(manifest, [&](TableInfo& table) {
      rewrite_table_as_version_three(node_.file_system, node_.get_store_directory(), table);
    });
    node_.write_manifest(encode_manifest(manifest));
  }

  TableInfo write_mixed_table(const std::vector<std::string>& items, const Value& value) {
    StopSignal stop_signal([](const StorageError& error) { ADD_FAILURE() << error.what(); });
    StoreContext context(node_.file_system, stop_signal, MemoryBudget(MemoryBudget::kMinTotalBytes));
    RunWriter writer(context, node_.get_store_directory(), {kItemFamily});
    for (const std::string& item : items)
      writer.add_row(KeyEncoder().encode_key(make_key("p", item)), encode(value));
    TableInfo table = writer.finish_run().at(0);
    rewrite_table_as_version_three(node_.file_system, node_.get_store_directory(), table);
    return table;
  }

  // The newest and the oldest run are one file without stamped rows.
  void write_version_two_store() {
    node_.save_checkpoint(1);
    node_.close();
    const TableInfo shared_table = write_mixed_table({"a"}, Value::make_bytes("new"));
    const std::vector<std::vector<TableInfo>> runs = {
        {shared_table},
        {write_mixed_table({"b", make_stamped_item(1)}, Value{})},
        {write_mixed_table({"a", "b"}, Value::make_bytes("old")),
         write_mixed_table({"c", make_stamped_item(1)}, Value::make_bytes("old")),
         write_mixed_table({make_stamped_item(2)}, Value::make_bytes("old"))},
        {shared_table}};
    node_.write_manifest(encode(EpochIndex{1}, EpochIndex{0}, std::string(), runs, decltype(runs)()));
    restart_without_maintenance();
    digest_ = node_.compute_digest();
    node_.close();
  }

  // A table counts once, even if several runs have it.
  size_t count_tables(bool has_stored_id) {
    std::set<uint64_t> file_ids;
    const Manifest manifest = node_.read_manifest();
    visit_table_infos(manifest, [&](const TableInfo& table) {
      if (table.has_stored_id == has_stored_id) file_ids.insert(table.file_id);
    });
    return file_ids.size();
  }
  size_t count_table_files() const { return list_files(node_.get_store_directory(), ".sst").size(); }

  void expect_complete_rewrite() {
    wait_until([&] {
      node_.poll_store();
      return count_tables(/*has_stored_id=*/false) == 0 &&
             count_table_files() == count_tables(/*has_stored_id=*/true);
    });
    EXPECT_EQ(node_.compute_digest(), digest_);
    restart_without_maintenance();
    EXPECT_FALSE(node_.is_rebuilt());
    EXPECT_EQ(node_.compute_digest(), digest_);
  }

  TestNode node_;
  uint64_t digest_ = 0;
};

TEST_F(TableRewriteTest, TablesOfVersionThreeKeepTheirRowsAndTombstones) {
  write_version_three_store();
  restart_with_maintenance();
  expect_complete_rewrite();
  for (const auto& runs : node_.read_manifest().runs) EXPECT_EQ(runs.size(), 2U);
  EXPECT_EQ(node_.read_row(make_key("p", make_stamped_item(1))), encode(Value::make_bytes("2")));
  EXPECT_EQ(node_.read_row(make_key("p", make_stamped_item(2))), encode(Value{}));
  EXPECT_EQ(node_.read_row(make_key("p", "1", RowKind::kRequest)), encode(Value::make_bytes("outcome")));
}

TEST_F(TableRewriteTest, MixedTablesAreSplitByFamily) {
  write_version_two_store();
  restart_with_maintenance();
  expect_complete_rewrite();
  const Manifest manifest = node_.read_manifest();
  ASSERT_EQ(manifest.runs[kItemFamily].size(), 4U);
  // A compaction of the whole run would have written one table.
  EXPECT_EQ(manifest.runs[kItemFamily][2].size(), 2U);
  EXPECT_EQ(manifest.runs[kStampedFamily].size(), 2U);
  EXPECT_EQ(node_.read_row(make_key("p", "a")), encode(Value::make_bytes("new")));
  EXPECT_EQ(node_.read_row(make_key("p", make_stamped_item(1))), encode(Value{}));
  EXPECT_EQ(node_.read_row(make_key("p", make_stamped_item(2))), encode(Value::make_bytes("old")));
}

TEST_F(TableRewriteTest, ARewriteContinuesAfterAFailedSync) {
  write_version_two_store();
  node_.file_system.fail_sync(".sst", EIO);
  restart_with_maintenance();
  EXPECT_THAT(node_.wait_for_failure().ToString(), ::testing::HasSubstr(".sst"));
  restart_with_maintenance();
  expect_complete_rewrite();
}

// Calls VersionSet::rewrite_next_table directly, so that no timer decides when a rewrite runs.
class TableRewriteStepTest : public TableRewriteTest {
 protected:
  ~TableRewriteStepTest() override { context_.stop_threads(); }

  void open_versions() {
    context_.file_owner = node_.read_owner();
    versions_ = std::make_unique<VersionSet>(context_, node_.get_store_directory(), /*jitter=*/0,
                                             [](const Version&) {});
  }

  StopSignal stop_signal_{[](const StorageError& error) { ADD_FAILURE() << error.what(); }};
  StoreContext context_{node_.file_system, stop_signal_, MemoryBudget(MemoryBudget::kMinTotalBytes)};
  std::unique_ptr<VersionSet> versions_;
};

TEST_F(TableRewriteStepTest, ARewriteLeavesTheSpaceThatWritesAndPinsNeed) {
  write_version_three_store();
  open_versions();
  context_.disk_reserve_bytes = 100 * kMebibyte;
  node_.file_system.available_bytes = 150 * kMebibyte;
  EXPECT_FALSE(versions_->rewrite_next_table());
  EXPECT_EQ(count_table_files(), count_tables(/*has_stored_id=*/false));
  node_.file_system.available_bytes = 151 * kMebibyte;
  EXPECT_TRUE(versions_->rewrite_next_table());
  EXPECT_EQ(count_tables(/*has_stored_id=*/true), 1U);
}

TEST_F(TableRewriteStepTest, ATableThatWasReplacedAfterItsVerificationGetsNoId) {
  write_version_two_store();
  open_versions();
  const std::shared_ptr<Table> table = versions_->get_version()->runs[kItemFamily].back().tables.back().table;
  table->open_file(/*should_keep_open=*/false);
  const TableInfo other_table = write_mixed_table({"a"}, Value::make_bytes("bad"));
  std::ofstream(table->get_path()) << read_file(
      get_table_path(node_.get_store_directory(), other_table.file_id));
  EXPECT_THROW(versions_->rewrite_next_table(), StorageError);
  EXPECT_EQ(count_tables(/*has_stored_id=*/true), 0U);
}

TEST_F(TableRewriteStepTest, AFailedCommitKeepsTheTablesOfBothManifests) {
  write_version_three_store();
  open_versions();
  // The table, the directory and the manifest are synced, but not the manifest's name.
  node_.file_system.set_remaining_sync_count(3);
  const size_t file_count = count_table_files();
  EXPECT_THROW(versions_->rewrite_next_table(), StorageError);
  node_.file_system.set_remaining_sync_count(SIZE_MAX);
  ASSERT_EQ(count_tables(/*has_stored_id=*/true), 1U);
  std::latch removals_done(1);
  context_.removal_pool.post_task([&] { removals_done.count_down(); });
  removals_done.wait();
  EXPECT_EQ(count_table_files(), file_count + 1);
  restart_with_maintenance();
  expect_complete_rewrite();
}

TEST_F(TableRewriteStepTest, ARewriteRemovesNoRunDuringACompaction) {
  write_version_two_store();
  open_versions();
  const size_t file_count = count_table_files();
  node_.file_system.set_blocked_suffix(".sst");
  std::jthread thread([&] { EXPECT_FALSE(versions_->rewrite_next_table()); });
  wait_until([&] { return count_table_files() > file_count; });
  // These compactions never end.
  context_.compaction_pool.stop_threads();
  EXPECT_TRUE(versions_->record_usage(/*is_idle=*/false, /*skipped_tombstone_count=*/UINT32_MAX));
  versions_->refresh_version();
  node_.file_system.set_blocked_suffix(std::nullopt);
  thread.join();
  EXPECT_EQ(node_.read_manifest().runs[kStampedFamily].size(), 4U);
}

TEST_F(TableRewriteStepTest, ASnapshotDuringARewriteDiscardsItsOutput) {
  write_version_three_store();
  open_versions();
  const size_t file_count = count_table_files();
  node_.file_system.set_blocked_suffix(".sst");
  std::jthread thread([&] { EXPECT_FALSE(versions_->rewrite_next_table()); });
  wait_until([&] { return count_table_files() > file_count; });
  versions_->install_snapshot({.index = 9}, [](const TableInfo&) { return nullptr; });
  node_.file_system.set_blocked_suffix(std::nullopt);
  thread.join();
  EXPECT_NO_THROW(wait_until([&] { return count_table_files() == 0; }));
}

}  // namespace
}  // namespace tideline
