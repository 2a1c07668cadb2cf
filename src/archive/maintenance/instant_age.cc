#include "archive/maintenance/instant_age.h"

#include <algorithm>
#include <span>

#include "archive/archive_error.h"
#include "archive/clock_text.h"

namespace tideline::archive {
namespace {

// Correct clocks of different machines differ by less.
constexpr Duration kClockTolerance = std::chrono::seconds(2);
// Stores round modification times down to it.
constexpr Duration kModificationTimeResolution = std::chrono::seconds(1);
// An idle leader logs its clock more often, also with kMaxShardCount shards. See IdleSchedule.
constexpr Duration kMaxEpochInterval = std::chrono::seconds(1);
// An object of the default log interval covers less, unless the clock has jumped.
constexpr Duration kMinJumpLength = std::chrono::seconds(10);

}  // namespace

bool is_in_future(Duration time, Duration now) { return time > now + kClockTolerance; }

std::optional<Duration> estimate_time(uint64_t clock, Duration modification_time, Duration now) {
  for (const Duration time : {Duration(clock), modification_time}) {
    if (!is_in_future(time, now)) return time;
  }
  return std::nullopt;
}

std::optional<Duration> estimate_newest_time(const Catalog& catalog, uint64_t newest_clock, Duration now) {
  Duration modification_time = Duration::max();
  for (const ShardCatalog& shard : catalog.shards) {
    // The first object that resolves it was written after the instant.
    const auto log = std::ranges::find_if(
        shard.logs, [&](const LogName& name) { return name.resolved_clock >= newest_clock; });
    if (log != shard.logs.end()) modification_time = std::min(modification_time, log->modification_time);
  }
  return estimate_time(newest_clock, modification_time, now);
}

void check_time_not_skipped(const std::vector<LogName>& logs, Duration time) {
  const auto log =
      std::ranges::find_if(logs, [&](const LogName& name) { return Duration(name.resolved_clock) >= time; });
  if (log == logs.begin() || log == logs.end() || Duration(log->resolved_clock) < time + kMinJumpLength)
    return;
  const LogName& previous = *std::prev(log);
  // The store's clock may be slow.
  const Duration store_delay =
      std::max(Duration(previous.resolved_clock) - previous.modification_time, Duration(0));
  uint64_t archived_clock = 0;
  for (const LogName& name : std::span(log, logs.end())) {
    if (is_in_future(time, name.modification_time + kModificationTimeResolution + store_delay))
      archived_clock = std::max(archived_clock, name.resolved_clock);
  }
  if (archived_clock == 0) return;
  throw_error(
      "the cluster's clock had jumped ahead of {}, so that instant lacks transactions that were confirmed "
      "before it. Pass a token, or {} for an instant that was archived some seconds before that time, or {} "
      "for one before the jump",
      format_clock(time.count()), format_clock(archived_clock), format_clock(previous.resolved_clock));
}

uint64_t find_cutoff_clock(const std::vector<LogName>& logs, uint64_t newest_clock, Duration keep_period,
                           Duration now) {
  auto log =
      std::ranges::find_if(logs, [&](const LogName& name) { return name.resolved_clock >= newest_clock; });
  if (log == logs.end()) return 0;
  // An object is not written before its last instant.
  const auto limit_time = [](Duration time, const LogName& name) {
    return std::min(
        {time, Duration(name.resolved_clock), name.modification_time + kModificationTimeResolution});
  };
  uint64_t clock = newest_clock;
  Duration time = limit_time(std::min(now, Duration(clock)), *log);
  Duration remaining_period = keep_period;
  // The running time after the current step that no later outage has used.
  Duration outage_allowance{0};
  for (; log != logs.begin() && remaining_period > Duration(0); --log) {
    const LogName& previous = *std::prev(log);
    const Duration previous_time = limit_time(time, previous);
    const auto epoch_count = static_cast<int64_t>(log->last_index - previous.last_index);
    const Duration running_time = std::min(time - previous_time, epoch_count * kMaxEpochInterval);
    const Duration outage_time = std::min(time - previous_time - running_time, outage_allowance);
    outage_allowance += running_time - outage_time;
    const Duration period = running_time + outage_time;
    const uint64_t previous_clock = std::min(clock, previous.resolved_clock);
    if (period > remaining_period) {
      const double fraction =
          static_cast<double>(remaining_period.count()) / static_cast<double>(period.count());
      return clock - static_cast<uint64_t>(fraction * static_cast<double>(clock - previous_clock));
    }
    remaining_period -= period;
    time = previous_time;
    clock = previous_clock;
  }
  return clock - std::min<uint64_t>(clock, remaining_period.count());
}

}  // namespace tideline::archive
