// The layout of one write in a WriteBuffer.
#pragma once

#include <cstring>

#include "base/check.h"
#include "base/prefetch.h"
#include "storage/row/stored_key.h"

namespace tideline {

// Followed by the stored key, the encoded Value and the version. A request has no version. That of an item is
// eight bytes of its clock and, for a delta, the encoded amount.
struct __attribute__((packed)) BufferedRow {
  static constexpr size_t kMaxValueSize = (size_t{1} << 27) - 1;

  // The previous row of the same chain. It is set when the row is indexed.
  const BufferedRow* previous;
  uint32_t value_size : 27;
  uint32_t version_size : 5;
  uint16_t key_size;

  std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
  std::string_view get_value() const { return {get_key().end(), value_size}; }
  const char* get_end() const { return get_value().end() + version_size; }

  // These three are for items.
  uint64_t get_clock() const {
    uint64_t clock = 0;
    std::memcpy(&clock, get_value().end(), sizeof(clock));
    return clock;
  }
  bool is_delta() const { return version_size > sizeof(uint64_t); }
  int64_t get_delta_amount() const {
    int64_t amount = 0;
    TIDELINE_CHECK(decode(std::string_view(get_value().end() + sizeof(uint64_t), get_end()), amount));
    return amount;
  }
};

// Contiguous BufferedRows.
struct RowExtent {
  char* begin = nullptr;
  char* end = nullptr;
};

constexpr size_t kRowPrefetchDistance = 2048;

void visit_rows(const RowExtent& extent, auto visit) {
  for (const char* position = extent.begin; position != extent.end;) {
    prefetch_memory(position + kRowPrefetchDistance);
    prefetch_memory(position + kRowPrefetchDistance + kCacheLineBytes);
    const auto& row = *reinterpret_cast<const BufferedRow*>(position);
    position = row.get_end();
    visit(row);
  }
}

}  // namespace tideline
