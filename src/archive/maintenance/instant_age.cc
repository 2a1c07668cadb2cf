#include "archive/maintenance/instant_age.h"

#include <algorithm>

namespace tideline::archive {
namespace {

// Correct clocks of different machines differ by less.
constexpr Duration kClockTolerance = std::chrono::seconds(2);
// Stores round modification times down to it.
constexpr Duration kModificationTimeResolution = std::chrono::seconds(1);
// An idle leader logs its clock more often, also with kMaxShardCount shards. See IdleSchedule.
constexpr Duration kMaxEpochInterval = std::chrono::seconds(1);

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
