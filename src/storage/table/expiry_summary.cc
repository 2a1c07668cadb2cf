#include "storage/table/expiry_summary.h"

#include "storage/row/request_row.h"

namespace tideline {

ExpirySummary make_expiry_summary(Family family, const Horizons& horizons) {
  if (family != kStampedFamily) return {};
  ExpirySummary summary{.has_only_history = true};
  for (const HistoryHorizon& entry : horizons.history) summary.history.push_back({entry.prefix});
  return summary;
}

[[gnu::flatten]] void ExpirySummary::add_request(std::string_view stored_key, std::string_view value) {
  const std::optional<StoredRequest> request = parse_stored_request(stored_key, value);
  const uint64_t clock = request ? get_row_clock(request->row, request->id) : UINT64_MAX;
  request_clocks.add_range({clock, clock});
  if (request && has_live_results(request->row))
    min_result_clock = std::min(min_result_clock, request->row.verdict.stamp.clock);
}

void ExpirySummary::add_stamped_item(std::string_view item) {
  const uint64_t clock = load_stamp_clock(item);
  bool is_history = false;
  for (History& entry : history) {
    if (!has_history_prefix(item, entry.prefix)) continue;
    entry.clocks.add_range({clock, clock});
    is_history = true;
  }
  has_only_history &= is_history;
}

TableExpiry ExpirySummary::classify_table(const Horizons& horizons, const ClockRange& stamp_clocks) const {
  const auto has_expired = [&](const History& entry) {
    return entry.clocks.is_empty() ||
           horizons.find_history_horizon(entry.prefix).has_expired(entry.clocks.max_clock);
  };
  if (request_clocks.is_empty() ? has_only_history && std::ranges::all_of(history, has_expired)
                                : horizons.request_ids.has_expired(request_clocks.max_clock))
    return TableExpiry::kAllRows;
  TableExpiry expiry = TableExpiry::kNone;
  const auto add_oldest_clock = [&](const Horizon& horizon, uint64_t clock) {
    if (!horizon.has_expired(clock)) return;
    expiry = std::max(expiry, horizon.is_overdue(clock) ? TableExpiry::kOverdue : TableExpiry::kRecent);
  };
  add_oldest_clock(horizons.request_ids, request_clocks.min_clock);
  add_oldest_clock(horizons.results, min_result_clock);
  for (const auto& [prefix, horizon] : horizons.history) {
    // Any row may have a prefix that is newer than the table.
    const auto entry = std::ranges::find(history, prefix, &History::prefix);
    add_oldest_clock(horizon, (entry != history.end() ? entry->clocks : stamp_clocks).min_clock);
  }
  return expiry;
}

}  // namespace tideline
