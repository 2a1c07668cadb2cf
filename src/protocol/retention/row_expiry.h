// When the row of a request id expires. Leaders and stores share this rule.
//
// A send is refused if its request time is below the horizon, and a row expires if its clock is. The clock of
// a row is at least the time of its request, so a send that is not refused finds every row of its earlier
// sends.
#pragma once

#include "model/horizons.h"
#include "model/request_time.h"
#include "protocol/request_id/stored_row.h"

namespace tideline {

// A row stores the declared time of its request only if that may exceed the stamp by more than this.
constexpr uint64_t kMaxUnstoredLeadUs = 1'000'000;

// A rejection of release 0.1.0 has no stamp, and so never expires.
inline uint64_t get_row_clock(const RequestRowValue& row, std::string_view request_id) {
  const uint64_t stamp_clock = row.verdict.stamp.clock;
  if (stamp_clock == 0) return UINT64_MAX;
  return std::max({stamp_clock + kMaxUnstoredLeadUs, row.header.future_time, parse_uuid_time(request_id)});
}

inline bool has_live_results(const RequestRowValue& row) {
  return !row.verdict.results.empty() && row.verdict.results != kExpiredResults;
}

enum class RowExpiry : uint8_t { kNone, kResults, kRow };

// Replaces the results of `row` with kExpiredResults if it returns kResults.
inline RowExpiry apply_expiry(const Horizons& horizons, std::string_view request_id, RequestRowValue& row) {
  if (horizons.request_ids.has_expired(get_row_clock(row, request_id))) return RowExpiry::kRow;
  if (!has_live_results(row) || !horizons.results.has_expired(row.verdict.stamp.clock))
    return RowExpiry::kNone;
  row.verdict.results = kExpiredResults;
  return RowExpiry::kResults;
}

}  // namespace tideline
