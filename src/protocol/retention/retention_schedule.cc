#include "protocol/retention/retention_schedule.h"

namespace tideline {
namespace {

constexpr uint64_t kAdvancesPerDuration = 64;
constexpr Duration kMaxAdvanceInterval = std::chrono::seconds(10);
// A shorter grace period takes less disk space, and rewrites more of the tables that span a long time.
constexpr uint64_t kGracePeriodsPerDuration = 8;
constexpr uint64_t kMaxSpeedFactor = 2;

void raise_horizon(uint64_t trusted_clock, uint64_t duration_us, Horizon& horizon) {
  if (duration_us == 0) return;
  horizon.clock = std::max(horizon.clock, trusted_clock - std::min(trusted_clock, duration_us));
  horizon.grace_period_us = duration_us / kGracePeriodsPerDuration;
}

// One purge covers all erasures whose results have expired by then. Waiting for the latest erasure instead
// would postpone it for as long as erasures arrive.
void await_next_erasure(RetentionRecord& record) {
  const uint64_t erased_clock = record.horizons.purge.get_erasure_clock();
  if (record.awaited_erasure_clock <= erased_clock)
    record.awaited_erasure_clock = record.settings.erasure_clock;
}

}  // namespace

bool adopt_settings(const RetentionSettings& settings, uint64_t time_of_day, RetentionRecord& record) {
  const RetentionSettings previous = record.settings;
  record.settings.merge_settings(settings);
  if (record.settings.policy != previous.policy)
    record.trusted_clock = std::max(record.trusted_clock, std::min(time_of_day, settings.policy.start_clock));
  await_next_erasure(record);
  return record.settings != previous;
}

void advance_horizons(uint64_t time_of_day, Duration elapsed_time, RetentionRecord& record,
                      uint64_t peer_trusted_clock) {
  uint64_t& clock = record.trusted_clock;
  clock = std::clamp<uint64_t>(time_of_day, clock,
                               std::max(clock + kMaxSpeedFactor * elapsed_time.count(), peer_trusted_clock));
  const RetentionPolicy& policy = record.settings.policy;
  raise_horizon(clock, policy.request_id_duration_us, record.horizons.request_ids);
  // Results normally leave with their rows, but an erasure cannot wait for the rows of requests from the
  // future.
  if (const uint64_t erasure_clock = record.settings.erasure_clock;
      erasure_clock > record.horizons.purge.get_erasure_clock()) {
    const uint64_t duration_us = policy.get_effective_result_duration();
    raise_horizon(std::max(clock, std::min(time_of_day, erasure_clock + duration_us + 1)), duration_us,
                  record.horizons.results);
  }
  raise_horizon(clock, policy.result_duration_us, record.horizons.results);
  std::vector<std::string> history_prefixes;
  for (const HistoryPolicy& history : policy.history) {
    if (record.horizons.history_scope.find_conflict(history) != nullptr) continue;
    history_prefixes.push_back(history.prefix);
    raise_horizon(clock, history.duration_us, record.horizons.get_history_horizon(history.prefix));
  }
  record.horizons.history_scope.history_prefixes = std::move(history_prefixes);
}

std::optional<Duration> get_advance_interval(const RetentionPolicy& policy) {
  uint64_t shortest_us = policy.get_effective_result_duration();
  for (const HistoryPolicy& history : policy.history) {
    if (shortest_us == 0 || history.duration_us < shortest_us) shortest_us = history.duration_us;
  }
  if (shortest_us == 0) return std::nullopt;
  return std::min(Duration(shortest_us / kAdvancesPerDuration), kMaxAdvanceInterval);
}

std::optional<uint64_t> find_due_purge(const RetentionRecord& record) {
  const Horizons& horizons = record.horizons;
  if (record.settings.purge_clock > horizons.purge.write_clock) return record.settings.purge_clock;
  const uint64_t erasure_clock = record.awaited_erasure_clock;
  if (erasure_clock > horizons.purge.get_erasure_clock() && horizons.results.has_expired(erasure_clock))
    return erasure_clock;
  return std::nullopt;
}

void start_purge(uint64_t resolved_clock, RetentionRecord& record) {
  PurgeScope& purge = record.horizons.purge;
  purge = {std::max(purge.write_clock, resolved_clock), record.horizons.results.clock};
  await_next_erasure(record);
}

}  // namespace tideline
