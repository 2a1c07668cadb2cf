#include "storage/row/family.h"

#include <fmt/format.h>

#include "model/answer.h"
#include "storage/io/checksum.h"
#include "storage/store/compaction_policy.h"
#include "storage/store/version.h"
#include "storage/table/table_writer.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

constexpr uint64_t kClock = 1'800'000'000'000'000;

std::string make_stamped_item(uint64_t number) {
  std::string item = "h/";
  append_stamp_suffix(item, {kClock + number, 63, 7}, 1);
  return item;
}

std::string encode_item_key(std::string_view partition, std::string_view item) {
  return std::string(KeyEncoder().encode_key(make_key(partition, item)));
}

TEST(FamilyRuleTest, OnlyAnItemThatEndsWithAStampIsStamped) {
  const std::string item = make_stamped_item(0);
  EXPECT_EQ(get_family(kItemTree, encode_item_key("p", item)), kStampedFamily);
  EXPECT_EQ(get_family(kItemTree, encode_item_key("", item.substr(2))), kStampedFamily);
  EXPECT_EQ(get_family(kItemTree, encode_item_key("p", item + "x")), kItemFamily);
  EXPECT_EQ(get_family(kItemTree, encode_item_key(item.substr(0, 3), item.substr(3))), kItemFamily);
  EXPECT_EQ(get_family(kRequestTree, item), kRequestFamily);
}

class FamilyTest : public ::testing::Test {
 protected:
  FamilyTest() { restart_node(std::chrono::hours(1)); }

  // A store counts as idle after half of `snapshot_timeout` without a write.
  void restart_node(std::chrono::milliseconds snapshot_timeout) {
    node_.config.options.snapshot_timeout = snapshot_timeout;
    node_.reopen();
  }
  void save_checkpoint() { node_.save_checkpoint(++checkpoint_index_); }
  void put_stamped(uint64_t number, std::string_view bytes) const {
    node_.get_store().write_row(make_key("p", make_stamped_item(number), RowKind::kStampedItem),
                                Value::make_bytes(bytes));
  }
  void delete_item(std::string_view item) const { node_.get_store().write_row(make_key("p", item), Value{}); }
  std::string scan_partition(bool is_reverse = false) {
    return node_.scan_rows({"p", "", "", is_reverse, SIZE_MAX, SIZE_MAX});
  }
  static std::string encode_entry(std::string_view item, std::string_view bytes) {
    return encode(Entry{item, Value::make_bytes(bytes)});
  }

  void wait_for_manifest(const std::function<bool(const Manifest&)>& condition) {
    wait_until([&] {
      node_.poll_store();
      return condition(node_.read_manifest());
    });
    node_.poll_store();
  }

  TestNode node_;
  StopSignal stop_signal_{[](const StorageError& error) { ADD_FAILURE() << error.what(); }};
  StoreContext context_{node_.file_system, stop_signal_, MemoryBudget(size_t{64} << 20)};
  EpochIndex checkpoint_index_ = 0;
};

TEST_F(FamilyTest, OtherItemsAreCompactedWithoutTheStampedOnes) {
  for (uint64_t number = 0; number < 15; ++number) {
    node_.put_bytes("p", "balance", std::to_string(number));
    put_stamped(number, "entry");
    save_checkpoint();
  }
  wait_for_manifest([](const Manifest& manifest) { return manifest.runs[kItemFamily].size() < 15; });
  const Manifest manifest = node_.read_manifest();
  ASSERT_EQ(manifest.runs[kStampedFamily].size(), 15U);
  const ClockRange clocks = manifest.runs[kStampedFamily].back().at(0).stamp_clocks;
  EXPECT_EQ(std::pair(clocks.min_clock, clocks.max_clock), std::pair(kClock, kClock));
}

