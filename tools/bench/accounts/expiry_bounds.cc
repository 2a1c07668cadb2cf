#include "bench/accounts/expiry_bounds.h"

#include "admin/retention_client.h"
#include "base/clock.h"

namespace tideline::bench {
namespace {

constexpr Duration kFetchTimeout = std::chrono::seconds(5);
// The cluster's clock may be ahead of this machine's.
constexpr Duration kMaxClockLead = std::chrono::seconds(2);

uint64_t compute_horizon(uint64_t clock, uint64_t duration_us) {
  return duration_us == 0 ? 0 : clock - std::min(clock, duration_us);
}

}  // namespace

ExpiryBounds ExpiryBounds::fetch_bounds(const ClusterConfig& config) {
  ExpiryBounds bounds;
  try {
    bounds.policy_ = RetentionClient(config).fetch_retention(kFetchTimeout).settings.policy;
  } catch (const std::runtime_error&) {
    return {};
  }
  return bounds;
}

uint64_t ExpiryBounds::get_max_clock() { return (read_wall_clock() + kMaxClockLead).count(); }

uint64_t ExpiryBounds::get_history_horizon(std::string_view prefix, uint64_t clock) const {
  uint64_t horizon = 0;
  for (const HistoryPolicy& history : policy_.history) {
    if (prefix.starts_with(history.prefix))
      horizon = std::max(horizon, compute_horizon(clock, history.duration_us));
  }
  return horizon;
}

uint64_t ExpiryBounds::get_request_id_horizon() const {
  return compute_horizon(get_max_clock(), policy_.request_id_duration_us);
}

}  // namespace tideline::bench
