// Reads at earlier clocks, on a follower unless a test says otherwise.
#include <fmt/format.h>

#include <chrono>

#include "storage/memory_budget.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

const std::string kAbsent = encode(Value{});

std::string encode_integer(int64_t integer) { return encode(Value::make_integer(integer)); }

class VersionedReadTest : public ::testing::Test {
 protected:
  VersionedReadTest() { restart_node(0); }

  void restart_node(uint64_t checkpoint_clock) {
    node_.reopen();
    EXPECT_EQ(get_reader().get_oldest_clock(), kNoReadableClock);
    get_reader().set_checkpoint_clock(checkpoint_clock);
  }
  VersionedReader& get_reader() const { return node_.get_store().get_versioned_reader(); }

  void put_value(std::string_view partition, std::string_view item, const Value& value,
                 uint64_t clock) const {
    node_.get_store().write_row(make_key(partition, item), value, {clock});
  }
  // Changes the item "balance" of the partition "p".
  void add_amount(int64_t amount, uint64_t clock) {
    node_.get_store().write_row(make_key("p", "balance"), Value::make_integer(logged_balance_ += amount),
                                {clock, amount});
  }
  // Waits until the store uses the new tables.
  void save_checkpoint() {
    node_.save_checkpoint(++checkpoint_index_);
    wait_until([&] {
      node_.poll_store();
      return node_.get_statistic("store_write_buffer_bytes") == 0;
    });
  }

  VersionedResult wait_for_result() {
    std::vector<VersionedResult> results;
    wait_until([&] {
      node_.poll_store();
      get_reader().poll_results(results);
      return !results.empty();
    });
    return results.front();
  }
  // Returns the encoded Value, or none if `clock` is too old. All three ways to read it must agree.
  std::optional<std::string> read_balance(uint64_t clock) {
    get_reader().start_read(1, make_key("p", "balance"), clock);
    const VersionedResult read = wait_for_result();
    get_reader().start_scan(2, {"p", "balance", "c", false, 10, SIZE_MAX}, clock);
    const VersionedResult scan = wait_for_result();
    if (read.is_too_old) {
      EXPECT_TRUE(scan.is_too_old);
      EXPECT_EQ(get_reader().read_cached(make_key("p", "balance"), clock), std::nullopt);
      return std::nullopt;
    }
    if (!scan.is_too_old) {
      EXPECT_EQ(scan.bytes, read.bytes == kAbsent ? "" : encode(std::string_view("balance")) + read.bytes);
    }
    if (const std::optional<Value> value = get_reader().read_cached(make_key("p", "balance"), clock)) {
      EXPECT_EQ(encode(*value), read.bytes);
    }
    return read.bytes;
  }

  void pin_clock(PinId id, uint64_t clock) const {
    ASSERT_TRUE(get_reader().create_pin(id, clock));
    ASSERT_TRUE(get_reader().seal_pin(id, clock));
  }
  // Returns the union of all pages, or none if the pin was dropped.
  std::optional<Page> read_pages(PinId pin, PageRequest request) {
    Page total;
    page_count_ = 0;
    do {
      request.cursor = total.next_cursor;
      get_reader().start_page(3, pin, request);
      const VersionedResult result = wait_for_result();
      if (result.is_too_old) return std::nullopt;
      ++page_count_;
      total.entries += result.page.entries;
      total.sum += result.page.sum;
      total.integer_count += result.page.integer_count;
      total.non_integer_count += result.page.non_integer_count;
      total.next_cursor = result.page.next_cursor;
      cursors_ += total.next_cursor;
    } while (!total.next_cursor.empty());
    return total;
  }
  std::optional<int64_t> sum_balances(PinId pin) {
    const std::optional<Page> total = read_pages(pin, {.content = PageContent::kSum, .item = "balance"});
    return total ? std::optional(static_cast<int64_t>(total->sum)) : std::nullopt;
  }

  TestNode node_;
  EpochIndex checkpoint_index_ = 0;
  int64_t logged_balance_ = 0;
  size_t page_count_ = 0;
  // The concatenation of all that read_pages has received.
  std::string cursors_;
};

