// Sorted indexes of the long chains of one WriteBuffer. The threads that read a chain build its index, so
// only partitions that are both written and read often have one, and the worker pays nothing for it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <mutex>

#include "storage/buffer/value_resolver.h"
#include "storage/row/scan_budget.h"

namespace tideline {

struct SortedChain {
  // Guards the other fields.
  std::mutex mutex;
  absl::btree_map<std::string_view, ItemWrites> writes_by_key;
  size_t length = 0;
  // The index covers the chain up to this row, which was its newest when the buffer had buffer_row_count
  // rows.
  const BufferedRow* newest_row = nullptr;
  size_t buffer_row_count = 0;
};

// The oldest rows of a SortedChain. Other reads may have added later ones.
struct SortedChainPrefix {
  SortedChain* chain = nullptr;
  size_t length = 0;

  // Returns those of the chain's `writes` that belong to the prefix.
  std::span<const ItemWrite> select_writes(std::span<const ItemWrite> writes) const {
    while (!writes.empty() && writes.back().chain_index >= length) writes = writes.first(writes.size() - 1);
    return writes;
  }
};

// Thread-safe.
class SortedChainSet {
 public:
  // Returns the chain up to `newest_row`, which was its newest when the buffer had `buffer_row_count` rows.
  // Returns none if extending the index would exhaust `budget`.
  std::optional<SortedChainPrefix> update_chain(uint64_t chain_hash, const BufferedRow* newest_row,
                                                size_t buffer_row_count, ScanBudget& budget);
  // An estimate.
  size_t get_memory_bytes() const { return memory_bytes_.load(std::memory_order_relaxed); }

 private:
  std::mutex mutex_;
  absl::node_hash_map<uint64_t, SortedChain> chains_;
  std::atomic<size_t> memory_bytes_ = 0;
};

}  // namespace tideline
