#include "storage/buffer/write_buffer.h"

#include <set>

#include "storage/test_node.h"

namespace tideline {
namespace {

class WriteBufferTest : public ::testing::Test {
 protected:
  static constexpr size_t kBudgetBytes = size_t{4} << 20;

  std::unique_ptr<WriteBuffer> make_buffer(CheckpointScheduler::Member& member,
                                           const WriteBuffer* predecessor = nullptr) {
    auto buffer = std::make_unique<WriteBuffer>(pool_, scheduler_, member);
    buffer->enable_index(predecessor);
    return buffer;
  }

  static RowSearch find_item(WriteBuffer& buffer, std::string_view partition, std::string_view item) {
    const std::string key(KeyEncoder().encode_key(make_key(partition, item)));
    return buffer.find_row(kItemTree, key, compute_chain_hash(kItemTree, key));
  }

  BlockPool pool_{0};
  CheckpointScheduler scheduler_{kBudgetBytes};
  CheckpointScheduler::Member& member_ = scheduler_.add_member([] {});
};

TEST_F(WriteBufferTest, AnEmptyBufferTakesNoMemory) {
  auto buffer = make_buffer(member_);
  for (int index = 0; index < 10'000; ++index)
    buffer->append_row(make_key(std::to_string(index), "a"), Value::make_integer(1));
  buffer->close_buffer();
  buffer = make_buffer(member_, buffer.get());
  EXPECT_EQ(find_item(*buffer, "1", "a").row, nullptr);
  EXPECT_EQ(scheduler_.get_memory_bytes(), 0U);
}

TEST_F(WriteBufferTest, EncodedRowsOfAnySizeAreCopiedAndIndexed) {
  constexpr size_t kRowCount = 3000;
  const auto make_value = [](size_t index) {
    return std::string(index % 500 == 7 ? BlockPool::kBlockBytes + index : index % 90, 'v');
  };
  const auto source = make_buffer(scheduler_.add_member([] {}));
  for (size_t index = 0; index < kRowCount; ++index)
    source->append_row(make_key(std::to_string(index), "a"), Value::make_bytes(make_value(index)), {index});
  std::string rows;
  for (const RowExtent& extent : source->get_extents(kItemTree)) rows.append(extent.begin, extent.end);

  const auto buffer = make_buffer(member_);
  std::vector<const BufferedRow*> copies;
  buffer->append_rows(kItemTree, rows,
                      [&](const BufferedRow& /*row*/, const BufferedRow& copy) { copies.push_back(&copy); });
  ASSERT_EQ(copies.size(), kRowCount);
  EXPECT_EQ(buffer->get_row_count(), kRowCount);
  EXPECT_EQ(buffer->get_max_clock(), kRowCount - 1);
  for (size_t index = 0; index < kRowCount; ++index) {
    ASSERT_EQ(find_item(*buffer, std::to_string(index), "a").row, copies[index]);
    ASSERT_EQ(copies[index]->get_value(), encode(Value::make_bytes(make_value(index))));
  }
}

TEST_F(WriteBufferTest, IndexesThatExceedTheBudgetWithoutAWriteRequestEnoughCheckpoints) {
  std::vector<std::pair<CheckpointScheduler::Member*, std::unique_ptr<WriteBuffer>>> stores;
  while (scheduler_.get_memory_bytes() <= kBudgetBytes / 2) {
    CheckpointScheduler::Member& member = scheduler_.add_member([] {});
    stores.emplace_back(&member, std::make_unique<WriteBuffer>(pool_, scheduler_, member));
    stores.back().second->append_row(make_key("p", "a"), Value::make_integer(1));
  }
  for (const auto& [member, buffer] : stores) {
    buffer->enable_index();
    ASSERT_NE(find_item(*buffer, "p", "a").row, nullptr);
  }
  ASSERT_TRUE(scheduler_.is_backlogged());
  std::erase_if(stores, [](const auto& store) { return store.first->is_checkpoint_requested.load(); });
  EXPECT_LE(scheduler_.get_memory_bytes(), kBudgetBytes / 8);
}

TEST_F(WriteBufferTest, SearchesOfAWidePartitionBecomeCompleteAndFindTheNewestRows) {
  constexpr int kRowCount = 100'000;
  const auto buffer = make_buffer(member_);
  const auto write_item = [&](int index, int value) {
    buffer->append_row(make_key("p", std::to_string(index)), Value::make_integer(value));
  };
  for (int index = 0; index < kRowCount; ++index) write_item(index, index);
  int incomplete_count = 0;
  for (int index = 0; index < kRowCount; ++index) {
    write_item((index + 100) % kRowCount, -1);
    const std::string item = std::to_string(index);
    const RowSearch search = find_item(*buffer, "p", item);
    incomplete_count += search.is_complete ? 0 : 1;
    const BufferedRow* row = find_in_chain(search.row, KeyEncoder().encode_key(make_key("p", item)));
    ASSERT_NE(row, nullptr);
    ASSERT_TRUE(!search.is_complete || row == search.row);
    ASSERT_EQ(row->get_value(), encode(Value::make_integer(index < 100 ? index : -1)));
  }
  EXPECT_LT(incomplete_count, 20);
  EXPECT_EQ(find_item(*buffer, "p", "absent").row, nullptr);
}

TEST_F(WriteBufferTest, ALongChainOmitsLaterWritesThatAnotherReadHasIndexed) {
  const auto buffer = make_buffer(member_);
  const std::string key(KeyEncoder().encode_key(make_key("p", "a")));
  std::vector<ItemChain> chains;
  for (int value = 0; value < 200; ++value) {
    buffer->append_row(make_key("p", "a"), Value::make_integer(value));
    chains.push_back(buffer->find_item_chain(compute_chain_hash(kItemTree, key)));
  }
  const std::atomic<bool> is_cancelled = false;
  ScanBudget budget{SIZE_MAX, is_cancelled};
  const KeyRange range{key, key + 'z'};
  for (int value = 199; value >= 0; --value) {
    const std::unique_ptr<RowCursor> cursor = chains[value].make_cursor(range, kLatestClock, budget);
    ASSERT_TRUE(cursor->advance_row());
    EXPECT_EQ(cursor->get_value(), encode(Value::make_integer(value)));
  }
}

// XXH3 without a secret multiplies the second word of a name by the first XOR this constant, here by zero.
std::string make_colliding_name(uint64_t number) {
  constexpr uint64_t kPublicSecretWord = 0xBE4BA423396CFEB8;
  const std::array<uint64_t, 4> words = {kPublicSecretWord, number, 0, 0};
  return {reinterpret_cast<const char*>(words.data()), sizeof(words)};
}

TEST_F(WriteBufferTest, PartitionsWhoseUnkeyedHashesCollideHaveSeparateChains) {
  constexpr uint64_t kPartitionCount = 1000;
  const auto buffer = make_buffer(member_);
  std::vector<std::string> keys;
  for (uint64_t number = 0; number < kPartitionCount; ++number) {
    const std::string partition = make_colliding_name(number);
    ASSERT_EQ(hash_bytes(partition), hash_bytes(make_colliding_name(0)));
    keys.emplace_back(buffer->append_row(make_key(partition, "a"), Value{}).get_key());
  }
  std::set<const BufferedRow*> chains;
  for (const std::string& key : keys)
    chains.insert(buffer->find_chain(kItemTree, compute_chain_hash(kItemTree, key)));
  EXPECT_GT(chains.size(), kPartitionCount - 10);
}

class CollidingKeyTest : public ::testing::Test {
 protected:
  static constexpr int kKeyCount = 2000;

  void check_rows() {
    for (int number = 0; number <= kKeyCount; ++number) {
      const std::string name = make_colliding_name(number);
      const Value expected = number < kKeyCount ? Value::make_integer(number) : Value{};
      for (const RowKind kind : {RowKind::kItem, RowKind::kRequest}) {
        ASSERT_EQ(node_.get_store().read_cached(make_key(name, "a", kind)).value_or(expected), expected);
        if (number % 100 != 0) continue;
        ASSERT_EQ(node_.read_row(make_key(name, "a", kind)), encode(expected));
        ASSERT_EQ(node_.scan_rows({name, "", "", false, 10, SIZE_MAX}),
                  expected.is_present() ? encode(Entry{"a", expected}) : "");
      }
    }
  }

  TestNode node_;
};

TEST_F(CollidingKeyTest, EveryPartitionKeepsItsOwnRows) {
  node_.reopen();
  node_.get_store().set_serving(true);
  for (int number = 0; number < kKeyCount; ++number) {
    for (const RowKind kind : {RowKind::kItem, RowKind::kRequest})
      node_.get_store().write_row(make_key(make_colliding_name(number), "a", kind),
                                  Value::make_integer(number));
  }
  check_rows();
  node_.save_checkpoint(1);
  node_.reopen();
  node_.get_store().set_serving(true);
  check_rows();
}

}  // namespace
}  // namespace tideline