TEST_F(VersionedReadTest, ADeltaThatIsLoggedOutOfOrderAddsItsAmountAndNotItsResult) {
  // The pin keeps the versions however long the test takes.
  ASSERT_TRUE(get_reader().create_pin(1, 0));
  add_amount(100, 5);
  save_checkpoint();
  add_amount(20, 11);
  save_checkpoint();
  add_amount(3, 10);
  for (const bool is_serving : {false, true}) {
    node_.get_store().set_serving(is_serving);
    if (is_serving) node_.read_row(make_key("p", "balance"));
    EXPECT_EQ(read_balance(4), kAbsent);
    EXPECT_EQ(read_balance(9), encode_integer(100));
    EXPECT_EQ(read_balance(10), encode_integer(103));
    EXPECT_EQ(read_balance(11), encode_integer(123));
  }
  pin_clock(2, 10);
  EXPECT_EQ(sum_balances(2), 103);
}

TEST_F(VersionedReadTest, DeltasStartFromTheLastPutOrDeleteAtTheClock) {
  put_value("p", "balance", Value::make_bytes("text"), 1);
  put_value("p", "balance", Value{}, 2);
  add_amount(7, 4);
  add_amount(0, 3);
  put_value("p", "balance", Value::make_integer(logged_balance_ = 50), 5);
  add_amount(1, 7);
  add_amount(2, 6);
  const std::vector<std::string> expected = {kAbsent,
                                             encode(Value::make_bytes("text")),
                                             kAbsent,
                                             encode_integer(0),
                                             encode_integer(7),
                                             encode_integer(50),
                                             encode_integer(52),
                                             encode_integer(53)};
  for (uint64_t clock = 0; clock < expected.size(); ++clock) {
    EXPECT_EQ(read_balance(clock), expected[clock]) << clock;
    EXPECT_TRUE(get_reader().read_cached(make_key("p", "balance"), clock).has_value()) << clock;
  }
}

TEST_F(VersionedReadTest, AClockBelowEveryCheckpointIsTooOldAfterTwoSeconds) {
  add_amount(1, 10);
  add_amount(2, 20);
  const auto start_time = std::chrono::steady_clock::now();
  save_checkpoint();
  wait_until([&] {
    const std::optional<std::string> value = read_balance(19);
    EXPECT_EQ(value.value_or(encode_integer(1)), encode_integer(1));
    return !value;
  });
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, std::chrono::seconds(2));
  EXPECT_EQ(get_reader().get_oldest_clock(), 20U);
  EXPECT_FALSE(get_reader().create_pin(1, 19));
  EXPECT_EQ(read_balance(20), encode_integer(3));
  wait_until([&] { return node_.get_statistic("store_retained_version_bytes") == 0; });
}

TEST_F(VersionedReadTest, ARestartKeepsOnlyTheClocksFromThatOfItsCheckpoint) {
  add_amount(1, 10);
  add_amount(2, 20);
  save_checkpoint();
  node_.reopen();
  EXPECT_EQ(read_balance(20), std::nullopt);
  get_reader().set_checkpoint_clock(20);
  EXPECT_EQ(read_balance(19), std::nullopt);
  EXPECT_EQ(read_balance(20), encode_integer(3));
}

TEST_F(VersionedReadTest, AHotAccountHasEveryBalanceAndStatement) {
  constexpr uint64_t kPairCount = 20'000;
  const auto get_item = [](uint64_t clock) { return fmt::format("h/{:08}", clock); };
  for (uint64_t pair = 1; pair <= kPairCount; ++pair) {
    for (const uint64_t clock : {2 * pair, 2 * pair - 1}) {
      add_amount(static_cast<int64_t>(clock), clock);
      put_value("p", get_item(clock), Value::make_integer(1), clock);
    }
    if (pair % 2000 != 0) continue;
    for (const uint64_t clock : {2 * pair - 1, pair, uint64_t{21}}) {
      ASSERT_EQ(read_balance(clock), encode_integer(static_cast<int64_t>(clock * (clock + 1) / 2)));
      std::string expected;
      for (uint64_t age = 0; age < 20; ++age)
        append_encoded(expected, Entry{get_item(clock - age), Value::make_integer(1)});
      get_reader().start_scan(1, {"p", "h/", "h0", true, 20, SIZE_MAX}, clock);
      ASSERT_EQ(wait_for_result().bytes, expected);
    }
  }
}

