#include "protocol/retention/retention_schedule.h"

#include "model/request_time.h"
#include "protocol/planted_bug.h"
#include "protocol/retention/clock_samples.h"

namespace tideline {
namespace {

constexpr uint64_t kAdvancesPerDuration = 64;
constexpr Duration kMaxAdvanceInterval = std::chrono::seconds(10);
// A shorter grace period takes less disk space, and rewrites more of the tables that span a long time.
constexpr uint64_t kGracePeriodsPerDuration = 8;
constexpr uint64_t kMaxSpeedFactor = 2;
// Every checkpoint has the limits, so further ones are merged into stricter ones.
constexpr size_t kMaxErasureLimitCount = 16;

uint64_t subtract_duration(uint64_t clock, uint64_t duration_us) {
  return clock - std::min(clock, duration_us);
}

void raise_horizon(uint64_t clock, uint64_t duration_us, Horizon& horizon) {
  if (duration_us == 0) return;
  horizon.clock = std::max(horizon.clock, clock);
  horizon.grace_period_us = duration_us / kGracePeriodsPerDuration;
}

void add_erasure_limit(const ErasureLimit& limit, std::vector<ErasureLimit>& limits) {
  const auto implies_limit = [](const ErasureLimit& first, const ErasureLimit& second) {
    return first.erasure_clock >= second.erasure_clock &&
           first.result_duration_us <= second.result_duration_us;
  };
  if (std::ranges::any_of(limits, [&](const ErasureLimit& other) { return implies_limit(other, limit); }))
    return;
  std::erase_if(limits, [&](const ErasureLimit& other) { return implies_limit(limit, other); });
  limits.insert(std::ranges::upper_bound(limits, limit.erasure_clock, {}, &ErasureLimit::erasure_clock),
                limit);
  if (limits.size() <= kMaxErasureLimitCount) return;
  limits[1].result_duration_us = limits[0].result_duration_us;
  limits.erase(limits.begin());
}

// Returns the limits of the erasures whose results have not all expired.
std::span<const ErasureLimit> list_pending_limits(const RetentionRecord& record) {
  return {std::ranges::lower_bound(record.erasure_limits, record.horizons.results.clock, {},
                                   &ErasureLimit::erasure_clock),
          record.erasure_limits.end()};
}

// Returns the finite retentions that are in effect, including those of pending erasures.
std::vector<uint64_t> list_durations(const RetentionRecord& record) {
  const RetentionPolicy& policy = record.settings.policy;
  std::vector<uint64_t> durations = {policy.get_effective_result_duration()};
  for (const HistoryPolicy& history : policy.history) durations.push_back(history.duration_us);
  for (const ErasureLimit& limit : list_pending_limits(record)) durations.push_back(limit.result_duration_us);
  std::erase(durations, 0);
  return durations;
}

// One purge covers all erasures whose results have expired by then. Waiting for the latest erasure instead
// would postpone it for as long as erasures arrive.
void await_next_erasure(RetentionRecord& record) {
  const uint64_t erased_clock = record.horizons.purge.get_erasure_clock();
  if (record.awaited_erasure_clock <= erased_clock)
    record.awaited_erasure_clock = record.settings.erasure_clock;
}

// Drops the samples that every horizon has passed, and adds one if the shard's clock is ahead.
void update_clock_samples(uint64_t trusted_clock, uint64_t shard_clock, RetentionRecord& record) {
  const std::vector<uint64_t> durations = list_durations(record);
  const uint64_t max_duration_us = durations.empty() ? 0 : std::ranges::max(durations);
  std::erase_if(record.clock_samples, [&](const ClockSample& sample) {
    return max_duration_us == 0 || sample.age_us >= max_duration_us + kMaxClockLeadUs ||
           sample.clock < subtract_duration(trusted_clock, max_duration_us);
  });
  if (max_duration_us != 0 && shard_clock > trusted_clock + kMaxClockLeadUs)
    add_clock_sample(shard_clock, record.clock_samples);
}

}  // namespace

bool adopt_settings(const RetentionSettings& settings, RetentionRecord& record,
                    std::span<const ErasureLimit> erasure_limits) {
  const RetentionSettings previous = record.settings;
  std::vector<ErasureLimit>& limits = record.erasure_limits;
  const std::vector<ErasureLimit> previous_limits = limits;
  record.settings.merge_settings(settings);
  for (const ErasureLimit& limit : erasure_limits) add_erasure_limit(limit, limits);
  if (record.settings.erasure_clock > (limits.empty() ? 0 : limits.back().erasure_clock)) {
    uint64_t duration_us = settings.policy.get_effective_result_duration();
    if (duration_us == 0) duration_us = previous.policy.get_effective_result_duration();
    // Release 0.3.0 forgot the deadline of an erasure when its retention ended, so that one is due now.
    add_erasure_limit({record.settings.erasure_clock, std::max(duration_us, kMinRetentionUs)}, limits);
  }
  if (is_planted(PlantedBug::erasure_follows_policy) && !limits.empty()) {
    limits = {{record.settings.erasure_clock, record.settings.policy.get_effective_result_duration()}};
    if (limits[0].result_duration_us == 0) limits.clear();
  }
  await_next_erasure(record);
  return record.settings != previous || limits != previous_limits;
}

void advance_trusted_clock(uint64_t time_of_day, Duration elapsed_time, RetentionRecord& record,
                           uint64_t peer_trusted_clock) {
  uint64_t& clock = record.trusted_clock;
  const uint64_t max_clock = std::max({clock + kMaxSpeedFactor * elapsed_time.count(), peer_trusted_clock,
                                       record.settings.policy.start_clock});
  // A new or restored cluster has no earlier time with which to compare its first one.
  clock = max_clock < kMinRequestTime ? time_of_day : std::clamp(time_of_day, clock, max_clock);
}

uint64_t find_overdue_result_clock(uint64_t time_of_day, const RetentionRecord& record) {
  uint64_t overdue_clock = 0;
  for (const auto& [erasure_clock, duration_us] : list_pending_limits(record)) {
    // Nothing is overdue before the oldest erasure is. Otherwise one that is requested during a jump of the
    // clocks would expire all results at once.
    if (const uint64_t clock = subtract_duration(time_of_day, duration_us);
        clock > record.awaited_erasure_clock)
      overdue_clock = std::max(overdue_clock, std::min(clock, erasure_clock + 1));
  }
  return overdue_clock;
}

void advance_horizons(uint64_t time_of_day, Duration elapsed_time, uint64_t shard_clock,
                      RetentionRecord& record) {
  const uint64_t trusted_clock = std::min(record.trusted_clock, time_of_day);
  const auto find_stamp_horizon = [&](uint64_t duration_us) {
    return std::max(std::min(subtract_duration(trusted_clock, duration_us),
                             find_max_stamp_horizon(record.late_stamp_samples, duration_us)),
                    find_sampled_horizon(record.clock_samples, duration_us));
  };
  const RetentionPolicy& policy = record.settings.policy;
  Horizons& horizons = record.horizons;
  // This one is compared with the clients' request times, which a jump of the shard's clock does not move.
  raise_horizon(subtract_duration(trusted_clock, policy.request_id_duration_us),
                policy.request_id_duration_us, horizons.request_ids);
  // Results normally leave with their rows, but an erasure cannot wait for the rows of requests from the
  // future. While the trusted clock lags, they keep pace with the time of day.
  const uint64_t overdue_clock = find_overdue_result_clock(time_of_day, record);
  const uint64_t max_paced_clock = horizons.results.clock + kMaxSpeedFactor * elapsed_time.count();
  for (const auto& [erasure_clock, duration_us] : list_pending_limits(record)) {
    const uint64_t paced_clock = std::min(subtract_duration(time_of_day, duration_us), max_paced_clock);
    raise_horizon(
        std::min(std::max({find_stamp_horizon(duration_us), paced_clock, overdue_clock}), erasure_clock + 1),
        duration_us, horizons.results);
  }
  raise_horizon(find_stamp_horizon(policy.result_duration_us), policy.result_duration_us, horizons.results);
  std::vector<std::string> history_prefixes;
  for (const HistoryPolicy& history : policy.history) {
    if (horizons.history_scope.find_conflict(history) != nullptr) continue;
    // Rows that were imported without a retention may be younger than the samples above their stamps.
    if (std::ranges::count(horizons.history_scope.history_prefixes, history.prefix) == 0)
      record.clock_samples.clear();
    history_prefixes.push_back(history.prefix);
    raise_horizon(find_stamp_horizon(history.duration_us), history.duration_us,
                  horizons.get_history_horizon(history.prefix));
  }
  horizons.history_scope.history_prefixes = std::move(history_prefixes);
  update_clock_samples(trusted_clock, shard_clock, record);
}

std::optional<Duration> get_advance_interval(const RetentionRecord& record) {
  const std::vector<uint64_t> durations = list_durations(record);
  if (durations.empty()) return std::nullopt;
  return std::min(Duration(std::ranges::min(durations) / kAdvancesPerDuration), kMaxAdvanceInterval);
}

std::optional<uint64_t> find_due_purge(const RetentionRecord& record) {
  const Horizons& horizons = record.horizons;
  const uint64_t erasure_clock = record.awaited_erasure_clock;
  if (erasure_clock > horizons.purge.get_erasure_clock() && horizons.results.has_expired(erasure_clock))
    return erasure_clock;
  if (record.settings.purge_clock > horizons.purge.write_clock) return record.settings.purge_clock;
  return std::nullopt;
}

void start_purge(const PurgeScope& scope, RetentionRecord& record) {
  PurgeScope& purge = record.horizons.purge;
  purge = {std::max(purge.write_clock, scope.write_clock), scope.result_clock};
  record.horizons.history_scope.truncate_plain_prefixes();
  await_next_erasure(record);
}

}  // namespace tideline
