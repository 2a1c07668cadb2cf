// The horizons of one shard, with the epochs that have set them, and what they leave of a row.
#pragma once

#include <map>

#include "base/random.h"
#include "ports/shard_store.h"

namespace tideline::storage_sim {

// The clock of the stamp that a WriteGenerator makes from `number`.
constexpr uint64_t get_stamp_clock(uint64_t number) { return (uint64_t{1} << 51) + number; }

class ExpiryHistory {
 public:
  explicit ExpiryHistory(Random& random);

  // False if nothing will ever expire.
  bool is_enabled() const { return advance_percent_ > 0; }
  // Returns true if it has drawn new horizons, which take effect at `clock`, after the epoch `index`.
  bool advance_horizons(EpochIndex index, uint64_t clock, uint64_t last_stamp_number);

  const Horizons& get_horizons(EpochIndex index) const {
    return std::prev(horizons_.upper_bound(index))->second;
  }
  const Horizons& get_horizons_at_clock(uint64_t clock) const {
    return get_horizons(std::prev(indexes_by_clock_.upper_bound(clock))->second);
  }

 private:
  Random& random_;
  const int advance_percent_;
  // Data expires once this many later stamps exist.
  const uint64_t retained_stamp_count_;
  std::map<EpochIndex, Horizons> horizons_{{0, Horizons()}};
  std::map<uint64_t, EpochIndex> indexes_by_clock_{{0, 0}};
};

// Returns `value` without what has expired. The result may point into `buffer`.
Value remove_expired_data(const Horizons& horizons, const RowKey& key, const Value& value,
                          std::string& buffer);

}  // namespace tideline::storage_sim
