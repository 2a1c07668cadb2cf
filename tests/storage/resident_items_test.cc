#include <fmt/format.h>

#include "storage/memory_budget.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

class ResidentItemsTest : public ::testing::Test {
 protected:
  ResidentItemsTest() { node_.reopen(); }

  static std::string get_account(int index) { return fmt::format("account/{}", index); }
  void write_balance(int index, const Value& value) const {
    node_.get_store().write_row(make_key(get_account(index), "balance"), value);
  }
  std::optional<Value> read_balance(int index) const {
    return node_.get_store().read_cached(make_key(get_account(index), "balance"));
  }
  double get_resident_bytes() const { return node_.get_statistic("store_resident_table_bytes"); }
  // Returns the value as soon as the store knows it without a background read.
  Value wait_for_value(const RowKey& key) {
    std::optional<Value> value;
    wait_until([&] {
      node_.poll_store();
      value = node_.get_store().read_cached(key);
      return value.has_value();
    });
    return *value;
  }

  TestNode node_;
};

TEST_F(ResidentItemsTest, ANewLeaderReadsTheNewestRowsWithoutBackgroundReads) {
  constexpr int kAccountCount = 30'000;
  for (int index = 0; index < kAccountCount; ++index) write_balance(index, Value::make_integer(index));
  node_.save_checkpoint(1);
  for (int index = 0; index < kAccountCount; index += 3) write_balance(index, Value::make_integer(-index));
  node_.save_checkpoint(2);
  for (int index = 0; index < kAccountCount; index += 5) write_balance(index, Value{});
  node_.save_checkpoint(3);
  for (const bool should_restart : {false, true}) {
    if (should_restart) node_.reopen();
    node_.get_store().set_serving(true);
    for (int index = 0; index < kAccountCount + 1000; ++index) {
      const bool is_absent = index % 5 == 0 || index >= kAccountCount;
      const Value expected = is_absent ? Value{} : Value::make_integer(index % 3 == 0 ? -index : index);
      ASSERT_EQ(wait_for_value(make_key(get_account(index), "balance")), expected) << index;
    }
    EXPECT_EQ(node_.get_statistic("store_background_reads_total"), 0);
  }
}

TEST_F(ResidentItemsTest, AFollowerLoadsItsTablesAfterARestart) {
  write_balance(1, Value::make_integer(1));
  node_.save_checkpoint(1);
  node_.reopen();
  node_.poll_store();
  wait_until([&] { return get_resident_bytes() > 0; });
}

TEST_F(ResidentItemsTest, FindsTheRowsOfOnePartitionInPagesOfAnyCodec) {
  // Columns take no value of 300 bytes. The keys of all pages agree in their first eight bytes.
  const auto make_value = [](int index) {
    return std::string(index < 5000 ? 1 : 300, static_cast<char>('a' + index % 2));
  };
  const auto get_item = [](int index) { return fmt::format("{:06}", index); };
  for (int index = 0; index < 10'000; ++index)
    node_.put_bytes("partition", get_item(index), make_value(index));
  node_.save_checkpoint(1);
  node_.get_store().set_serving(true);
  for (int index = 0; index < 10'000; ++index) {
    ASSERT_EQ(wait_for_value(make_key("partition", get_item(index))), Value::make_bytes(make_value(index)));
    ASSERT_EQ(wait_for_value(make_key("partition", get_item(index) + "x")), Value{});
  }
}

TEST_F(ResidentItemsTest, ARowOnTheDiskHidesAnOlderResidentOne) {
  write_balance(1, Value::make_integer(1));
  write_balance(2, Value::make_integer(2));
  node_.save_checkpoint(1);
  const std::string large_value = make_random_bytes(5000, 1);
  write_balance(1, Value::make_bytes(large_value));
  node_.save_checkpoint(2);
  node_.get_store().set_serving(true);
  EXPECT_EQ(wait_for_value(make_key(get_account(2), "balance")), Value::make_integer(2));
  EXPECT_EQ(read_balance(1), std::nullopt);
  EXPECT_EQ(node_.read_row(make_key(get_account(1), "balance")), encode(Value::make_bytes(large_value)));
}

TEST_F(ResidentItemsTest, TheWorkerDecodesNoLargePage) {
  for (int index = 0; index < 10'000; ++index) write_balance(index, Value::make_integer(index));
  const std::string large_value(100'000, 'x');
  write_balance(1, Value::make_bytes(large_value));
  node_.save_checkpoint(1);
  node_.get_store().set_serving(true);
  EXPECT_EQ(wait_for_value(make_key(get_account(2), "balance")), Value::make_integer(2));
  EXPECT_EQ(read_balance(1), std::nullopt);
  EXPECT_EQ(node_.read_row(make_key(get_account(1), "balance")), encode(Value::make_bytes(large_value)));
}

TEST_F(ResidentItemsTest, AStampedWriteReplacesARowThatAResidentTableHasCached) {
  node_.put_bytes("p", "item", "old");
  node_.save_checkpoint(1);
  node_.get_store().set_serving(true);
  EXPECT_EQ(wait_for_value(make_key("p", "item")), Value::make_bytes("old"));
  node_.get_store().write_row(make_key("p", "item", RowKind::kStampedItem), Value::make_bytes("new"));
  EXPECT_EQ(node_.get_store().read_cached(make_key("p", "item")), Value::make_bytes("new"));
}

TEST_F(ResidentItemsTest, ADamagedTableIsNotLoaded) {
  write_balance(1, Value::make_integer(1));
  node_.save_checkpoint(1);
  const Path damaged_path = list_files(node_.get_store_directory(), ".sst").at(0);
  write_balance(2, Value::make_integer(2));
  node_.save_checkpoint(2);
  node_.close();
  flip_byte(damaged_path, 20);
  node_.reopen();
  node_.get_store().set_serving(true);
  EXPECT_EQ(wait_for_value(make_key(get_account(2), "balance")), Value::make_integer(2));
  EXPECT_EQ(read_balance(1), std::nullopt);
  node_.get_store().start_read(1, make_key(get_account(1), "balance"));
  node_.poll_store();
  EXPECT_TRUE(absl::IsDataLoss(node_.wait_for_failure()));
}

TEST_F(ResidentItemsTest, TablesBeyondTheBudgetStayOnTheDisk) {
  node_.config.options.memory_budget_bytes = MemoryBudget::kMinTotalBytes;
  node_.reopen();
  const MemoryBudget budget(MemoryBudget::kMinTotalBytes);
  constexpr size_t kValueBytes = 20;
  const auto account_count = static_cast<int>(budget.resident_tables / kValueBytes);
  for (int index = 0; index < account_count; ++index) {
    write_balance(index, Value::make_bytes(make_random_bytes(kValueBytes, index)));
    if (index % 40'000 == 0) node_.save_checkpoint(index + 1);
  }
  node_.save_checkpoint(account_count + 1);
  wait_until([&] { return get_resident_bytes() > 0.8 * static_cast<double>(budget.resident_tables); });
  node_.get_store().set_serving(true);
  int unknown_count = 0;
  for (int index = 0; index < account_count; index += 100) unknown_count += read_balance(index) ? 0 : 1;
  EXPECT_GT(unknown_count, 0);
  EXPECT_LE(get_resident_bytes(), budget.resident_tables);
}

}  // namespace
}  // namespace tideline
