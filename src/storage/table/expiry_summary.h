// Tells from the manifest alone when the rows of a table expire.
#pragma once

#include "model/horizons.h"
#include "storage/row/family.h"

namespace tideline {

enum class TableExpiry : uint8_t {
  kNone,
  // Some of its data may have expired, but is within the grace period.
  kRecent,
  kOverdue,
  kAllRows,
};

struct ExpirySummary {
  struct History {
    std::string prefix;
    ClockRange clocks;

    TIDELINE_FIELDS(prefix, clocks)
  };

  // Each adds one row. `stored_key` is of kRequestFamily, and `value` an encoded Value.
  void add_request(std::string_view stored_key, std::string_view value);
  // `item` has a stamp suffix.
  void add_stamped_item(std::string_view item);
  // `stamp_clocks` is that of the table.
  TableExpiry classify_table(const Horizons& horizons, const ClockRange& stamp_clocks) const;

  // Covers get_row_clock of the requests.
  ClockRange request_clocks;
  // The lowest stamp of a request that still has results.
  uint64_t min_result_clock = UINT64_MAX;
  // The stamped items of each prefix that had a horizon when the table was written.
  std::vector<History> history;
  // Each row has one of those prefixes.
  bool has_only_history = false;

  TIDELINE_FIELDS(request_clocks, min_result_clock, history, has_only_history)
};

// Returns the summary of a table of `family` without rows.
ExpirySummary make_expiry_summary(Family family, const Horizons& horizons);

}  // namespace tideline
