#include <fmt/format.h>

#include <map>
#include <random>

#include "model/answer.h"
#include "storage/buffer/buffer_cursors.h"
#include "storage/row/family.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

// The parameter is a seed, which also selects the row count and the kinds of keys.
class BufferSorterTest : public ::testing::TestWithParam<int> {
 protected:
  // The clocks of the writes of each stored key, in log order.
  using ClocksByKey = std::map<std::string, std::vector<uint64_t>>;

  BufferSorterTest() {
    constexpr std::array<size_t, 5> kRowCounts = {0, 3, 200, 5'000, 60'000};
    const size_t row_count = kRowCounts[GetParam() % kRowCounts.size()];
    for (uint64_t clock = kFirstClock; clock < kFirstClock + row_count; ++clock) {
      const bool is_request = draw_number(3) == 0;
      const uint64_t number = draw_number(2) == 0 ? draw_number(3) : draw_number(partition_count_);
      const std::string partition = std::string(number % 7 == 6 ? 130 : 1, 'p') + std::to_string(number);
      const std::string item = is_request ? draw_request_id(clock) : draw_item(clock);
      // Some pairs of partitions share a tag.
      const RowKey key{is_request ? RowKind::kRequest : RowKind::kItem, partition, item,
                       hash_bytes(std::to_string(number < 2 || number % 16 < 2 ? number / 2 * 2 : number))};
      buffer_.append_row(key, Value::make_integer(static_cast<int64_t>(clock)), {clock});
      clocks_[get_tree(key.kind)][std::string(KeyEncoder().encode_key(key))].push_back(clock);
    }
  }

  uint64_t draw_number(uint64_t end) { return generator_() % end; }

  // Names of which some agree in their first bytes, or differ only in trailing zeros.
  std::string draw_item(uint64_t clock) {
    const size_t kind = draw_number(item_kind_count_);
    if (kind == 0) return draw_number(2) == 0 ? "balance" : "savings";
    if (kind == 3) return std::string(draw_number(20), '\0');
    if (kind == 4) return fmt::format("order/{}", draw_number(1000));
    std::string item = kind == 1 ? "h/" : fmt::format("{}/", draw_number(3));
    const uint64_t stamp_clock = kind == 5 ? clock + (draw_number(16) << 29) : clock - draw_number(200);
    append_stamp_suffix(item, {stamp_clock / 8 * 8, static_cast<ShardId>(draw_number(3)), 1}, 0);
    return item;
  }

  // Almost all have a long common prefix, which the sample of the keys then has too.
  std::string draw_request_id(uint64_t clock) {
    if (draw_number(500) == 0) return fmt::format("{:x}", generator_());
    return fmt::format("request-{:020}-{}", clock / 16, draw_number(4));
  }

  void expect_last_writes(Tree tree, RowOrder order) {
    std::vector<std::pair<std::string, std::string>> expected_rows;
    for (const auto& [key, clocks] : clocks_[tree])
      expected_rows.emplace_back(key, encode(Value::make_integer(static_cast<int64_t>(clocks.back()))));
    if (order == RowOrder::kByFamilyAndKey)
      std::ranges::stable_sort(expected_rows, {},
                               [&](const auto& row) { return get_family(tree, row.first); });
    std::vector<std::pair<std::string, std::string>> rows;
    for (const auto cursor = make_sorted_cursor(buffer_.get_extents(tree), memory_, order);
         cursor->advance_row();)
      rows.emplace_back(cursor->get_key(), cursor->get_value());
    EXPECT_TRUE(rows == expected_rows);
  }

  static constexpr uint64_t kFirstClock = uint64_t{1} << 51;
  std::mt19937_64 generator_{static_cast<uint64_t>(GetParam())};
  const size_t item_kind_count_ = 1 + GetParam() % 6;
  const size_t partition_count_ = GetParam() % 7 == 0 ? 1 : 5'000;
  BlockPool pool_{0};
  CheckpointScheduler scheduler_{SIZE_MAX / 16};
  WriteBuffer buffer_{pool_, scheduler_, scheduler_.add_member([] {})};
  std::array<ClocksByKey, kTreeCount> clocks_;
  SortMemory memory_;
};

TEST_P(BufferSorterTest, EveryOrderYieldsTheWritesOfAnOrderedMap) {
  expect_last_writes(kItemTree, RowOrder::kByFamilyAndKey);
  expect_last_writes(kItemTree, RowOrder::kByKey);
  expect_last_writes(kRequestTree, RowOrder::kByKey);

  ClocksByKey resolved_clocks;
  const auto cursor =
      make_resolving_cursor(buffer_.get_extents(kItemTree), memory_, [&](const ItemWrites& writes) {
        std::vector<uint64_t>& clocks = resolved_clocks[std::string(writes.front().row->get_key())];
        EXPECT_TRUE(clocks.empty());
        for (const ItemWrite& write : writes) clocks.push_back(write.clock);
        return std::string_view();
      });
  EXPECT_FALSE(cursor->advance_row());
  EXPECT_TRUE(resolved_clocks == clocks_[kItemTree]);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BufferSorterTest, ::testing::Range(0, 30));

}  // namespace
}  // namespace tideline