TEST_F(FamilyTest, OrdinaryWritesReplaceAndDeleteStampedItems) {
  for (const char* item : {"balance", "savings"}) node_.put_bytes("p", item, "1");
  for (const uint64_t number : {1, 2}) put_stamped(number, "entry");
  save_checkpoint();
  node_.put_bytes("p", make_stamped_item(1), "replaced");
  delete_item(make_stamped_item(2));
  const uint64_t digest = node_.compute_digest();
  save_checkpoint();
  node_.reopen();
  const std::string entry = encode_entry(make_stamped_item(1), "replaced");
  EXPECT_EQ(scan_partition(), encode_entry("balance", "1") + entry + encode_entry("savings", "1"));
  EXPECT_EQ(scan_partition(/*is_reverse=*/true),
            encode_entry("savings", "1") + entry + encode_entry("balance", "1"));
  EXPECT_EQ(node_.read_row(make_key("p", make_stamped_item(1))), encode(Value::make_bytes("replaced")));
  EXPECT_EQ(node_.read_row(make_key("p", make_stamped_item(2))), encode(Value{}));
  EXPECT_EQ(node_.compute_digest(), digest);
}

TEST_F(FamilyTest, AStampedRowThatIsDeletedWithinOneBufferLeavesNoTombstone) {
  put_stamped(1, "entry");
  save_checkpoint();
  put_stamped(2, "entry");
  delete_item(make_stamped_item(2));
  save_checkpoint();
  EXPECT_EQ(node_.read_manifest().runs[kStampedFamily].size(), 1U);
}

TEST_F(FamilyTest, AnIdleStoreFreesTheSpaceOfDeletedStampedRows) {
  for (uint64_t number = 0; number < 100; ++number) put_stamped(number, make_random_bytes(10'000, number));
  save_checkpoint();
  for (uint64_t number = 0; number < 100; ++number) delete_item(make_stamped_item(number));
  save_checkpoint();
  restart_node(std::chrono::milliseconds(40));
  wait_for_manifest([](const Manifest& manifest) { return manifest.runs[kStampedFamily].empty(); });
  EXPECT_EQ(scan_partition(), "");
}

TEST_F(FamilyTest, AVisitOfOneItemReadsOnlyItsFamily) {
  Version version;
  for (const auto& [family, item] :
       {std::pair<Family, std::string>{kItemFamily, "balance"}, {kStampedFamily, make_stamped_item(1)}}) {
    RunWriter writer(context_, node_.config.location.directory, {family});
    writer.add_row(encode_item_key("p", item), encode(Value::make_integer(family)));
    version.runs[family].emplace_back().append_table(
        std::make_shared<Table>(context_, node_.config.location.directory, writer.finish_run().at(0)));
  }
  const auto read_values = [&](std::optional<std::string_view> item) {
    CursorList cursors;
    version.append_visit_cursors(kAllKeys, item, cursors);
    std::string values;
    for (MergeCursor rows(std::move(cursors), /*is_reverse=*/false); rows.advance_row();)
      values += rows.get_value();
    return values;
  };
  EXPECT_EQ(read_values("balance"), encode(Value::make_integer(kItemFamily)));
  EXPECT_EQ(read_values(make_stamped_item(1)), encode(Value::make_integer(kStampedFamily)));
  EXPECT_EQ(read_values(std::nullopt), read_values("balance") + read_values(make_stamped_item(1)));
}

TEST_F(FamilyTest, RunsOfTimeOrderedRequestsAreConcatenatedWithoutACompaction) {
  constexpr int kRunCount = 100;
  const auto make_id = [](int run_index, int offset) {
    return fmt::format("{:06}", 100 * run_index + offset);
  };
  const auto make_outcome = [](int run_index) { return make_random_bytes(10'000, run_index); };
  node_.config.options.memory_budget_bytes = size_t{64} << 20;
  node_.reopen();
  for (int run_index = 0; run_index < kRunCount; ++run_index) {
    // Each run overlaps the next one.
    for (const int offset : {0, 110}) {
      node_.get_store().write_row(make_key("p", make_id(run_index, offset), RowKind::kRequest),
                                  Value::make_bytes(make_outcome(run_index)));
    }
    save_checkpoint();
  }
  EXPECT_EQ(node_.get_statistic("store_compactions_total"), 0);
  EXPECT_EQ(node_.read_manifest().runs[kRequestFamily].size(), 3U);
  node_.reopen();
  for (int run_index = 0; run_index < kRunCount; ++run_index) {
    for (const int offset : {0, 5, 110}) {
      EXPECT_EQ(node_.read_row(make_key("p", make_id(run_index, offset), RowKind::kRequest)),
                encode(offset == 5 ? Value{} : Value::make_bytes(make_outcome(run_index))));
    }
  }
}

}  // namespace
}  // namespace tideline
