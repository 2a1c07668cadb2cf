#include <fmt/format.h>

#include <map>
#include <random>

#include "storage/store/background_reads.h"
#include "storage/table/table_cursor.h"
#include "storage/table/table_writer.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

using Rows = std::vector<std::pair<std::string, std::string>>;

class TableTest : public ::testing::Test {
 protected:
  // Writes one table with the even keys below 2 * row_count. Its first half is compressible.
  void write_table(int row_count, CompactionPacer* pacer = nullptr) {
    for (int index = 0; index < row_count; ++index) {
      const std::string bytes = index < row_count / 2 ? std::string(300, 'v') : make_random_bytes(300, index);
      rows_.emplace_back(format_key(2 * index), encode(Value::make_bytes(bytes)));
    }
    info_ = write_rows(rows_, {.family = kRequestFamily, .pacer = pacer});
  }

  TableInfo write_rows(const Rows& rows, const RunWriteOptions& options) {
    RunWriter writer(context_, directory_, options);
    for (const auto& [key, value] : rows) writer.add_row(key, value);
    return writer.finish_run().at(0);
  }

  static std::string format_key(int number) { return fmt::format("key-{:06}", number); }

  static Rows read_rows(const Table& table, const KeyRange& range, bool is_sequential) {
    Rows rows;
    for (const auto cursor = make_table_cursor({&table}, range, is_sequential); cursor->advance_row();) {
      rows.emplace_back(cursor->get_key(), cursor->get_value());
    }
    return rows;
  }

  Rows get_expected_rows(const KeyRange& range) const {
    Rows rows;
    for (const auto& row : rows_) {
      if (row.first >= range.begin && (range.end.empty() || row.first < range.end)) rows.push_back(row);
    }
    if (range.is_reverse) std::ranges::reverse(rows);
    return rows;
  }

  TestNode node_;
  const Path directory_ = node_.config.location.directory;
  StopSignal stop_signal_{[](const StorageError& error) { ADD_FAILURE() << error.what(); }};
  StoreContext context_{node_.file_system, stop_signal_, MemoryBudget(size_t{64} << 20)};
  Rows rows_;
  TableInfo info_;
};