TEST_F(VersionedReadTest, AFollowerIndexesNothingUntilItIsReadAndThenInSteps) {
  for (int index = 0; index < 100'000; ++index)
    put_value(std::to_string(index), "a", Value::make_integer(index), 1);
  const double unindexed_bytes = node_.get_statistic("store_write_buffer_bytes");
  EXPECT_EQ(get_reader().read_cached(make_key("7", "a"), 1), std::nullopt);
  size_t poll_count = 0;
  for (std::vector<VersionedResult> results; !get_reader().read_cached(make_key("7", "a"), 1); ++poll_count) {
    ASSERT_LT(poll_count, 1000U);
    get_reader().poll_results(results);
  }
  EXPECT_GT(poll_count, 10U);
  EXPECT_GT(node_.get_statistic("store_write_buffer_bytes"), unindexed_bytes);
  EXPECT_EQ(get_reader().read_cached(make_key("7", "a"), 1), Value::make_integer(7));
}

TEST_F(VersionedReadTest, ASealedPinOutlivesItsBuffersAndCompactions) {
  add_amount(1, 1);
  save_checkpoint();
  add_amount(10, 2);
  pin_clock(1, 2);
  for (uint64_t clock = 3; node_.get_statistic("store_compactions_total") < 2; ++clock) {
    add_amount(100, clock);
    save_checkpoint();
  }
  wait_until([&] { return !read_balance(2); });
  EXPECT_EQ(sum_balances(1), 11);
  const size_t file_count = list_files(node_.get_store_directory(), ".sst").size();
  get_reader().release_pin(1);
  EXPECT_EQ(sum_balances(1), std::nullopt);
  wait_until([&] {
    node_.poll_store();
    return node_.get_statistic("store_retained_version_bytes") == 0 &&
           list_files(node_.get_store_directory(), ".sst").size() < file_count;
  });
}

TEST_F(VersionedReadTest, ASumExceedsSixtyFourBitsAndSpansPages) {
  constexpr int kAccountCount = 300'000;
  for (int index = 0; index < kAccountCount; ++index) {
    put_value(fmt::format("account/{}", index), "balance", Value::make_integer(INT64_MAX), 1);
    if (index == kAccountCount / 2) save_checkpoint();
  }
  put_value("account/text", "balance", Value::make_bytes("x"), 1);
  put_value("other", "balance", Value::make_integer(5), 1);
  put_value("account/1", "savings", Value::make_integer(5), 1);
  put_value("account/2", "balance", Value{}, 2);
  node_.get_store().write_row(make_key("account/3", "balance", RowKind::kRequest), Value::make_integer(5));
  pin_clock(1, 1);
  const Page total =
      read_pages(1, {.content = PageContent::kSum, .partition_prefix = "account/", .item = "balance"})
          .value();
  EXPECT_TRUE(total.sum == WideInteger{INT64_MAX} * kAccountCount);
  EXPECT_EQ(total.integer_count, kAccountCount);
  EXPECT_EQ(total.non_integer_count, 1U);
  EXPECT_GT(page_count_, 1U);
}

TEST_F(VersionedReadTest, ACursorNamesNoPartitionOutsideThePrefix) {
  constexpr int kPartitionCount = 600;
  for (int index = 0; index < kPartitionCount; ++index)
    put_value(fmt::format("public/{}", index), "balance", Value::make_integer(1), 1);
  // Many of these share the first bytes of their hash with a selected partition.
  for (int index = 0; index < 20'000; ++index)
    put_value(fmt::format("secret/{}", index), "balance", Value::make_integer(1), 1);
  // A page reaches its limit of work within this partition.
  for (int index = 0; index < 300'000; ++index)
    put_value("secret/merchant", std::to_string(index), Value::make_integer(1), 1);
  pin_clock(1, 1);
  for (const PageContent content : {PageContent::kRows, PageContent::kPartitions}) {
    EXPECT_EQ(read_pages(1, {.content = content, .partition_prefix = "public/"}).value().entries.size(),
              read_pages(1, {.content = content, .partition_prefix = "public/", .max_bytes = SIZE_MAX})
                  .value()
                  .entries.size());
  }
  EXPECT_EQ(
      read_pages(1, {.content = PageContent::kSum, .partition_prefix = "public/"}).value().integer_count,
      kPartitionCount);
  EXPECT_GT(page_count_, 1U);
  EXPECT_EQ(cursors_.find("secret/"), std::string::npos);
}

TEST_F(VersionedReadTest, PinsLargerThanTheMemoryBudgetStayReadableAndNeverDelayAWrite) {
  node_.config.options.memory_budget_bytes = MemoryBudget::kMinTotalBytes;
  restart_node(0);
  const MemoryBudget budget(MemoryBudget::kMinTotalBytes);
  ASSERT_TRUE(get_reader().create_pin(0, 0));
  constexpr uint64_t kLastClock = 80;
  for (uint64_t clock = 1; clock <= kLastClock; ++clock) {
    put_value("p", "large", Value::make_bytes(make_random_bytes(500'000, clock)), clock);
    add_amount(1, clock);
    pin_clock(clock, clock);
    ASSERT_EQ(sum_balances(clock), clock);
    // This also waits until no retained buffer counts against the budget of writes.
    save_checkpoint();
    ASSERT_FALSE(node_.get_store().is_backlogged());
    ASSERT_LE(node_.get_statistic("store_retained_version_bytes"), budget.write_buffers);
  }
  EXPECT_FALSE(get_reader().seal_pin(0, 1));
  for (uint64_t clock = 1; clock <= kLastClock; ++clock) EXPECT_EQ(sum_balances(clock), clock);
  EXPECT_EQ(read_balance(kLastClock), encode_integer(kLastClock));
}

TEST_F(VersionedReadTest, TheTablesOfAPinAreRemovedByItsReleaseAndByARestart) {
  const auto count_tables = [&] { return list_files(node_.get_store_directory(), ".sst").size(); };
  add_amount(7, 1);
  for (const PinId id : {1, 2}) {
    pin_clock(id, 1);
    EXPECT_EQ(sum_balances(id), 7);
    EXPECT_EQ(count_tables(), id);
  }
  get_reader().release_pin(1);
  wait_until([&] { return count_tables() == 1; });
  restart_node(0);
  EXPECT_EQ(count_tables(), 0U);
}

class PinDiskSpaceTest : public VersionedReadTest {
 protected:
  static constexpr uint64_t kReserveBytes = uint64_t{100} << 20;

  PinDiskSpaceTest() { node_.storage->set_disk_reserve(kReserveBytes); }
  size_t count_tables() const { return list_files(node_.get_store_directory(), ".sst").size(); }
  void wait_until_dropped(PinId pin) {
    wait_until([&] { return !sum_balances(pin).has_value(); });
  }
};

TEST_F(PinDiskSpaceTest, PagesOnALowDiskWriteNothingAndEqualThoseFromTables) {
  add_amount(1, 1);
  put_value("deleted", "balance", Value::make_integer(5), 1);
  save_checkpoint();
  add_amount(10, 2);
  put_value("deleted", "balance", Value{}, 2);
  for (int index = 0; index < 50; ++index)
    put_value(fmt::format("q{}", index), "balance", Value::make_integer(2), 2);
  add_amount(1000, 3);
  node_.file_system.available_bytes = 0;
  const size_t table_count = count_tables();
  pin_clock(1, 2);
  EXPECT_EQ(sum_balances(1), 111);
  const std::string entries = read_pages(1, {}).value().entries;
  EXPECT_EQ(page_count_, 51U);
  EXPECT_EQ(count_tables(), table_count);

  node_.file_system.available_bytes = 2 * kReserveBytes;
  pin_clock(2, 2);
  EXPECT_EQ(read_pages(2, {}).value().entries, entries);
  EXPECT_GT(count_tables(), table_count);
}

TEST_F(PinDiskSpaceTest, AFailedWriteOfATableStopsNothingAndLeavesNoFile) {
  add_amount(7, 1);
  pin_clock(1, 1);
  node_.file_system.fail_write(".sst", ENOSPC);
  EXPECT_EQ(sum_balances(1), 7);
  EXPECT_EQ(count_tables(), 0U);
  save_checkpoint();
  EXPECT_EQ(sum_balances(1), 7);
}

TEST_F(PinDiskSpaceTest, APinGivesUpItsTablesBeforeTheReserveIsReached) {
  add_amount(7, 1);
  pin_clock(1, 1);
  EXPECT_EQ(sum_balances(1), 7);
  node_.file_system.available_bytes = kReserveBytes + kReserveBytes / 8;
  wait_until_dropped(1);
  wait_until([&] { return count_tables() == 0; });
}

TEST_F(PinDiskSpaceTest, APinGivesUpTheTablesThatACompactionHasReplaced) {
  add_amount(7, 1);
  save_checkpoint();
  pin_clock(1, 1);
  for (uint64_t clock = 2; node_.get_statistic("store_compactions_total") < 2; ++clock) {
    add_amount(100, clock);
    save_checkpoint();
  }
  EXPECT_EQ(sum_balances(1), 7);
  node_.file_system.available_bytes = kReserveBytes;
  wait_until_dropped(1);
}

// A stalled replica has such a pin, and may be waiting for that space.
TEST_F(PinDiskSpaceTest, AnUnsealedPinGivesUpTheTablesThatACompactionHasReplaced) {
  add_amount(7, 1);
  save_checkpoint();
  ASSERT_TRUE(get_reader().create_pin(1, 1));
  for (uint64_t clock = 2; node_.get_statistic("store_compactions_total") < 2; ++clock) {
    add_amount(100, clock);
    save_checkpoint();
  }
  node_.file_system.available_bytes = kReserveBytes;
  wait_until([&] {
    node_.poll_store();
    return get_reader().get_oldest_clock() > 1;
  });
  EXPECT_FALSE(get_reader().seal_pin(1, 1));
}

TEST_F(VersionedReadTest, RetainedBuffersYieldToWritesAndDisplaceNoCachedRow) {
  node_.config.options.memory_budget_bytes = MemoryBudget::kMinTotalBytes;
  restart_node(0);
  const MemoryBudget budget(MemoryBudget::kMinTotalBytes);
  node_.get_store().set_serving(true);
  for (int index = 0; index < 200'000; ++index) {
    // The row fits a slot of the cache, but is too large for a resident table, which would displace rows.
    put_value(make_random_bytes(44, index), "a", Value::make_integer(index), 1);
    if (index % 10'000 == 0) save_checkpoint();
  }
  const double cache_bytes = node_.get_statistic("store_row_cache_bytes");
  ASSERT_GT(cache_bytes, 0.9 * static_cast<double>(budget.row_caches));
  ASSERT_TRUE(get_reader().create_pin(1, 1));
  for (uint64_t clock = 2; clock < 100; ++clock) {
    node_.get_store().write_row(make_key("p", "stamped", RowKind::kStampedItem),
                                Value::make_bytes(make_random_bytes(200'000, clock)), {clock});
    save_checkpoint();
    wait_until([&] {
      node_.poll_store();
      return node_.get_statistic("store_retained_version_bytes") <= static_cast<double>(budget.write_buffers);
    });
  }
  EXPECT_FALSE(get_reader().seal_pin(1, 1));
  EXPECT_GE(node_.get_statistic("store_row_cache_bytes"), cache_bytes);
}

}  // namespace
}  // namespace tideline
