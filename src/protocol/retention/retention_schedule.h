// Derives a shard's horizons and purges from the operators' settings. It has no clock and does no I/O.
#pragma once

#include <span>

#include "base/time.h"
#include "protocol/records/records.h"

namespace tideline {

// Merges `settings` and `erasure_limits` into `record`. An erasure without a limit gets the retention of the
// policy in `settings`, or else of that in `record`. Returns true if anything has changed.
bool adopt_settings(const RetentionSettings& settings, RetentionRecord& record,
                    std::span<const ErasureLimit> erasure_limits = {});
// Advances the trusted clock towards `time_of_day`, by at most twice `elapsed_time`, or as far as another
// shard has under the same limit, or to the start of the policy. So even if all wall clocks jump ahead, the
// operators have as long as the retention to notice. It runs without a policy too, since one may be set
// during such a jump.
void advance_trusted_clock(uint64_t time_of_day, Duration elapsed_time, RetentionRecord& record,
                           uint64_t peer_trusted_clock = 0);
// Derives the horizons from the trusted clock and the clock samples. `elapsed_time` is the time since the
// last call, and no earlier stamp of the shard exceeds `shard_clock`.
void advance_horizons(uint64_t time_of_day, Duration elapsed_time, uint64_t shard_clock,
                      RetentionRecord& record);
// Returns the clock below which results are past the deadline of an erasure by `time_of_day` alone, or 0. The
// trusted clock would delay that deadline after an outage.
uint64_t find_overdue_result_clock(uint64_t time_of_day, const RetentionRecord& record);
// Returns how often the horizons should advance, or none if they stand still.
std::optional<Duration> get_advance_interval(const RetentionRecord& record);

// Returns the clock up to which all writes must have reached the store before a purge that is due can start.
std::optional<uint64_t> find_due_purge(const RetentionRecord& record);
// Starts that purge. All writes up to the write clock of `scope` precede the record, and so do all copies of
// the results below its result clock.
void start_purge(const PurgeScope& scope, RetentionRecord& record);

}  // namespace tideline