TEST_F(TableTest, APacedWriterReservesEveryByte) {
  CompactionPacer pacer;
  // The pacer's time never goes back, so all reservations start here.
  const auto start_time = pacer.reserve_bytes(0, CompactionPacer::Clock::now() + std::chrono::seconds(1));
  write_table(10'000, &pacer);
  const std::chrono::duration<double> cost = pacer.reserve_bytes(0, start_time) - start_time;
  EXPECT_GE(cost.count() * CompactionPacer::kBytesPerSecond, 0.99 * static_cast<double>(info_.size));
}

TEST_F(TableTest, AnObsoleteTableOfSeveralTruncationStepsIsRemoved) {
  write_table(100);
  std::filesystem::resize_file(get_table_path(directory_, info_.file_id), 7 << 20);
  Table(context_, directory_, info_).set_obsolete(true);
  wait_until([&] { return !path_exists(get_table_path(directory_, info_.file_id)); });
}

TEST_F(TableTest, RangesStartAndEndAtEveryPageAndIndexBlockBoundary) {
  constexpr int kRowCount = 2000;
  write_table(kRowCount);
  EXPECT_LT(info_.size, kRowCount * 300 * 0.6);
  // Only the table that is read at random keeps its index in memory.
  const Table tables[] = {{context_, directory_, info_}, {context_, directory_, info_}};
  for (const bool is_reverse : {false, true}) {
    for (const bool is_sequential : {false, true}) {
      const Table& table = tables[is_sequential ? 1 : 0];
      ASSERT_EQ(read_rows(table, {"", "", is_reverse}, is_sequential),
                get_expected_rows({"", "", is_reverse}));
      for (int begin = 0; begin <= 2 * kRowCount; begin += is_sequential ? 37 : 1) {
        const KeyRange range{format_key(begin), format_key(begin + 5), is_reverse};
        ASSERT_EQ(read_rows(table, range, is_sequential), get_expected_rows(range)) << range.begin;
      }
    }
  }
}

TEST_F(TableTest, CursorsOfTablesThatAreNotKeptOpenHoldNoDescriptor) {
  write_table(2000);
  const Table table(context_, directory_, info_);
  context_.counters.open_table_count = context_.max_open_table_count;
  const size_t initial_count = list_directory("/proc/self/fd").size();
  for (const bool is_sequential : {false, true}) {
    const auto cursor = make_table_cursor({&table}, kAllKeys, is_sequential);
    for (const auto& [key, value] : rows_) {
      ASSERT_TRUE(cursor->advance_row());
      ASSERT_EQ(cursor->get_key(), key);
      ASSERT_EQ(list_directory("/proc/self/fd").size(), initial_count);
    }
  }
}

TEST_F(TableTest, DamageToAnyByteIsCorruption) {
  write_table(30);
  const Path path = get_table_path(directory_, info_.file_id);
  for (uint64_t offset = 0; offset < info_.size; ++offset) {
    flip_byte(path, offset);
    const Table table(context_, directory_, info_);
    try {
      read_rows(table, {}, /*is_sequential=*/false);
      table.read_filter();
      FAIL() << "the damage at offset " << offset << " was not detected";
    } catch (const StorageError& error) {
      ASSERT_TRUE(error.is_corruption()) << error.what();
    }
    flip_byte(path, offset);
    // The middle of the file is all alike.
    if (offset > 1000 && offset + 500 < info_.size) offset += 50;
  }
}

// Runs of small tables, so that a partition spans several tables with different item summaries.
class ItemTableTest : public TableTest {
 protected:
  static constexpr std::string_view kPartitions[] = {"p", "q", "r"};
  static constexpr std::string_view kItems[] = {"", "a", {"a\0", 2}, "b", "c", "\xFF"};

  // Adds a run that writes or deletes about half of the keys.
  void add_newest_run() {
    Rows rows;
    for (const std::string_view partition : kPartitions) {
      for (const std::string_view item : kItems) {
        if (generator_() % 2 == 0) continue;
        const Value value = generator_() % 3 == 0 ? Value{} : Value::make_integer(++write_count_);
        rows.emplace_back(KeyEncoder().encode_key(make_key(partition, item)), encode(value));
        model_[partition][item] = value;
      }
    }
    std::ranges::sort(rows);
    tideline::Run& run = *version_.runs[kItemFamily].emplace(version_.runs[kItemFamily].begin());
    Rows table_rows;
    for (const auto& row : rows) {
      table_rows.push_back(row);
      if (generator_() % 3 == 0 || row == rows.back()) append_table(run, std::exchange(table_rows, {}));
    }
  }

  void append_table(tideline::Run& run, const Rows& rows) {
    // Like an item table of an earlier release, a request table has no item summary.
    const Family family = generator_() % 4 == 0 ? kRequestFamily : kItemFamily;
    const TableInfo info = write_rows(rows, {family});
    run.append_table(std::make_shared<Table>(context_, directory_, info));
    if (family == kItemFamily && generator_() % 2 == 0)
      run.tables.back().filter = run.tables.back().table->read_filter();
  }

  void check_scan(const ScanRequest& request) {
    std::string expected;
    for (const auto& [item, value] : model_[request.partition]) {
      if (value.is_present() && item >= request.begin_item &&
          (request.end_item.empty() || item < request.end_item))
        expected.insert(request.is_reverse ? 0 : expected.size(), encode(Entry{item, value}));
    }
    const std::atomic<bool> is_cancelled = false;
    ScanBudget budget{SIZE_MAX, is_cancelled};
    EXPECT_EQ(RangeScan::from_request(request).read_entries(version_, budget), expected);
  }

  void check_all_ranges(std::string_view partition) {
    for (const std::string_view begin_item : kItems) {
      for (const std::string_view end_item : kItems) {
        for (const bool is_reverse : {false, true})
          check_scan({partition, begin_item, end_item, is_reverse, SIZE_MAX, SIZE_MAX});
      }
    }
  }

  std::mt19937 generator_{1};
  int64_t write_count_ = 0;
  Version version_;
  std::map<std::string_view, std::map<std::string_view, Value>> model_;
};

TEST_F(ItemTableTest, AScanReturnsTheNewestRowOfEachItem) {
  for (int run_index = 0; run_index < 60 && !HasFailure(); ++run_index) {
    if (run_index % 6 == 0) {
      version_ = {};
      model_.clear();
    }
    add_newest_run();
    for (const std::string_view partition : kPartitions) check_all_ranges(partition);
  }
}

TEST_F(ItemTableTest, DamageToTheItemSummaryIsCorruption) {
  const std::string item = "the only item";
  rows_.emplace_back(KeyEncoder().encode_key(make_key("p", item)), encode(Value{}));
  const Table table(context_, directory_, write_rows(rows_, {}));
  flip_byte(table.get_path(), read_file(table.get_path()).rfind(item));
  EXPECT_THAT([&] { table.open_file(/*should_keep_open=*/false); },
              ::testing::Throws<StorageError>(::testing::Property(&StorageError::is_corruption, true)));
}

}  // namespace
}  // namespace tideline
