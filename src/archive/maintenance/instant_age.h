// Decides how old the instants of an archive are in real time. A clock alone does not tell: after most nodes'
// clocks have jumped ahead, the cluster's stays there until real time reaches it.
//
// All times are since the Unix epoch, and `now` is from the caller's wall clock.
#pragma once

#include "archive/format/catalog.h"

namespace tideline::archive {

// True if `time` is later than a correct clock of another machine can be at `now`.
bool is_in_future(Duration time, Duration now);

// Returns the time of the instant `clock`, whose object the store has dated `modification_time`. That stands
// in for a clock in the future. Returns none if both are in the future.
std::optional<Duration> estimate_time(uint64_t clock, Duration modification_time, Duration now);

// Like estimate_time, for `newest_clock`, which is the newest restorable clock of `catalog`.
std::optional<Duration> estimate_newest_time(const Catalog& catalog, uint64_t newest_clock, Duration now);

// Throws if a jump of the cluster's clock has skipped `time`, and later stamps were archived before it. The
// instant with that clock then lacks their transactions. `logs` are those of one shard.
void check_time_not_skipped(const std::vector<LogName>& logs, Duration time);

// Returns the clock of the instant `keep_period` before `newest_clock`. `logs` are those of one shard. Time
// counts only if the cluster's clock, the store's and `now` have all passed it. A period for which the shard
// has too few epochs is an outage or a jump of all these clocks. It counts only as far as the shard has run
// since, so instants age at most twice as fast as real time.
uint64_t find_cutoff_clock(const std::vector<LogName>& logs, uint64_t newest_clock, Duration keep_period,
                           Duration now);

}  // namespace tideline::archive
