// Recognizes the items of stamped puts by their bytes alone.
#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

#include "model/limits.h"

namespace tideline {

// `bytes` has at least kStampSuffixBytes.
inline uint64_t load_stamp_clock(std::string_view bytes) {
  uint64_t clock = 0;
  std::memcpy(&clock, bytes.data() + bytes.size() - kStampSuffixBytes, sizeof(clock));
  return __builtin_bswap64(clock);
}

// Returns true if `bytes` ends like a stamped item of the years 2005 to 2255 whose term is below 2^24. Stored
// data depends on this rule. A plain item that ends so is compacted at another rate, and HistoryScope keeps
// it from expiring.
inline bool has_stamp_suffix(std::string_view bytes) {
  constexpr size_t kTermOffsetFromEnd = 6;
  if (bytes.size() < kStampSuffixBytes || bytes[bytes.size() - kTermOffsetFromEnd] != 0) return false;
  const uint64_t clock = load_stamp_clock(bytes);
  return clock >= uint64_t{1} << 50 && clock < uint64_t{1} << 53;
}

// `item` has a stamp suffix.
inline bool has_history_prefix(std::string_view item, std::string_view prefix) {
  return item.size() - kStampSuffixBytes >= prefix.size() && item.starts_with(prefix);
}

}  // namespace tideline
