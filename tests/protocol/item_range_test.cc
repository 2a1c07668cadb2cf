#include "protocol/execution/item_range.h"

#include <gtest/gtest.h>

#include <random>

namespace tideline {
namespace {

using namespace std::string_view_literals;

TEST(ItemRange, PrefixOverlapsARangeThatCanHoldOneOfItsItems) {
  EXPECT_TRUE((ItemRange{"a", "c"}.overlaps_prefix("b")));
  EXPECT_TRUE((ItemRange{"b5", "b6"}.overlaps_prefix("b")));
  EXPECT_TRUE(ItemRange::make_range("z", "").overlaps_prefix(""));
  EXPECT_FALSE((ItemRange{"a", "b"}.overlaps_prefix("b")));
  EXPECT_FALSE((ItemRange{"c", "d"}.overlaps_prefix("b")));
  EXPECT_FALSE((ItemRange{"b5", "b5"}.overlaps_prefix("b")));
}

TEST(ItemRange, RangeWithoutAnEndContainsTheGreatestItem) {
  const ItemRange range = ItemRange::make_range("", "");
  EXPECT_TRUE(range.contains_item(std::string(kMaxItemBytes, '\xff')));
  EXPECT_EQ(range.get_end_item(), "");
}

TEST(ItemRangeSet, MatchesASetOfItemsUnderRandomChanges) {
  // Each item is followed by its immediate successor, so every bound that the set can create is listed.
  constexpr std::array kBounds{"a"sv, "a\0"sv, "b"sv, "b\0"sv, "c"sv,      "c\0"sv,
                               "d"sv, "d\0"sv, "e"sv, "e\0"sv, kEndOfItems};
  constexpr size_t kIntervalCount = kBounds.size() - 1;
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    ItemRangeSet set;
    // Whether the set has the items from each bound to the next.
    std::array<bool, kIntervalCount> is_member{};
    for (size_t count = random() % 8; count > 0; --count) {
      const size_t begin = random() % kIntervalCount;
      const size_t end = random() % kBounds.size();
      if (begin % 2 == 0 && random() % 2 == 0) {
        set.erase_item(kBounds[begin]);
        is_member[begin] = false;
      } else {
        set.insert_range({kBounds[begin], kBounds[end]});
        for (size_t index = begin; index < end; ++index) is_member[index] = true;
      }
    }
    for (size_t index = 0; index < kIntervalCount; ++index) {
      SCOPED_TRACE(testing::Message() << "round " << round << ", index " << index);
      const std::optional<ItemRange> range = set.find_range(kBounds[index]);
      const auto forward_part = set.find_leading_part({kBounds[index], kEndOfItems}, false);
      const auto reverse_part = set.find_leading_part({"", kBounds[index + 1]}, true);
      ASSERT_EQ(range.has_value(), is_member[index]);
      ASSERT_EQ(forward_part.has_value(), is_member[index]);
      ASSERT_EQ(reverse_part.has_value(), is_member[index]);
      if (!range || !forward_part || !reverse_part) continue;
      size_t begin = index;
      size_t end = index;
      while (begin > 0 && is_member[begin - 1]) --begin;
      while (end < kIntervalCount && is_member[end]) ++end;
      ASSERT_TRUE(range->begin == kBounds[begin] && range->end == kBounds[end]);
      ASSERT_TRUE(forward_part->begin == kBounds[index] && forward_part->end == kBounds[end]);
      ASSERT_TRUE(reverse_part->begin == kBounds[begin] && reverse_part->end == kBounds[index + 1]);
    }
  }
}

}  // namespace
}  // namespace tideline
