// Counts transactions by partition, shard or client, in bounded memory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

namespace tideline {

struct LoadCounts {
  void add_transactions(uint64_t count, bool is_write) {
    transaction_count += count;
    write_count += is_write ? count : 0;
  }

  uint64_t transaction_count = 0;
  uint64_t write_count = 0;
};

// A full table drops the half of its keys that has the lowest counts. A key that is dropped and returns is
// undercounted, but one with a large share of the transactions stays.
template <typename Key>
class LoadTable {
 public:
  using Entry = std::pair<Key, LoadCounts>;
  static constexpr size_t kMaxKeyCount = 16'384;

  void add_transactions(const Key& key, uint64_t count, bool is_write) {
    if (counts_.size() == kMaxKeyCount) {
      std::vector<Entry> entries = take_top_entries(kMaxKeyCount / 2);
      counts_.insert(std::move_iterator(entries.begin()), std::move_iterator(entries.end()));
    }
    counts_[key].add_transactions(count, is_write);
  }

  // Empties the table. Returns the `limit` entries with the most transactions, in no order.
  std::vector<Entry> take_top_entries(size_t limit) {
    std::vector<Entry> entries(counts_.begin(), counts_.end());
    counts_.clear();
    if (entries.size() <= limit) return entries;
    std::ranges::nth_element(entries, entries.begin() + limit, std::greater(),
                             [](const Entry& entry) { return entry.second.transaction_count; });
    entries.resize(limit);
    return entries;
  }

 private:
  absl::flat_hash_map<Key, LoadCounts> counts_;
};

}  // namespace tideline
