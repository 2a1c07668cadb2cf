#include "protocol/execution/item_range.h"

namespace tideline {

void ItemRangeSet::insert_range(ItemRange range) {
  if (range.is_empty()) return;
  auto next = ends_.upper_bound(range.begin);
  if (next != ends_.begin() && std::prev(next)->second >= range.begin) --next;
  for (; next != ends_.end() && next->first <= range.end; next = ends_.erase(next)) {
    range = {std::min(range.begin, next->first), std::max(range.end, next->second)};
  }
  ends_.emplace_hint(next, range.begin, range.end);
}

void ItemRangeSet::erase_item(std::string_view item) {
  const std::optional<ItemRange> range = find_range(item);
  if (!range.has_value()) return;
  ends_.erase(range->begin);
  insert_range({range->begin, item});
  insert_range({make_item_range(item).end, range->end});
}

std::optional<ItemRange> ItemRangeSet::find_range(std::string_view item) const {
  const auto next = ends_.upper_bound(item);
  if (next == ends_.begin() || std::prev(next)->second <= item) return std::nullopt;
  return ItemRange{std::prev(next)->first, std::prev(next)->second};
}

std::optional<ItemRange> ItemRangeSet::find_leading_part(const ItemRange& range, bool is_reverse) const {
  const auto next = is_reverse ? ends_.lower_bound(range.end) : ends_.upper_bound(range.begin);
  if (next == ends_.begin()) return std::nullopt;
  const ItemRange candidate{std::prev(next)->first, std::prev(next)->second};
  const bool contains_start = is_reverse ? candidate.end >= range.end : candidate.end > range.begin;
  return contains_start ? std::optional(range.intersect_range(candidate)) : std::nullopt;
}

ItemRange ItemRangeSet::make_item_range(std::string_view item) {
  return {item, successors_.emplace_front(item).append(1, '\0')};
}

}  // namespace tideline
