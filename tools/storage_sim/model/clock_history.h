// The model of one shard's items at every clock. Unlike the store, it applies writes in clock order, and
// never uses the logged result of a delta.
#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "storage_sim/model/expiry_history.h"

namespace tideline::storage_sim {

class ClockHistory {
 public:
  ClockHistory(Random& random, const ExpiryHistory& expiry);

  // No write up to the epoch `index` has a higher clock.
  static uint64_t get_logged_clock(EpochIndex index) { return kFirstClock + index * kClocksPerEpoch; }
  // Every write after the epoch `index` has a higher clock.
  uint64_t get_resolved_clock(EpochIndex index) const { return get_logged_clock(index) - max_lag_; }

  // Draws the version of a write of the epoch `index`. Many writes of integers become deltas that have
  // `value` as their result. The bytes of `key` and `value` outlive the history.
  RowVersion add_write(EpochIndex index, const RowKey& key, const Value& value);

  Value read_value(const RowKey& key, uint64_t clock) const;
  // Returns concatenated encoded Entries.
  std::string scan_rows(const ScanRequest& request, uint64_t clock) const;
  std::vector<PageRow> list_rows(uint64_t clock) const;
  // True if the value at `clock` is not one that the log has for the key.
  bool is_unlogged_value(const RowKey& key, uint64_t clock) const;

 private:
  static constexpr uint64_t kFirstClock = uint64_t{1} << 50;
  static constexpr uint64_t kClocksPerEpoch = 10;

  struct Write {
    RowVersion version;
    Value value;
  };
  struct Item {
    // In clock order, and then in log order.
    std::vector<Write> writes;
    Value logged_value;
    uint64_t last_put_clock = 0;

    Value compute_value(uint64_t clock) const;
  };
  using Items = std::map<std::string_view, Item>;

  Value compute_live_value(std::string_view name, const Item& item, uint64_t clock) const {
    return expiry_.get_horizons_at_clock(clock).has_item_expired(name) ? Value{} : item.compute_value(clock);
  }
  const Items& get_items(std::string_view partition) const;

  Random& random_;
  const ExpiryHistory& expiry_;
  const uint64_t max_lag_;
  const int delta_percent_;
  std::map<std::string_view, Items> partitions_;
};

}  // namespace tideline::storage_sim
