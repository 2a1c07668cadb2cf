// Derives a shard's horizons and purges from the operators' settings. It has no clock and does no I/O.
#pragma once

#include "base/time.h"
#include "protocol/records/records.h"

namespace tideline {

// Merges `settings` into `record`. A new policy trusts `time_of_day` up to its confirmed start. Returns true
// if anything has changed.
bool adopt_settings(const RetentionSettings& settings, uint64_t time_of_day, RetentionRecord& record);
// Advances the horizons towards `time_of_day`, by at most twice `elapsed_time`, or as far as another shard
// has under the same limit. So even if all wall clocks jump ahead, the operators have as long as the
// retention to notice. Only the results that precede a pending erasure follow `time_of_day` without a limit.
void advance_horizons(uint64_t time_of_day, Duration elapsed_time, RetentionRecord& record,
                      uint64_t peer_trusted_clock = 0);
// Returns how often the horizons should advance, or none if they stand still.
std::optional<Duration> get_advance_interval(const RetentionPolicy& policy);

// Returns the clock up to which all writes must have reached the store before a purge that is due can start.
std::optional<uint64_t> find_due_purge(const RetentionRecord& record);
// Starts that purge. All writes up to `resolved_clock` precede the record.
void start_purge(uint64_t resolved_clock, RetentionRecord& record);

}  // namespace tideline
