#include <fmt/format.h>

#include "storage/io/checksum.h"
#include "storage/table/table_cursor.h"
#include "storage/table/table_writer.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

using Rows = std::vector<std::pair<std::string, std::string>>;

class VectorCursor final : public RowCursor {
 public:
  explicit VectorCursor(const Rows& rows) : rows_(rows) {}

  bool advance_row() override {
    if (next_index_ == rows_.size()) return false;
    std::tie(key_, value_) = rows_[next_index_++];
    return true;
  }

 private:
  const Rows& rows_;
  size_t next_index_ = 0;
};

class TableTest : public ::testing::Test {
 protected:
  // Writes one table with the even keys below 2 * row_count. Its first half is compressible.
  void write_table(int row_count, CompactionPacer* pacer = nullptr) {
    for (int index = 0; index < row_count; ++index) {
      const std::string bytes = index < row_count / 2 ? std::string(300, 'v') : make_random_bytes(300, index);
      rows_.emplace_back(format_key(2 * index), encode(Value::make_bytes(bytes)));
    }
    VectorCursor cursor(rows_);
    info_ = write_run(context_, directory_, cursor, {.tree = kRequestTree, .pacer = pacer}).at(0);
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

// The fixture was written by the release with format version 1. Checkpoint 1 has the item and the request of
// each index below 900, with the index as their value. Checkpoint 2 deletes the items of odd multiples of 3,
// and adds 1000 to those of the other odd indexes.
class VersionOneStoreTest : public ::testing::Test {
 protected:
  static constexpr int kRowCount = 900;
  // As that release computed it.
  static constexpr uint64_t kDigest = 9957878029216467537U;

  VersionOneStoreTest() {
    std::filesystem::copy(Path(TIDELINE_STORAGE_TEST_DATA) / "version-1-store", node_.get_store_directory());
    node_.reopen();
    node_.get_store().set_serving(true);
  }

  static std::string get_partition(int index) {
    return fmt::format("partition-{}", index % 3 == 0 ? 0 : index % 5);
  }
  static std::string get_item(int index) { return fmt::format("{:03}{}", index, std::string(40, '.')); }
  static Value get_value(int index) {
    if (index % 2 == 0) return Value::make_integer(index);
    return index % 3 == 0 ? Value{} : Value::make_integer(index + 1000);
  }

  void check_scan(const std::string& partition, int begin, int end, bool is_reverse) {
    std::string expected;
    for (int index = begin; index < std::min(end, kRowCount); ++index) {
      if (get_partition(index) != partition || !get_value(index).is_present()) continue;
      expected.insert(is_reverse ? 0 : expected.size(), encode(Entry{get_item(index), get_value(index)}));
    }
    ASSERT_EQ(node_.scan_rows({partition, get_item(begin), get_item(end), is_reverse, SIZE_MAX, SIZE_MAX}),
              expected);
  }

  void check_all_rows() {
    EXPECT_EQ(node_.compute_digest(), kDigest);
    for (int index = 0; index < kRowCount; ++index) {
      ASSERT_EQ(node_.read_row(make_key(get_partition(index), get_item(index))), encode(get_value(index)));
      const std::string id = fmt::format("request-{}", index);
      ASSERT_EQ(node_.read_row(make_key("partition-0", id, RowKind::kRequest)),
                encode(Value::make_integer(index)));
    }
    for (int begin = 0; begin < kRowCount; begin += 19) {
      for (const bool is_reverse : {false, true})
        check_scan(get_partition(begin), begin, std::min(begin + 400, 999), is_reverse);
    }
  }

  TestNode node_;
};

TEST_F(VersionOneStoreTest, HasAllItsRows) {
  EXPECT_EQ(node_.replicas[0].checkpoint.index, 2U);
  EXPECT_EQ(node_.replicas[0].checkpoint.metadata, "metadata");
  check_all_rows();
}

TEST_F(VersionOneStoreTest, IsCompactedWithNewTables) {
  for (EpochIndex index = 3; index <= 8; ++index) {
    for (int row = 0; row < 15; ++row)
      node_.get_store().write_row(make_key(get_partition(row), get_item(row)), get_value(row));
    node_.save_checkpoint(index);
  }
  wait_until([&] { return node_.get_statistic("store_compactions_total") > 0; });
  node_.reopen();
  EXPECT_EQ(list_files(node_.get_store_directory(), ".sst").size(), 2U);
  check_all_rows();
}

TEST_F(VersionOneStoreTest, OpeningADirectoryRaisesItsVersion) {
  node_.close();
  const Path path = node_.config.location.directory / "identity";
  const std::string current_bytes = read_file(path);
  overwrite_file(path, 0, wrap_in_envelope(unwrap_envelope(current_bytes, "identity"), 1));
  node_.reopen();
  EXPECT_FALSE(node_.is_rebuilt());
  EXPECT_EQ(read_file(path), current_bytes);
}

}  // namespace
}  // namespace tideline
