#include "storage/table/item_summary.h"

#include <algorithm>
#include <array>

namespace tideline {
namespace {

using Interval = ItemSummary::Interval;

// Returns the first interval that does not end before `item`.
auto find_interval(const std::vector<Interval>& intervals, std::string_view item) {
  return std::ranges::partition_point(
      intervals, [item](const Interval& interval) { return is_key_less(interval.last_item, item); });
}

}  // namespace

[[gnu::flatten]] const Interval* ItemSummary::add_item(std::string_view item) {
  const auto interval = find_interval(intervals, item);
  if (interval == intervals.end() || is_key_less(item, interval->first_item)) [[unlikely]] {
    insert_item(interval - intervals.begin(), item);
    return nullptr;
  }
  return &*interval;
}

// The items of one stamped prefix share an interval from the start, which keeps the search of add_item short.
[[gnu::noinline]] void ItemSummary::insert_item(size_t index, std::string_view item) {
  if (index > 0 && have_same_stamp_prefix(intervals[index - 1].last_item, item)) {
    intervals[index - 1].last_item = item;
  } else if (index < intervals.size() && have_same_stamp_prefix(item, intervals[index].first_item)) {
    intervals[index].first_item = item;
  } else {
    intervals.insert(intervals.begin() + static_cast<ptrdiff_t>(index),
                     {std::string(item), std::string(item)});
    if (intervals.size() > kMaxIntervalCount) merge_closest_intervals();
  }
}

// Closes the half of the gaps whose ends have the longest common prefix.
void ItemSummary::merge_closest_intervals() {
  // The size of the common prefix, and the index of the interval after the gap.
  std::array<std::pair<size_t, size_t>, kMaxIntervalCount> gaps;
  for (size_t index = 1; index <= gaps.size(); ++index)
    gaps[index - 1] = {get_common_prefix_size(intervals[index - 1].last_item, intervals[index].first_item),
                       index};
  auto sorted_gaps = gaps;
  std::ranges::nth_element(sorted_gaps, sorted_gaps.begin() + gaps.size() / 2);
  size_t count = 1;
  for (const auto& gap : gaps) {
    if (gap < sorted_gaps[gaps.size() / 2]) {
      if (count++ != gap.second) intervals[count - 1] = std::move(intervals[gap.second]);
    } else {
      intervals[count - 1].last_item = std::move(intervals[gap.second].last_item);
    }
  }
  intervals.resize(count);
}

std::optional<std::string_view> ItemSummary::find_bound(const KeyRange& range) const {
  const auto begin = find_interval(intervals, range.begin);
  const auto end = std::partition_point(begin, intervals.end(), [&](const Interval& interval) {
    return range.is_before_end(interval.first_item);
  });
  if (begin == end) return std::nullopt;
  return range.is_reverse ? std::prev(end)->last_item : begin->first_item;
}

size_t ItemSummary::get_memory_bytes() const {
  return intervals.capacity() * sizeof(Interval) + get_encoded_size(*this);
}

}  // namespace tideline
