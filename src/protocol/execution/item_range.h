// Ranges of the items of one partition.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <forward_list>
#include <optional>
#include <string>
#include <string_view>

#include "model/limits.h"

namespace tideline {

// Greater than every item and every bound of a range.
inline constexpr auto kEndOfItemsBytes = [] {
  std::array<char, kMaxItemBytes + 2> bytes{};
  bytes.fill('\xff');
  return bytes;
}();
inline constexpr std::string_view kEndOfItems(kEndOfItemsBytes.data(), kEndOfItemsBytes.size());

// The items in [begin, end). It does not own its bounds.
struct ItemRange {
  // Operations, effects and the store mark a range without an upper bound by an empty `end_item`.
  static ItemRange make_range(std::string_view begin_item, std::string_view end_item) {
    return {begin_item, end_item.empty() ? kEndOfItems : end_item};
  }
  std::string_view get_end_item() const { return end == kEndOfItems ? std::string_view() : end; }

  bool is_empty() const { return begin >= end; }
  bool contains_item(std::string_view item) const { return item >= begin && item < end; }
  // True if an item that starts with `prefix` can be in the range.
  bool overlaps_prefix(std::string_view prefix) const {
    return !is_empty() && (begin.starts_with(prefix) || contains_item(prefix));
  }
  ItemRange intersect_range(const ItemRange& other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  // Returns the part of the range that a scan visits after it has passed all of `passed`.
  ItemRange get_part_after(const ItemRange& passed, bool is_reverse) const {
    return is_reverse ? ItemRange{begin, passed.begin} : ItemRange{passed.end, end};
  }

  std::string_view begin;
  std::string_view end;
};

// A union of ranges, whose bounds must outlive it.
class ItemRangeSet {
 public:
  void insert_range(ItemRange range);
  void erase_item(std::string_view item);

  // Returns the maximal range of the set that contains `item`.
  std::optional<ItemRange> find_range(std::string_view item) const;
  // Returns the part of `range` that a scan visits before it leaves the set, unless it starts outside the
  // set.
  std::optional<ItemRange> find_leading_part(const ItemRange& range, bool is_reverse) const;
  // Returns the range that holds only `item`. Its end lives as long as the set.
  ItemRange make_item_range(std::string_view item);

 private:
  // The end of each range, by its begin. The ranges neither overlap nor touch.
  absl::btree_map<std::string_view, std::string_view> ends_;
  std::forward_list<std::string> successors_;
};

}  // namespace tideline
