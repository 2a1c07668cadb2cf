// A few intervals that cover the items of all partitions of a table. Items that grow with time, as stamped
// ones do, fall into other intervals in each run. So a scan for the newest items need not read the older
// runs.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/limits.h"
#include "storage/row/stored_key.h"

namespace tideline {

// True if two items differ at most in the bytes of their stamps.
inline bool have_same_stamp_prefix(std::string_view left, std::string_view right) {
  return left.size() == right.size() && left.size() >= kStampSuffixBytes &&
         get_common_prefix_size(left, right) + kStampSuffixBytes >= left.size();
}

struct ItemSummary {
  static constexpr size_t kMaxIntervalCount = 32;

  struct Interval {
    std::string first_item;
    std::string last_item;

    TIDELINE_FIELDS(first_item, last_item)
  };

  // Ascending and disjoint. Empty if the table has no summary.
  std::vector<Interval> intervals;

  TIDELINE_FIELDS(intervals)

  // Returns the interval of `item`, if it needed no change.
  const Interval* add_item(std::string_view item);
  // `range` is a range of items. Returns an item that no added item of `range` precedes in its direction, or
  // none if no added item is in `range`.
  std::optional<std::string_view> find_bound(const KeyRange& range) const;
  size_t get_memory_bytes() const;

 private:
  void insert_item(size_t index, std::string_view item);
  void merge_closest_intervals();
};

}  // namespace tideline
