// The rows of a store's tables form three families, each with runs and compactions of its own. A key alone
// determines its family, however it was written, so all versions of a row meet in one family.
// journal/decisions/history-tables.md explains the design.
#pragma once

#include "model/limits.h"
#include "storage/row/stored_key.h"

namespace tideline {

// Indexes arrays of kFamilyCount elements. The item tree consists of kItemFamily and kStampedFamily.
enum Family : uint8_t { kItemFamily, kRequestFamily, kStampedFamily };
constexpr size_t kFamilyCount = 3;
constexpr Family kFamilies[kFamilyCount] = {kItemFamily, kRequestFamily, kStampedFamily};

constexpr Tree get_tree(Family family) { return family == kRequestFamily ? kRequestTree : kItemTree; }

// `bytes` has at least kStampSuffixBytes.
inline uint64_t load_stamp_clock(std::string_view bytes) {
  return load_key_prefix(bytes.substr(bytes.size() - kStampSuffixBytes));
}

// Returns true if `bytes` ends like a stamped item of the years 2005 to 2255 whose term is below 2^24. Stored
// data depends on this rule. An item that it misjudges is only compacted at another rate.
inline bool has_stamp_suffix(std::string_view bytes) {
  constexpr size_t kTermOffsetFromEnd = 6;
  if (bytes.size() < kStampSuffixBytes || bytes[bytes.size() - kTermOffsetFromEnd] != 0) return false;
  const uint64_t clock = load_stamp_clock(bytes);
  return clock >= uint64_t{1} << 50 && clock < uint64_t{1} << 53;
}

inline Family get_family(Tree tree, std::string_view stored_key) {
  if (tree == kRequestTree) return kRequestFamily;
  const bool is_stamped = has_stamp_suffix(stored_key) &&
                          get_partition_prefix(stored_key).size() + kStampSuffixBytes <= stored_key.size();
  return is_stamped ? kStampedFamily : kItemFamily;
}

// Covers the clocks of some keys of kStampedFamily.
struct ClockRange {
  uint64_t min_clock = UINT64_MAX;
  uint64_t max_clock = 0;

  TIDELINE_FIELDS(min_clock, max_clock)

  void add_range(const ClockRange& other) {
    min_clock = std::min(min_clock, other.min_clock);
    max_clock = std::max(max_clock, other.max_clock);
  }
  bool contains_clock(uint64_t clock) const { return min_clock <= clock && clock <= max_clock; }
};

}  // namespace tideline
