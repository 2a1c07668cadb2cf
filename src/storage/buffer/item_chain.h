// Reads the buffered writes of one partition at a clock, on any thread.
#pragma once

#include <memory>

#include "storage/buffer/sorted_chain.h"
#include "storage/row/row_cursor.h"

namespace tideline {

// The value that a chain's cursor yields for a row that depends on older buffers or on tables. It is neither
// an encoded Value nor a tombstone.
constexpr std::string_view kUnresolvedValue = "\xFF";

// The writes of one chain of items at one time. Their WriteBuffer must outlive it.
struct ItemChain {
  const BufferedRow* newest_row = nullptr;
  SortedChainSet* sorted_chains = nullptr;
  uint64_t hash = 0;
  size_t buffer_row_count = 0;
  // The highest clock in the older buffers that the read uses.
  uint64_t older_clock = 0;

  // These two pass the writes of `stored_key` to `resolver`. The first returns false instead if the chain has
  // more than `max_length` rows, and the second if it exhausts `budget`.
  bool resolve_if_short(std::string_view stored_key, size_t max_length, ValueResolver& resolver) const;
  bool resolve_key(std::string_view stored_key, ValueResolver& resolver, ScanBudget& budget) const;
  // Yields the keys of `range` that have a write at or below `clock`. Returns null if it exhausts `budget`.
  // `range` and `budget` must outlive the cursor.
  std::unique_ptr<RowCursor> make_cursor(const KeyRange& range, uint64_t clock, ScanBudget& budget) const;
};

}  // namespace tideline
