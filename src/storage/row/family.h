// The rows of a store's tables form three families, each with runs and compactions of its own. A key alone
// determines its family, however it was written, so all versions of a row meet in one family.
// journal/decisions/history-tables.md explains the design.
#pragma once

#include "model/stamped_item.h"
#include "storage/row/stored_key.h"

namespace tideline {

// Indexes arrays of kFamilyCount elements. The item tree consists of kItemFamily and kStampedFamily.
enum Family : uint8_t { kItemFamily, kRequestFamily, kStampedFamily };
constexpr size_t kFamilyCount = 3;
constexpr Family kFamilies[kFamilyCount] = {kItemFamily, kRequestFamily, kStampedFamily};

constexpr Tree get_tree(Family family) { return family == kRequestFamily ? kRequestTree : kItemTree; }

[[gnu::flatten]] inline Family get_family(Tree tree, std::string_view stored_key) {
  if (tree == kRequestTree) return kRequestFamily;
  const bool is_stamped = has_stamp_suffix(stored_key) &&
                          get_partition_prefix(stored_key).size() + kStampSuffixBytes <= stored_key.size();
  return is_stamped ? kStampedFamily : kItemFamily;
}

// Covers the clocks of some rows.
struct ClockRange {
  uint64_t min_clock = UINT64_MAX;
  uint64_t max_clock = 0;

  TIDELINE_FIELDS(min_clock, max_clock)

  void add_range(const ClockRange& other) {
    min_clock = std::min(min_clock, other.min_clock);
    max_clock = std::max(max_clock, other.max_clock);
  }
  bool is_empty() const { return min_clock > max_clock; }
  bool contains_clock(uint64_t clock) const { return min_clock <= clock && clock <= max_clock; }
};

}  // namespace tideline
