#include "protocol/execution/range_index.h"

#include <gtest/gtest.h>

#include <list>
#include <random>

namespace tideline {
namespace {

TEST(RangeIndex, AgreesWithATestOfEveryRange) {
  std::mt19937 random(1);
  const auto draw_item = [&] {
    std::string item(random() % 4, 'a');
    for (char& character : item) character = static_cast<char>('a' + random() % 3);
    return item;
  };
  const auto get_range = [](const auto& bounds) {
    return ItemRange::make_range(bounds.first, bounds.second);
  };
  RangeIndex index;
  std::list<std::pair<std::string, std::string>> ranges;
  for (int step = 0; step < 20'000; ++step) {
    if (ranges.size() > random() % 6) {
      const auto erased = std::next(ranges.begin(), static_cast<ptrdiff_t>(random() % ranges.size()));
      index.erase_range(get_range(*erased));
      ranges.erase(erased);
    } else if (std::pair bounds{draw_item(), draw_item()}; !get_range(bounds).is_empty()) {
      index.insert_range(get_range(ranges.emplace_back(bounds)));
    }
    const std::string item = draw_item();
    ASSERT_EQ(index.contains_item(item), std::ranges::any_of(ranges, [&](const auto& bounds) {
                return get_range(bounds).contains_item(item);
              }));
    ASSERT_EQ(index.overlaps_prefix(item), std::ranges::any_of(ranges, [&](const auto& bounds) {
                return get_range(bounds).overlaps_prefix(item);
              }));
  }
}

}  // namespace
}  // namespace tideline
