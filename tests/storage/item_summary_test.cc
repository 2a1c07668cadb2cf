#include "storage/table/item_summary.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

namespace tideline {
namespace {

// Items that are prefixes of each other, and that are shorter or longer than a stamp.
std::string generate_item() {
  const auto tail = rc::gen::container<std::string>(rc::gen::element('\0', 'a', 'b', '\xFF'));
  return std::string(*rc::gen::element(0, 0, 14, 20), 'a') + *rc::gen::resize(5, tail);
}

RC_GTEST_PROP(ItemSummaryTest, NoItemOfARangePrecedesItsBound, (uint8_t item_count)) {
  ItemSummary summary;
  std::vector<std::string> items;
  while (items.size() < item_count) summary.add_item(items.emplace_back(generate_item()));
  RC_ASSERT(summary.intervals.size() <= ItemSummary::kMaxIntervalCount);
  for (int index = 0; index < 100; ++index) {
    const KeyRange range{generate_item(), generate_item(), index % 2 == 0};
    const std::optional<std::string_view> bound = summary.find_bound(range);
    for (const std::string& item : items) {
      const bool is_bounded = bound && (range.is_reverse ? item <= *bound : *bound <= item);
      RC_ASSERT(is_bounded || !range.contains_key(item));
    }
  }
}

TEST(ItemSummaryTest, KeepsNumberedItemsApartFromTheirNeighbors) {
  ItemSummary summary;
  for (const char* item : {"balance", "event0", "status"}) summary.add_item(item);
  for (int index = 0; index < 1000; ++index)
    summary.add_item(fmt::format("event/{}", 5000 + index * 7 % 1000));
  EXPECT_EQ(summary.find_bound({"event/", "event0", /*is_reverse=*/false}), "event/5000");
  EXPECT_EQ(summary.find_bound({"event/", "event0", /*is_reverse=*/true}), "event/5999");
  EXPECT_EQ(summary.find_bound({"event/6", "event0"}), std::nullopt);
}

}  // namespace
}  // namespace tideline
