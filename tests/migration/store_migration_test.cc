// Stores of format version 2 with chosen rows. Their runs mix both families of items, and have no samples.
#include "storage/migration/store_migration.h"

#include <fstream>
#include <set>

#include "model/answer.h"
#include "storage/io/checksum.h"
#include "storage/migration/legacy/protocol_state.h"
#include "storage/table/table_writer.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

using Runs = std::vector<std::vector<legacy::TableInfo>>;

constexpr uint64_t kRowCount = 200;
constexpr uint64_t kValueBytes = 10'000;
constexpr uint64_t kRunBytes = kRowCount * kValueBytes;

// Items ascend with `index`.
std::string make_item(Family family, uint64_t index) {
  std::string item = fmt::format("{:04}/", index);
  if (family == kStampedFamily) append_stamp_suffix(item, {1'800'000'000'000'000 + index, 63, 7}, 1);
  return item;
}

std::vector<std::string> make_alternating_items(uint64_t count) {
  std::vector<std::string> items;
  for (uint64_t index = 0; index < count; ++index)
    items.push_back(make_item(index % 2 == 0 ? kItemFamily : kStampedFamily, index));
  return items;
}

class StoreMigrationTest : public ::testing::Test {
 protected:
  StoreMigrationTest() {
    context_.file_owner = node_.read_owner();
    while (node_.topology.find_shard(partition_) != 0) partition_ += 'p';
  }

  legacy::TableInfo write_table(const std::vector<std::string>& items, const Value& value) {
    RunWriter writer(context_, directory_, {kItemFamily});
    for (const std::string& item : items)
      writer.add_row(KeyEncoder().encode_key(make_key(partition_, item)), encode(value));
    return finish_table(writer);
  }
  static legacy::TableInfo finish_table(RunWriter& writer) {
    const TableInfo table = writer.finish_run().at(0);
    return {table.file_id, table.size, table.checksum, table.filter_size, table.first_key, table.last_key};
  }
  legacy::TableInfo write_large_table() {
    return write_table(make_alternating_items(kRowCount),
                       Value::make_bytes(make_random_bytes(kValueBytes, 1)));
  }

  StoreMigration open_store(const Runs& item_runs, uint32_t record_format = 2) {
    const std::string metadata =
        encode(record_format, std::vector<legacy::LogPosition>{{1, 1}}, encode(uint64_t{1}, uint64_t{0}));
    std::ofstream(directory_ / "manifest")
        << wrap_in_envelope(encode(EpochIndex{1}, EpochIndex{0}, metadata, item_runs, request_runs_), 2);
    return {context_, {.owner = {context_.file_owner.identity, true}}, node_.topology, 0, directory_};
  }
  void migrate_store(const Runs& item_runs) {
    open_store(item_runs).convert_store([](uint64_t) {});
  }

  std::string read_item(std::string_view item) { return node_.read_row(make_key(partition_, item)); }
  void wait_for_table_bytes(uint64_t max_bytes) {
    wait_until([&] {
      node_.poll_store();
      return node_.get_statistic("store_table_bytes") < static_cast<double>(max_bytes);
    });
  }

  TestNode node_;
  const Path directory_ = node_.get_store_directory();
  std::string partition_ = "p";
  Runs request_runs_;
  StopSignal stop_signal_{[](const StorageError& error) { ADD_FAILURE() << error.what(); }};
  StoreContext context_{node_.file_system, stop_signal_, MemoryBudget(size_t{64} << 20)};
};

TEST_F(StoreMigrationTest, SplitsTablesByFamilyAndKeepsTheirTombstones) {
  const std::vector<std::string> items = make_alternating_items(6);
  const Value old_value = Value::make_bytes("old");
  // The newest and the oldest run are one file.
  const legacy::TableInfo shared_table = write_table({items[0]}, Value::make_bytes("new"));
  migrate_store({{shared_table},
                 {write_table({items[2], items[3]}, Value{})},
                 {write_table({items[0], items[2]}, old_value), write_table({items[3], items[4]}, old_value),
                  write_table({items[5]}, old_value)},
                 {shared_table}});
  const Manifest manifest = node_.read_manifest();
  EXPECT_EQ(manifest.runs[kItemFamily].size(), 3U);
  EXPECT_EQ(manifest.runs[kStampedFamily].size(), 2U);
  EXPECT_EQ(list_files(directory_, ".sst").size(), 7U);
  node_.reopen();
  EXPECT_EQ(read_item(items[3]), encode(Value{}));
  EXPECT_EQ(read_item(items[5]), encode(old_value));
  EXPECT_EQ(node_.scan_rows({partition_, "", "", false, SIZE_MAX, SIZE_MAX}),
            encode(Entry{items[0], Value::make_bytes("new")}, Entry{items[4], old_value},
                   Entry{items[5], old_value}));
}

// The keys of shadow rows lose their suffix, and so move in between the keys of earlier tables.
TEST_F(StoreMigrationTest, FindsRequestRowsWhoseKeysChangeTheirOrder) {
  constexpr int kIdCount = 30;
  const auto make_id = [](int index) { return fmt::format("id-{:02}", index); };
  std::set<std::string> old_keys;
  for (int index = 0; index < kIdCount; ++index)
    old_keys.insert(encode(make_id(index) + (index % 2 == 0 ? "" : "\xFF\xFEshadow")) + partition_);
  const std::string old_value = encode(/*digest=*/0U, Verdict{.outcome = Outcome::kCommitted}, /*salt=*/7U);
  std::vector<legacy::TableInfo>& run = request_runs_.emplace_back();
  for (auto key = old_keys.begin(); key != old_keys.end();) {
    RunWriter writer(context_, directory_, {kRequestFamily});
    for (int count = 0; count < kIdCount / 5; ++count)
      writer.add_row(*key++, encode(Value::make_bytes(old_value)));
    run.push_back(finish_table(writer));
  }
  migrate_store({});
  EXPECT_EQ(node_.read_manifest().runs[kRequestFamily].size(), 3U);
  node_.reopen();
  for (int index = 0; index < kIdCount; ++index) {
    const RowKind kind = index % 2 == 0 ? RowKind::kRequest : RowKind::kShadowRequest;
    EXPECT_NE(node_.read_row(make_key(partition_, make_id(index), kind)), encode(Value{})) << index;
  }
}

TEST_F(StoreMigrationTest, RemovesEachTableBeforeItRewritesTheNext) {
  StoreMigration store = open_store({{write_large_table()}, {write_large_table()}, {write_large_table()}});
  EXPECT_LT(store.estimate_space().temporary_bytes, 3 * kRunBytes / 2);
  uint64_t pending_bytes = store.get_pending_bytes();
  store.convert_store([&](uint64_t byte_count) {
    pending_bytes -= byte_count;
    uint64_t disk_bytes = 0;
    for (const Path& path : list_files(directory_, ".sst")) disk_bytes += get_file_size(path);
    EXPECT_LT(disk_bytes, 3 * kRunBytes + kRunBytes / 10);
  });
  EXPECT_EQ(pending_bytes, 0U);
}

TEST_F(StoreMigrationTest, CountsATableWithAHardLinkAsGrowth) {
  const legacy::TableInfo table = write_large_table();
  EXPECT_LT(open_store({{table}}).estimate_space().growth_bytes, kRunBytes / 4);
  std::filesystem::create_hard_link(get_table_path(directory_, table.file_id), directory_ / "backup");
  EXPECT_GE(open_store({{table}}).estimate_space().growth_bytes, kRunBytes);
}

TEST_F(StoreMigrationTest, ABusyStoreFreesRowsThatAreDeletedAfterTheMigration) {
  migrate_store({{write_large_table()}});
  node_.file_system.available_bytes = kRunBytes / 5;
  node_.config.options.snapshot_timeout = std::chrono::hours(1);
  node_.reopen();
  node_.storage->set_disk_space_low(true);
  for (const std::string& item : make_alternating_items(kRowCount))
    node_.get_store().write_row(make_key(partition_, item), Value{});
  node_.save_checkpoint(2);
  wait_for_table_bytes(kRunBytes / 10);
}

TEST_F(StoreMigrationTest, AnIdleStoreFreesRowsThatWereDeletedBeforeTheMigration) {
  migrate_store({{write_table(make_alternating_items(kRowCount - 2), Value{})}, {write_large_table()}});
  node_.file_system.available_bytes = kRunBytes / 5;
  node_.config.options.snapshot_timeout = std::chrono::milliseconds(40);
  node_.reopen();
  wait_for_table_bytes(kRunBytes / 10);
  EXPECT_EQ(read_item(make_item(kItemFamily, 0)), encode(Value{}));
  EXPECT_GT(read_item(make_item(kStampedFamily, kRowCount - 1)).size(), kValueBytes);
}

TEST_F(StoreMigrationTest, RefusesACheckpointOfFormatVersionOne) {
  EXPECT_THAT([&] { open_store({}, /*record_format=*/1); },
              ::testing::ThrowsMessage<StorageError>(
                  ::testing::HasSubstr("manifest has records of format version 1")));
}

TEST(SpacePlanTest, ConvertsAsManyStoresAtATimeAsFit) {
  constexpr uint64_t kMebibyte = uint64_t{1} << 20;
  TestNode node;
  SpacePlan plan(node.file_system);
  plan.add_log(node.get_log_directory(), /*written_bytes=*/30 * kMebibyte, /*freed_bytes=*/50 * kMebibyte);
  for (const uint64_t size : {60, 100, 80})
    plan.add_store(node.get_store_directory(),
                   {.temporary_bytes = size * kMebibyte, .growth_bytes = 10 * kMebibyte});
  const auto choose_thread_count = [&](uint64_t available_mebibytes) {
    node.file_system.available_bytes = available_mebibytes * kMebibyte;
    return plan.choose_thread_count(8);
  };
  EXPECT_THROW(choose_thread_count(110), StorageError);
  EXPECT_EQ(choose_thread_count(111), 1U);
  EXPECT_EQ(choose_thread_count(191), 2U);
  EXPECT_EQ(choose_thread_count(251), 8U);
}

}  // namespace
}  // namespace tideline
